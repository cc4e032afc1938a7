package media

import (
	"sync/atomic"
	"time"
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

// trackCache is the ring of one track's frames in one generation.
type trackCache struct {
	slots       [maxCachedFrames]atomic.Pointer[Frame]
	latest      atomic.Pointer[Frame]
	keyframe    atomic.Pointer[Frame]
	bitrate     atomic.Int64
	isWithdrawn atomic.Bool
	// keyframeInterval is the time between the two latest keyframes.
	keyframeInterval atomic.Int64
	// memorySize is the bytes of the queued frames with all their copies.
	memorySize atomic.Int64

	// Only the writer uses the fields below.
	queue            []*Frame
	byteCount        int
	previousKeyframe Position
}

// appendFrame keeps the frames from retainedTime on, a capture time, unless they exceed a size limit.
func (c *trackCache) appendFrame(frame *Frame, retainedTime int64) {
	if keyframe := c.keyframe.Load(); keyframe != nil && frame.Keyframe {
		c.previousKeyframe = keyframe.Position
		c.keyframeInterval.Store(int64(getCaptureInterval(keyframe, frame)))
	}
	c.byteCount += len(frame.Data)
	for len(c.queue) > 0 && c.shouldEvict(c.queue[0], frame, retainedTime) {
		c.evictOldest()
	}
	frame.setCache(c)
	c.queue = append(c.queue, frame)
	c.slots[frame.Position%maxCachedFrames].Store(frame)
	c.latest.Store(frame)
	if frame.Keyframe {
		c.keyframe.Store(frame)
		c.isWithdrawn.Store(false)
	}
	if interval := getCaptureInterval(c.queue[0], frame); interval >= minBitrateInterval {
		c.bitrate.Store(int64(float64(8*(c.byteCount-len(c.queue[0].Data))) / interval.Seconds()))
	}
}

func (c *trackCache) evictOldest() {
	oldest := c.queue[0]
	c.queue[0], c.queue = nil, c.queue[1:]
	c.byteCount -= len(oldest.Data)
	oldest.setCache(nil)
	c.keyframe.CompareAndSwap(oldest, nil)
	c.slots[oldest.Position%maxCachedFrames].Store(nil)
}

func (c *trackCache) shouldEvict(oldest, newest *Frame, retainedTime int64) bool {
	if c.byteCount > maxCachedBytes || newest.Position-oldest.Position >= maxCachedFrames {
		return true
	}
	return oldest.Position < c.previousKeyframe && oldest.CaptureTime < retainedTime &&
		getCaptureInterval(oldest, newest) > minCachedDuration
}

func getCaptureInterval(first, last *Frame) time.Duration {
	return time.Duration(last.CaptureTime-first.CaptureTime) * time.Microsecond
}
