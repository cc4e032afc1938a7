package bridge

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestQueueOfASilentEncoderReplaysNothing(t *testing.T) {
	var queue frameQueue
	addFrames := func(first, end int64) {
		for number := first; number < end; number++ {
			queue.addFrame(source.NewFrame(media.FirstVideoTrack, time.UnixMicro(number), number%30 == 0, nil))
		}
	}
	addFrames(0, 10)
	now := time.Now().Add(3 * time.Second)
	queue.Restart(now)
	if frame, _ := queue.ReadFrame(now); frame != nil {
		t.Fatalf("read frame %d of a silent encoder, expected none", frame.CaptureTime)
	}
	addFrames(10, 40)
	if frame, _ := queue.ReadFrame(now); frame == nil || frame.CaptureTime != 30 {
		t.Errorf("read %+v after the encoder's return, expected the keyframe 30", frame)
	}
}

func TestFullServerKeepsTwoConnectionsOfAFeed(t *testing.T) {
	for _, test := range []struct {
		silences        []time.Duration
		expectedIndexes []int
		expectedErr     error
	}{
		{[]time.Duration{time.Minute, 0, 0}, []int{0}, nil},
		{[]time.Duration{0, time.Minute, 0}, []int{1}, nil},
		{[]time.Duration{0, 0, 0}, nil, errFull},
	} {
		server := NewServer(Options{MaxShowCount: 1})
		var stoppedIndexes []int
		var err error
		for index, silence := range test.silences {
			requireNoError(t, err)
			err = server.addShow(feedID{show: "sale"}, &feedConnection{
				stop:           func(error) { stoppedIndexes = append(stoppedIndexes, index) },
				measureSilence: func() time.Duration { return silence },
			})
		}
		if !slices.Equal(stoppedIndexes, test.expectedIndexes) || !errors.Is(err, test.expectedErr) || server.countShows() != 2 {
			t.Errorf("silences %v: stopped %v and kept %d with err = %v, expected %v, 2 and %v",
				test.silences, stoppedIndexes, server.countShows(), err, test.expectedIndexes, test.expectedErr)
		}
	}
}

func TestEndOfASilentEncoderEmitsNoHeldFrames(t *testing.T) {
	t.Parallel()
	sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=64x64:r=30 -t 1"))
	options := makeOptions(testtool.FindProgram(t, "ffmpeg"), defaultRenditions)
	options.staleSilence = minSilentDuration
	show, _ := transcodeWithOptions(t, options, func(onPacket func(packet) error) error {
		var last packet
		_ = sendClip(func(next packet) (err error) { // It ends with io.EOF.
			if last.data != nil {
				err = onPacket(last)
			}
			last = next
			return err
		})
		time.Sleep(minSilentDuration)
		return onPacket(last) // A demuxer passes on its last packet when the connection times out.
	})
	if count := len(show.video[0]); count >= 29 {
		t.Errorf("%d of 30 pictures, expected none of those that ffmpeg held during the silence", count)
	}
}
