package playout

import "time"

// The range of Policy.TargetDelay.
const (
	MinTargetDelay     = 100 * time.Millisecond
	DefaultTargetDelay = 800 * time.Millisecond
	MaxTargetDelay     = 3 * time.Second
)

// Policy holds the choices that trade smoothness against delay. journal/playback.md and journal/speed-cap.md
// compare other values with those of DefaultPolicy.
type Policy struct {
	// TargetDelay is how long a frame that met no loss or queue waits until it is presented.
	TargetDelay time.Duration
	// MaxStretch is the largest deviation of the playback speed from 1.
	MaxStretch float64
	// MaxExcess is the most delay above the target that an interruption leaves to the speed. More is skipped.
	MaxExcess time.Duration
	// MaxFetchWait is how long sound and motion may wait for the backlog behind the first picture, so that
	// they start closer to live.
	MaxFetchWait time.Duration
	// IsConversation replaces a deadline with the least buffer in which nearly all audio is in time.
	IsConversation bool
}

// DefaultPolicy returns the policy for an app that lets the SDK stretch its audio.
func DefaultPolicy() Policy {
	return Policy{
		TargetDelay: DefaultTargetDelay,
		// Rounding to whole samples must not take the speed beyond 5%.
		MaxStretch: 0.0495,
		// The speed removes this in 20 s. It is what the longest outage adds after which a sender repeats all frames.
		MaxExcess:    time.Second,
		MaxFetchWait: 400 * time.Millisecond,
	}
}

// withFixedSpeed returns the policy for audio that cannot be stretched, where only a skip removes delay.
func (p Policy) withFixedSpeed() Policy {
	p.MaxStretch = 0
	p.MaxExcess = largeExcess
	return p
}
