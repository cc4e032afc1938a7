package publisher

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// A FrameQueue that nobody reads is emptied beyond these limits.
	maxQueuedDuration = maxSourceLag
	maxQueuedSize     = 4 * media.MaxFrameSize
	// keyframeRepeatInterval is when a request for a keyframe that has not come is repeated.
	keyframeRepeatInterval = 500 * time.Millisecond
)

// FrameQueue is a source.Source for an encoder that runs on another goroutine.
type FrameQueue struct {
	hasAudio        bool
	requestKeyframe func()

	mutex  sync.Mutex
	frames deque.Deque[*media.Frame]
	size   int
	// needsKeyframe is true from a loss of frames to the next keyframe.
	needsKeyframe bool

	// The reader owns these. requestTime is zero unless a requested keyframe is outstanding.
	readTime, requestTime time.Time
}

// NewFrameQueue returns an empty queue. requestKeyframe runs on the reader's goroutine.
func NewFrameQueue(hasAudio bool, requestKeyframe func()) *FrameQueue {
	return &FrameQueue{hasAudio: hasAudio, requestKeyframe: requestKeyframe}
}

// WriteFrame takes ownership of frame, whose ArrivalTime is the present. It never waits for the network.
func (q *FrameQueue) WriteFrame(frame *media.Frame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.size > maxQueuedSize || q.frames.Len() > 0 && frame.ArrivalTime.Sub((*q.frames.At(0)).ArrivalTime) > maxQueuedDuration {
		q.clearFrames()
	}
	q.frames.PushBack(frame)
	q.size += media.FrameOverhead + len(frame.Data)
}

// MarkGap says that a video frame is missing. The video resumes at the next keyframe.
func (q *FrameQueue) MarkGap() {
	q.WriteFrame(&media.Frame{Track: media.FirstVideoTrack, ArrivalTime: time.Now()})
}

// clearFrames requires mutex.
func (q *FrameQueue) clearFrames() {
	q.frames, q.size, q.needsKeyframe = deque.Deque[*media.Frame]{}, 0, true
}

// Restart implements source.Source.
func (q *FrameQueue) Restart(now time.Time) {
	q.mutex.Lock()
	q.clearFrames()
	q.mutex.Unlock()
	q.readTime, q.requestTime = now, time.Time{}
	q.RequestKeyframe()
}

// ReadFrame implements source.Source. It omits the video frames that lack their reference.
func (q *FrameQueue) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	for q.readTime = now; ; q.RequestKeyframe() {
		frame, isDecodable := q.popFrame()
		if frame != nil && frame.Track.IsVideo() && frame.Keyframe {
			q.requestTime = time.Time{}
		}
		if frame == nil || isDecodable {
			return frame, time.Time{}
		}
	}
}

func (q *FrameQueue) popFrame() (frame *media.Frame, isDecodable bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.frames.Len() == 0 {
		return nil, false
	}
	frame = q.frames.PopFront()
	q.size -= media.FrameOverhead + len(frame.Data)
	if isGap := frame.Data == nil; frame.Track.IsVideo() && (frame.Keyframe || isGap) {
		q.needsKeyframe = isGap
	}
	return frame, frame.Keyframe || !q.needsKeyframe
}

// RequestKeyframe implements source.Source.
func (q *FrameQueue) RequestKeyframe() {
	if q.requestTime.IsZero() || q.readTime.Sub(q.requestTime) >= keyframeRepeatInterval {
		q.requestTime = q.readTime
		q.requestKeyframe()
	}
}

// HasAudio implements source.Source.
func (q *FrameQueue) HasAudio() bool { return q.hasAudio }
