package experience

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

// The speed is measured as the difference between played and elapsed time over speedWindow.
const (
	speedWindow = 200 * time.Millisecond
	// roundingMargin, about five samples, keeps a speed of exactly 0.945 or 1.055 within its limit.
	roundingMargin = 100 * time.Microsecond
	maxDeviation   = speedWindow*55/1000 + roundingMargin
	swingDeviation = speedWindow*3/100 + roundingMargin
)

// clockStep says that the playout clock advanced by played while the wall clock advanced by elapsed.
type clockStep struct{ elapsed, played time.Duration }

// speedExtreme is the side on which the speed last deviated by more than swingDeviation.
type speedExtreme uint8

const (
	extremeNone speedExtreme = iota
	extremeSlow
	extremeFast
)

type clockState struct {
	// steps is the shortest series of latest steps that covers speedWindow, and sum is their sum.
	steps   deque.Deque[clockStep]
	sum     clockStep
	extreme speedExtreme
	swings  changeHistory
}

// advanceClock takes a step of continuous playback that ended at now. Skips and concealment are not steps.
func (s *Scorer) advanceClock(now time.Duration, step clockStep) {
	clock := &s.clock
	deviation := clock.addStep(step)
	if deviation.Abs() > maxDeviation {
		s.addImpairment(WrongSpeed, now-max(step.elapsed, instantDuration), now)
	}
	if deviation.Abs() <= swingDeviation {
		return
	}
	extreme := extremeSlow
	if deviation > 0 {
		extreme = extremeFast
	}
	if clock.extreme != extremeNone && clock.extreme != extreme {
		isThird := clock.swings.addChange(now)
		if isThird {
			s.addImpairedInstant(SpeedSwings, now)
		}
	}
	clock.extreme = extreme
}

// addStep returns played minus elapsed time over the latest speedWindow.
func (c *clockState) addStep(step clockStep) time.Duration {
	c.steps.PushBack(step)
	c.sum.elapsed += step.elapsed
	c.sum.played += step.played
	for c.sum.elapsed-c.steps.At(0).elapsed >= speedWindow {
		expired := c.steps.PopFront()
		c.sum.elapsed -= expired.elapsed
		c.sum.played -= expired.played
	}
	deviation := c.sum.played - c.sum.elapsed
	if excess := c.sum.elapsed - speedWindow; excess > 0 {
		oldest := c.steps.At(0)
		deviation -= prorate(oldest.played-oldest.elapsed, excess, oldest.elapsed)
	}
	return deviation
}
