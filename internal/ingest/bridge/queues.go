package bridge

import (
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

const (
	// pollInterval is the most that a frame waits in its queue.
	pollInterval = 4 * time.Millisecond
	// maxQueueLength holds a GOP with its audio several times.
	maxQueueLength = 512
	// maxReplayAge is below the silence after which a standby takes over.
	maxReplayAge = time.Second
)

// renditionQueues carries ffmpeg's output to the publisher. The first queue also has the audio.
type renditionQueues []frameQueue

func (r renditionQueues) listSources() (sources []source.Source) {
	for index := range r {
		sources = append(sources, &r[index])
	}
	return sources
}

// measureSilence returns the time since the latest frame, or since startTime if that is later.
func (r renditionQueues) measureSilence(startTime time.Time) time.Duration {
	r[0].mutex.Lock()
	defer r[0].mutex.Unlock()
	return min(time.Since(startTime), time.Since(r[0].lastAddTime))
}

// frameQueue is a source.Source that another goroutine fills. It retains the frames since the latest video
// keyframe, so that a new WHIP connection starts at once.
type frameQueue struct {
	mutex       sync.Mutex
	frames      []*media.Frame
	readCount   int
	lastAddTime time.Time
	// needsKeyframe is true from when Restart has discarded the frames until the next video keyframe.
	needsKeyframe bool
}

func (q *frameQueue) addFrame(frame *media.Frame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastAddTime = time.Now()
	if frame.Track.IsVideo() {
		if q.needsKeyframe && !frame.Keyframe {
			return
		}
		q.needsKeyframe = false
	}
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
// The frames of a silent encoder are discarded instead: the origin would take them for a host that has returned.
func (q *frameQueue) Restart(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.lastAddTime) > maxReplayAge {
		q.frames, q.readCount, q.needsKeyframe = nil, 0, true
	}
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
