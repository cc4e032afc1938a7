package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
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
	for expectedIndex, firstSilence := range []time.Duration{time.Minute, 0} {
		server := NewServer(Options{MaxShowCount: 1})
		var stoppedIndexes []int
		for index, silence := range []time.Duration{firstSilence, 0, 0} {
			requireNoError(t, server.addShow(feedID{show: "sale"}, &feedConnection{
				stop:           func(error) { stoppedIndexes = append(stoppedIndexes, index) },
				measureSilence: func() time.Duration { return silence },
			}))
		}
		if !slices.Equal(stoppedIndexes, []int{expectedIndex}) || server.countShows() != 2 {
			t.Errorf("stopped %v and kept %d, expected %d and 2", stoppedIndexes, server.countShows(), expectedIndex)
		}
	}
}

func TestEndOfASilentEncoderEmitsNoHeldFrames(t *testing.T) {
	t.Parallel()
	sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=64x64:r=30 -t 1"))
	show, _ := transcodeShow(t, func(onPacket func(packet) error) error {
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
