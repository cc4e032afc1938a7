package link

import (
	"math"
	"math/rand/v2"
	"time"
)

// Events describes a Poisson process of intervals. The zero value has no events.
type Events struct {
	PerMinute float64
	// MinDuration and MaxDuration bound a draw by InterpolateLogUniform.
	MinDuration, MaxDuration time.Duration
	// Factor multiplies a rate during an event.
	Factor float64
}

// InterpolateLogUniform maps a uniform quantile in [0, 1) to a log-uniform value in [low, high]. The
// value is uniform if low is not positive.
func InterpolateLogUniform(low, high, quantile float64) float64 {
	if low <= 0 || low == high {
		return low + (high-low)*quantile
	}
	return low * math.Pow(high/low, quantile)
}

type interval struct{ start, end time.Duration }

// eventProcess draws events on demand from its own random stream, so their times do not depend on
// the traffic.
type eventProcess struct {
	events Events
	random rand.PCG
	// intervals is ordered by start. It is empty only if there are no events.
	intervals []interval
}

func (p *eventProcess) start(events Events, seeds *rand.PCG) {
	p.events = events
	p.random.Seed(seeds.Uint64(), seeds.Uint64())
	if events.PerMinute > 0 {
		// The process starts before the link does, so that a first packet can meet an event.
		p.appendEvent(-events.MaxDuration)
	}
}

func (p *eventProcess) appendEvent(previousStart time.Duration) {
	const maxGap = float64(365 * 24 * time.Hour)
	gap := -math.Log(1-drawUniform(&p.random)) / p.events.PerMinute * float64(time.Minute)
	duration := InterpolateLogUniform(float64(p.events.MinDuration), float64(p.events.MaxDuration), drawUniform(&p.random))
	start := previousStart + time.Duration(min(gap, maxGap))
	p.intervals = append(p.intervals, interval{start, start + time.Duration(duration)})
}

func (p *eventProcess) discardBefore(now time.Duration) {
	for len(p.intervals) > 1 && p.intervals[0].end <= now {
		p.intervals = p.intervals[1:]
	}
}

// getState reports whether an event is active at a time, and a later time until which that holds.
func (p *eventProcess) getState(at time.Duration) (active bool, until time.Duration) {
	for index := 0; index < len(p.intervals); index++ {
		event := p.intervals[index]
		if at < event.start {
			return false, event.start
		}
		if at < event.end {
			return true, event.end
		}
		if index == len(p.intervals)-1 {
			p.appendEvent(event.start)
		}
	}
	return false, never
}

// NewFactorFunction returns a function of time that is events.Factor during an event and otherwise 1.
// Its argument must not decrease.
func NewFactorFunction(origin time.Time, events Events, seed uint64) func(time.Time) float64 {
	var process eventProcess
	process.start(events, rand.NewPCG(seed, 0))
	return func(now time.Time) float64 {
		process.discardBefore(now.Sub(origin))
		if isActive, _ := process.getState(now.Sub(origin)); isActive {
			return events.Factor
		}
		return 1
	}
}
