package playout

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// defaultFrameInterval is assumed until two video frames have arrived.
	defaultFrameInterval = time.Second / 30
	// arrivalWindow spans a usual GOP, so that it includes frames that no keyframe has delayed.
	arrivalWindow = 2 * time.Second
	// incompleteDuration spans the interval between two skips on a link that is too slow for the show.
	incompleteDuration = 5 * time.Second
	// singleSkipDuration is shorter, because a join or a timestamp jump also causes one skip.
	singleSkipDuration = 1500 * time.Millisecond
	// Past either limit, a track's oldest frames are not presented.
	maxQueuedFrames = 1024
	maxQueuedBytes  = 32 << 20
)

// track holds the frames of one Kind until they are presented, and describes how they arrive.
type track struct {
	frames    deque.Deque[*Frame]
	byteCount int

	hasStarted bool
	// Adding timelineOffset to a capture time of generation gives its position on the timeline.
	generation     media.Generation
	timelineOffset time.Duration
	// The newest frame is at position newest, plays for frameDuration and arrived at arrivalTime.
	newest, frameDuration, arrivalTime time.Duration
	// capturePosition is that of the newest frame's capture time. It is below newest if that frame was out of order.
	capturePosition time.Duration
	// steps holds the latest intervals between video frames. They are 0 until two frames have arrived.
	steps [3]time.Duration
	// Until incompleteEndTime, the sender is assumed to leave out video. It last skipped to the position skipEnd.
	incompleteEndTime, skipEnd time.Duration
	// Until slowEndTime, the skips show that the link may delay the video by seconds.
	slowEndTime time.Duration
	// Until suspensionEndTime, missing video is due to an overloaded relay, and says nothing about the link.
	suspensionEndTime time.Duration

	// liveOffsets holds the maximum of position minus arrival time, for the arrivalWindow that ends at
	// windowEndTime and for the one before it.
	liveOffsets   [2]time.Duration
	windowEndTime time.Duration
	// hasLiveOffset is false if the next frame replaces liveOffsets.
	hasLiveOffset bool
	// pauses holds the longest pause between arrivals, for the same windows and one more.
	pauses   [3]time.Duration
	lateness latenessMeter
}

// frameAt returns nil past the end of the queue.
func (t *track) frameAt(index int) *Frame {
	if index >= t.frames.Len() {
		return nil
	}
	return *t.frames.At(index)
}

// end returns the position at which the track runs out. Positions never decrease, so a clock that stops
// maxTimestampJitter before it has passed all queued frames.
func (t *track) end() time.Duration { return t.newest + max(t.frameDuration, 2*maxTimestampJitter) }

// liveOffset returns position minus arrival time for a frame that met no loss or queue.
func (t *track) liveOffset() time.Duration { return max(t.liveOffsets[0], t.liveOffsets[1]) }

func (t *track) isOverfull() bool {
	return t.frames.Len() > maxQueuedFrames || t.byteCount > maxQueuedBytes
}

func (t *track) addFrame(now time.Duration, frame *Frame) {
	offset := frame.time - now
	if !t.hasLiveOffset {
		t.liveOffsets = [2]time.Duration{offset, offset}
		t.hasLiveOffset = true
	}
	if !t.hasStarted {
		t.frameDuration = defaultFrameInterval
		t.arrivalTime = now
	}
	if now >= t.windowEndTime {
		t.liveOffsets = [2]time.Duration{offset, t.liveOffsets[0]}
		t.pauses = [3]time.Duration{0, t.pauses[0], t.pauses[1]}
		t.windowEndTime = now + arrivalWindow
	}
	t.liveOffsets[0] = max(t.liveOffsets[0], offset)
	t.lateness.addFrame(now, frame, t.liveOffset()-offset)
	if frame.kind() != Audio || !frame.IsAfterGap { // A host's bursts leave out no audio.
		t.pauses[0] = max(t.pauses[0], now-t.arrivalTime-t.frameDuration)
	}

	if frame.kind() == Audio {
		t.frameDuration = audio.PacketDuration(frame.Data)
	} else if t.hasStarted && !frame.IsAfterGap {
		t.addStep(frame.time - t.newest)
	} else if t.hasStarted && frame.time-t.end() > freezeThreshold && now >= t.suspensionEndTime {
		t.slowEndTime = now + singleSkipDuration
		if now < t.incompleteEndTime {
			t.slowEndTime = now + incompleteDuration
		}
		t.incompleteEndTime = now + incompleteDuration
		t.skipEnd = frame.time
	}
	t.hasStarted = true
	t.newest = frame.time
	t.arrivalTime = now
	t.byteCount += len(frame.Data)
	t.frames.PushBack(frame)
}

// addStep sets frameDuration to the median of the latest steps, which ignores a single pause of the host.
func (t *track) addStep(step time.Duration) {
	if t.steps[0] == 0 {
		t.steps = [3]time.Duration{step, step, step}
	}
	t.steps = [3]time.Duration{step, t.steps[0], t.steps[1]}
	t.frameDuration = findMedian(t.steps)
}

func findMedian(values [3]time.Duration) time.Duration {
	return min(max(values[0], min(values[1], values[2])), max(values[1], values[2]))
}

func (t *track) releaseOldest() {
	frame := t.frames.PopFront()
	t.byteCount -= len(frame.Data)
	frame.Storage.Release()
}

// findSkipEnd returns the position to which the sender last skipped, or -never if that frame is no longer queued.
func (t *track) findSkipEnd() time.Duration {
	if t.incompleteEndTime == 0 || t.findFirstFrom(-never) > t.skipEnd {
		return -never
	}
	return t.skipEnd
}

// findFirstFrom returns the position of the first queued frame at or after position, or never.
func (t *track) findFirstFrom(position time.Duration) time.Duration {
	for index := range t.frames.Len() {
		if frame := t.frameAt(index); frame.time >= position {
			return frame.time
		}
	}
	return never
}
