package bridge

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

const (
	// pollInterval is the most that a frame waits in its queue.
	pollInterval = 4 * time.Millisecond
	// maxLead slows a host that sends faster than real time, such as ffmpeg without -re. It exceeds the burst
	// after the probes.
	maxLead = 5 * time.Second
	// maxQueueLength holds a GOP with its audio several times.
	maxQueueLength = 512
)

// renditionQueues carries ffmpeg's output to the publisher. The first queue also has the audio.
type renditionQueues struct {
	queues [len(renditions)]frameQueue
	// origin is the capture time of timestamp 0, or zero before the first frame.
	origin            time.Time
	latestCaptureTime time.Time
}

func (r *renditionQueues) listSources() (sources []source.Source) {
	for index := range r.queues {
		sources = append(sources, &r.queues[index])
	}
	return sources
}

// readTransportStream queues frames until input or ctx ends, and calls onProgress after each.
func (r *renditionQueues) readTransportStream(ctx context.Context, input io.Reader, onProgress func()) error {
	reader := &mpegts.Reader{R: bufio.NewReader(input)}
	if err := reader.Initialize(); err != nil {
		return fmt.Errorf("read the tracks of ffmpeg's output: %w", err)
	}
	for index, track := range reader.Tracks() {
		if _, isAudio := track.Codec.(*tscodecs.Opus); isAudio {
			reader.OnDataOpus(track, r.addAudio)
			continue
		}
		reader.OnDataH264(track, func(pts, _ int64, units [][]byte) error {
			data, err := h264.AnnexB(units).Marshal()
			r.queues[index].addFrame(source.NewFrame(media.FirstVideoTrack, r.mapTime(pts), h264.IsRandomAccess(units), data))
			return err
		})
	}
	for {
		if err := reader.Read(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read ffmpeg's output: %w", err)
		}
		onProgress()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Until(r.latestCaptureTime.Add(-maxLead))):
		}
	}
}

func (r *renditionQueues) addAudio(pts int64, packets [][]byte) error {
	for index, packet := range packets {
		captureTime := r.mapTime(pts).Add(time.Duration(index) * source.AudioPacketDuration)
		r.queues[0].addFrame(source.NewFrame(media.AudioTrack, captureTime, true, packet))
	}
	return nil
}

func (r *renditionQueues) mapTime(pts int64) time.Time {
	offset := time.Duration(pts) * time.Millisecond / 90
	if r.origin.IsZero() {
		r.origin = time.Now().Add(-offset)
	}
	r.latestCaptureTime = r.origin.Add(offset)
	return r.latestCaptureTime
}

// frameQueue is a source.Source that another goroutine fills. It retains the frames since the latest video
// keyframe, so that a new WHIP connection starts at once.
type frameQueue struct {
	mutex     sync.Mutex
	frames    []*media.Frame
	readCount int
}

func (q *frameQueue) addFrame(frame *media.Frame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) == maxQueueLength && q.readCount == 0 {
		// No connection reads the queue. The next one calls Restart, which skips to a keyframe.
		q.readCount = 1
	}
	if len(q.frames) == maxQueueLength || frame.Keyframe && frame.Track.IsVideo() {
		q.frames = slices.Delete(q.frames, 0, q.readCount)
		q.readCount = 0
	}
	q.frames = append(q.frames, frame)
}

// Restart continues at the latest video keyframe. Its capture time stays, which keeps the tracks in sync.
func (q *frameQueue) Restart(time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, frame := range q.frames {
		if frame.Keyframe && frame.Track.IsVideo() {
			q.readCount = index
		}
	}
}

func (q *frameQueue) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.readCount == len(q.frames) {
		return nil, now.Add(pollInterval)
	}
	queued := q.frames[q.readCount]
	q.readCount++
	// The caller numbers the frame, and a later connection may read it again.
	frame := source.NewFrame(queued.Track, time.UnixMicro(queued.CaptureTime), queued.Keyframe, queued.Data)
	frame.ArrivalTime = now
	return frame, now
}

// RequestKeyframe does nothing: the next keyframe is at most a second away.
func (*frameQueue) RequestKeyframe() {}

func (*frameQueue) HasAudio() bool { return true }
