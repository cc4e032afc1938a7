package playout

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

// journal/playout-buffer.md has the measurements behind these values.
const (
	// MaxDelay is the longest time from when a frame becomes decodable until it is rendered.
	MaxDelay = 500 * time.Millisecond

	minTargetDelay = 250 * time.Millisecond
	maxTargetDelay = 470 * time.Millisecond
	// delayTolerance is the deviation from the target that leaves the speed at 1.
	delayTolerance = 20 * time.Millisecond
	// maxDisplayTime limits how far slower playout extends one frame.
	maxDisplayTime = 150 * time.Millisecond
	// freezeThreshold is the gap between rendered video frames that counts as a freeze.
	freezeThreshold = 200 * time.Millisecond
	// maxStep is the longest frame interval that the speed scales. A skip of more plays as gapStep.
	maxStep = 100 * time.Millisecond
	gapStep = 33 * time.Millisecond

	// Playout runs at refillSpeed below the target, and at lowLevelSpeed below 2/3 of it. With less than
	// the reserve queued, it slows in proportion, down to minSpeed.
	minSpeed      = 0.25
	minReserve    = 100 * time.Millisecond
	maxReserve    = 250 * time.Millisecond
	lowLevelSpeed = 0.75
	refillSpeed   = 0.9
	// Above the target, the speed rises by 1 per speedUpRange of excess, up to maxSpeed.
	speedUpRange = 200 * time.Millisecond
	maxSpeed     = 1.5
	// refillDelay is how long the delay must stay below the target, so that a keyframe or a repair does
	// not change the speed.
	refillDelay = 700 * time.Millisecond
)

// renderQueue holds one kind's decodable frames.
type renderQueue struct {
	frames deque.Deque[*Frame]
	// The times of the newest frame that was added.
	queueTime, captureTime, readyTime time.Duration
	// renderTime is when the latest frame was rendered, if started.
	renderTime, renderedQueueTime time.Duration
	started                       bool
}

func (q *renderQueue) getHead() *Frame {
	if q.frames.Len() == 0 {
		return nil
	}
	return *q.frames.At(0)
}

// getLevel returns the playing time from the head to the newest frame.
func (q *renderQueue) getLevel() time.Duration {
	if head := q.getHead(); head != nil {
		return q.queueTime - head.queueTime
	}
	return 0
}

func (q *renderQueue) addFrame(a *Frame) {
	captureTime := a.MediaTime().CaptureTime
	step := max(captureTime-q.captureTime, 0)
	if a.IsAfterGap && step > maxStep {
		step = gapStep
	}
	q.queueTime, q.captureTime, q.readyTime = q.queueTime+step, captureTime, a.readyTime
	a.queueTime = q.queueTime
	q.frames.PushBack(a)
}

// buffer schedules audio and video on one clock, whose speed steers the delay to targetDelay.
type buffer struct {
	queues      [2]renderQueue
	targetDelay time.Duration
	// reserve is the playing time that outlasts one repair.
	reserve time.Duration
	// The clock showed anchor at anchorTime, if started.
	started    bool
	anchor     MediaTime
	anchorTime time.Duration
	speed      float64
	// delay is how long the newest frame will have waited when it is rendered.
	delay time.Duration
	// refillTime is when a delay below the target starts to slow the clock.
	refillTime time.Duration
}

// getClockTime returns when the clock reaches a. A gap before a is closed if afterGap is true.
func (b *buffer) getClockTime(a *Frame, afterGap bool) time.Duration {
	frameTime := a.MediaTime()
	if !b.started || frameTime.IsBefore(b.anchor) {
		return 0
	}
	step := frameTime.CaptureTime - b.anchor.CaptureTime
	if frameTime.Generation != b.anchor.Generation || afterGap && step > maxStep {
		step = gapStep
	}
	scaled := min(step, maxStep)
	return b.anchorTime + min(step-scaled+time.Duration(float64(scaled)/b.speed), max(step, maxDisplayTime))
}

// getVideoDeadline returns the latest render time of a, the head of the video queue. Audio that is late
// or slowed must not add up to a freeze between two video frames that are close together.
func (b *buffer) getVideoDeadline(a *Frame) time.Duration {
	queue := &b.queues[Video]
	if a.queueTime-queue.renderedQueueTime <= maxStep && a.MediaTime().CaptureTime-b.anchor.CaptureTime <= maxDisplayTime {
		return min(max(a.readyTime, queue.renderTime+maxDisplayTime), a.readyTime+MaxDelay)
	}
	return a.readyTime + MaxDelay
}

// findNext returns the kind whose head is rendered next, and when. The time is never if both are empty.
// While awaitingVideo is true, audio waits for the first picture.
func (b *buffer) findNext(awaitingVideo bool) (kind Kind, dueTime time.Duration) {
	audio, video := b.queues[Audio].getHead(), b.queues[Video].getHead()
	dueTime = never
	if video != nil {
		if !b.queues[Video].started {
			return Video, video.readyTime
		}
		dueTime = b.getVideoDeadline(video)
	}
	next, kind := video, Video
	if audio != nil {
		dueTime = min(dueTime, audio.readyTime+MaxDelay)
		if video == nil || audio.MediaTime().IsBefore(video.MediaTime()) {
			next, kind = audio, Audio
		}
	}
	if next == nil || awaitingVideo && !b.started {
		return kind, dueTime
	}
	return kind, min(dueTime, max(b.getClockTime(next, next.IsAfterGap), next.readyTime))
}

// takeFrame removes the frame that findNext named and moves the clock to it.
func (b *buffer) takeFrame(now time.Duration, kind Kind, dueTime time.Duration) *Frame {
	queue, video := &b.queues[kind], &b.queues[Video]
	a := queue.frames.PopFront()
	leadsClock := kind == Video || !video.started || now-video.renderTime > freezeThreshold
	// Late video leaves the clock to the audio. If nothing has moved the clock for MaxDelay, capture
	// times have stepped back.
	if frameTime := a.MediaTime(); !b.started || !frameTime.IsBefore(b.anchor) || dueTime-b.anchorTime > MaxDelay {
		if !b.started || dueTime-b.anchorTime > freezeThreshold && dueTime == a.readyTime {
			b.refillTime = now
		}
		b.started, b.anchor, b.anchorTime = true, frameTime, dueTime
	}
	queue.started, queue.renderTime, queue.renderedQueueTime = true, now, a.queueTime
	if leadsClock {
		b.updateSpeed(now, queue.queueTime-a.queueTime, now-queue.readyTime)
	}
	return a
}

// updateSpeed takes the playing time that is queued, and how long the newest frame has waited.
func (b *buffer) updateSpeed(now, level, newestAge time.Duration) {
	b.delay = level + newestAge
	excess := b.delay - b.targetDelay
	if excess >= -delayTolerance {
		b.refillTime = now + refillDelay
	}
	switch {
	case level < b.reserve:
		// Audio that is ready keeps its pace.
		b.speed = max(lowLevelSpeed*float64(min(max(level, b.queues[Audio].getLevel()), b.reserve))/float64(b.reserve), minSpeed)
	case now >= b.refillTime && b.delay < b.targetDelay*2/3:
		b.speed = lowLevelSpeed
	case excess > delayTolerance:
		b.speed = min(1+float64(excess)/float64(speedUpRange), maxSpeed)
	case now >= b.refillTime:
		b.speed = refillSpeed
	default:
		b.speed = 1
	}
}
