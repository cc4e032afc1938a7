package mobile

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/client"
)

// A queue holds at most 10 s at 60 frames a second, and at 12 Mbit/s.
const maxQueuedFrameCount, maxQueuedByteCount = 600, 15 << 20

// frameQueue holds the frames that the decoder has not taken, and before them the rest of their GOP, from which a new
// decoder rebuilds the current picture. The zero value waits for a keyframe.
type frameQueue struct {
	frames []*client.VideoFrame
	// nextIndex is that of the first frame that the decoder has not taken.
	nextIndex int
	byteCount int
}

// addFrame keeps frame if it is decodable. It returns false if the queue has overflowed, and now waits for a keyframe.
func (q *frameQueue) addFrame(now time.Time, frame *client.VideoFrame) bool {
	if len(q.frames) == 0 && !frame.IsKeyframe {
		return true
	}
	q.frames, q.byteCount = append(q.frames, frame), q.byteCount+len(frame.Data)
	// An earlier GOP is useless once the decoder has all of it. A decoder that is absent or slow skips it.
	for index, queued := range slices.Backward(q.frames) {
		if queued.IsKeyframe && (index <= q.nextIndex || now.Sub(queued.PresentationTime) > maxDecoderLag) {
			q.dropFirstFrames(index)
			break
		}
	}
	if q.isOverLimit() {
		q.dropFirstFrames(min(q.nextIndex, len(q.frames)-1))
	}
	if q.isOverLimit() {
		*q = frameQueue{}
	}
	return len(q.frames) > 0
}

// maxDecoderLag is how overdue a keyframe may be before the frames ahead of it are dropped. It exceeds the time in which
// a decoder opens.
const maxDecoderLag = 200 * time.Millisecond

func (q *frameQueue) isOverLimit() bool {
	return len(q.frames) > maxQueuedFrameCount || q.byteCount > maxQueuedByteCount
}

func (q *frameQueue) dropFirstFrames(count int) {
	for _, frame := range q.frames[:count] {
		q.byteCount -= len(frame.Data)
	}
	q.frames, q.nextIndex = slices.Delete(q.frames, 0, count), max(q.nextIndex-count, 0)
}

// getNextFrame returns nil if the decoder has all frames.
func (q *frameQueue) getNextFrame() *client.VideoFrame {
	if q.nextIndex == len(q.frames) {
		return nil
	}
	return q.frames[q.nextIndex]
}

// markTaken does nothing if frame has been dropped since getNextFrame.
func (q *frameQueue) markTaken(frame *client.VideoFrame) {
	if q.getNextFrame() == frame {
		q.nextIndex++
	}
}

// restartAtKeyframe continues at the first keyframe from startIndex on. Of the overdue pictures, only the latest will be
// displayed. It returns false if it has dropped frames without finding a keyframe.
func (q *frameQueue) restartAtKeyframe(now time.Time, startIndex int) bool {
	keyframeOffset := slices.IndexFunc(q.frames[startIndex:], func(frame *client.VideoFrame) bool { return frame.IsKeyframe })
	if keyframeOffset < 0 {
		wasEmpty := len(q.frames) == 0
		*q = frameQueue{}
		return wasEmpty
	}
	q.dropFirstFrames(startIndex + keyframeOffset)
	q.nextIndex = 0
	hasOverduePicture := false
	for _, frame := range slices.Backward(q.frames) {
		if !frame.IsDecodeOnly && frame.PresentationTime.Before(now) {
			frame.IsDecodeOnly, hasOverduePicture = hasOverduePicture, true
		}
	}
	return true
}
