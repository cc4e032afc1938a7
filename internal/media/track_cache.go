package media

import (
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// maxCachedFrames holds a GOP of 34 s at 60 frames a second.
	maxCachedFrames = 2048
	// maxCachedBytes limits the frame data of one track. It holds a GOP of 10 s at 13 Mbit/s.
	maxCachedBytes = 16 << 20
	// minCachedDuration covers the gap after which a viewer continues without a keyframe.
	minCachedDuration = 4 * time.Second
	// minBitrateInterval keeps one large frame from dominating the bitrate.
	minBitrateInterval = 500 * time.Millisecond
)

// frameSummary is what the writer needs of a cached frame. The frame itself has left the CPU's caches by its eviction.
type frameSummary struct {
	position      Position
	captureOffset time.Duration
	// memorySize is the bytes of the frame without its copies.
	dataSize, memorySize int32
}

// trackCache is the ring of one track's frames in one generation.
type trackCache struct {
	latest   atomic.Pointer[Frame]
	keyframe atomic.Pointer[Frame]
	// endPosition is the position after that of latest, or 0.
	endPosition atomic.Uint64
	bitrate     atomic.Int64
	isWithdrawn atomic.Bool
	// keyframeInterval is the time between the two latest keyframes.
	keyframeInterval atomic.Int64

	// Stream.mutex guards the fields from here to copies. oldestOffset is that of the first element of queue.
	queue                deque.Deque[frameSummary]
	oldestOffset         time.Duration
	dataSize, memorySize int
	latestKeyframe       frameSummary
	previousKeyframe     Position
	copyReleaseOffset    time.Duration

	copies copyList
	slots  [maxCachedFrames]atomic.Pointer[Frame]
}

// appendFrame keeps the frames from retainedOffset on, a capture offset, unless they exceed a size limit.
func (c *trackCache) appendFrame(frame *Frame, retainedOffset time.Duration) {
	added := frameSummary{frame.Position, frame.CaptureOffset(), int32(len(frame.Data)), int32(FrameOverhead + cap(frame.Data))}
	if frame.Keyframe && c.keyframe.Load() != nil {
		c.previousKeyframe = c.latestKeyframe.position
		c.keyframeInterval.Store(int64(added.captureOffset - c.latestKeyframe.captureOffset))
	}
	c.dataSize += int(added.dataSize)
	c.memorySize += int(added.memorySize)
	for c.queue.Len() > 0 && c.shouldEvict(c.queue.At(0), &added, retainedOffset) {
		c.evictOldest()
	}
	frame.setCopyList(&c.copies)
	c.queue.PushBack(added)
	c.slots[frame.Position%maxCachedFrames].Store(frame)
	c.latest.Store(frame)
	if frame.Keyframe {
		c.latestKeyframe = added
		c.keyframe.Store(frame)
		c.isWithdrawn.Store(false)
	}
	c.endPosition.Store(uint64(frame.Position + 1))
	oldest := c.queue.At(0)
	c.oldestOffset = oldest.captureOffset
	if interval := added.captureOffset - oldest.captureOffset; interval >= minBitrateInterval {
		c.bitrate.Store(int64(float64(8*(c.dataSize-int(oldest.dataSize))) / interval.Seconds()))
	}
	// The interval also ends at a step back of the capture times.
	if (added.captureOffset - c.copyReleaseOffset).Abs() >= copyReleaseInterval {
		c.copyReleaseOffset = added.captureOffset
		c.releaseUnusedCopies()
	}
}

func (c *trackCache) getFrame(position Position) *Frame {
	if frame := c.slots[position%maxCachedFrames].Load(); frame != nil && frame.Position == position {
		return frame
	}
	return nil
}

// appendFrames appends the cached frames that match to frames.
func (c *trackCache) appendFrames(frames []*Frame, matches func(*frameSummary) bool) []*Frame {
	for index := range c.queue.Len() {
		if cached := c.queue.At(index); matches(cached) {
			frames = append(frames, c.getFrame(cached.position))
		}
	}
	return frames
}

func (c *trackCache) evictOldest() {
	oldest := c.queue.PopFront()
	c.dataSize -= int(oldest.dataSize)
	c.memorySize -= int(oldest.memorySize)
	if oldest.position == c.latestKeyframe.position {
		c.keyframe.Store(nil)
	}
	c.slots[oldest.position%maxCachedFrames].Store(nil)
	if c.queue.Len() > 0 {
		c.oldestOffset = c.queue.At(0).captureOffset
	}
}

func (c *trackCache) shouldEvict(oldest, newest *frameSummary, retainedOffset time.Duration) bool {
	if c.dataSize > maxCachedBytes || newest.position-oldest.position >= maxCachedFrames {
		return true
	}
	return oldest.position < c.previousKeyframe && oldest.captureOffset < retainedOffset &&
		newest.captureOffset-oldest.captureOffset > minCachedDuration
}

// releaseUnusedCopies keeps those of the latest keyframe, with which the next viewer starts.
func (c *trackCache) releaseUnusedCopies() {
	keyframe := c.keyframe.Load()
	c.copies.releaseCopies(func(frame *Frame) bool { return !frame.takeCopyUse() && frame != keyframe })
}

func getCaptureInterval(first, last *Frame) time.Duration {
	return time.Duration(last.CaptureTime-first.CaptureTime) * time.Microsecond
}
