package relaylink

import (
	"slices"
	"time"
)

const (
	// baseTransitLifetime is how long the lowest transit time counts as that of an empty queue.
	baseTransitLifetime = 10 * time.Second
	// A transit time that stays within maxSteadySpread for minSteadyDuration, without loss, is that of the route.
	// Keyframes would vary the length of a queue by more.
	maxSteadySpread   = minFullBufferDelay / 2
	minSteadyDuration = 2 * time.Second
)

type transitSample struct {
	time    time.Time
	transit time.Duration
}

// baseTransitFilter estimates the transit time of a path without a queue. That changes with the route, and with the
// drift between the two relays' clocks, so no sample outlasts baseTransitLifetime.
type baseTransitFilter struct {
	// minima holds each sample that is lower than all later ones, oldest first.
	minima []transitSample
	// All samples since steadyStartTime are between steadyMin and steadyMax.
	steadyStartTime      time.Time
	steadyMin, steadyMax time.Duration
}

// measureDelay takes the lowest transit time of an interval, and returns its queueing delay. mayBeQueued keeps the
// interval from counting as steady.
func (f *baseTransitFilter) measureDelay(now time.Time, transit time.Duration, mayBeQueued bool) time.Duration {
	f.steadyMin, f.steadyMax = min(f.steadyMin, transit), max(f.steadyMax, transit)
	if mayBeQueued || f.steadyMax-f.steadyMin > maxSteadySpread {
		f.steadyStartTime, f.steadyMin, f.steadyMax = now, transit, transit
	}
	lifetime := baseTransitLifetime
	if now.Sub(f.steadyStartTime) >= minSteadyDuration {
		lifetime = minSteadyDuration
	}
	f.minima = slices.DeleteFunc(f.minima, func(sample transitSample) bool {
		return sample.transit >= transit || now.Sub(sample.time) >= lifetime
	})
	f.minima = append(f.minima, transitSample{now, transit})
	return transit - f.minima[0].transit
}
