package rtpmedia

import "time"

const (
	// A probe is probePacketCount packets, enough for one rate sample, at probeGain times the pacing rate.
	probePacketCount = 22
	probeGain        = 1.3
	// The interval is minProbeInterval while probes raise the estimate by probeSuccessGain, and otherwise
	// doubles up to maxProbeInterval.
	probeSuccessGain = 1.2
	minProbeInterval = 500 * time.Millisecond
	maxProbeInterval = 4 * time.Second
)

// capacityProbe schedules the probes of one viewer.
type capacityProbe struct {
	remainingCount     int
	lastTime, interval time.Duration
	lastCapacity       float64
}

// tryStart starts a probe if one is due.
func (p *capacityProbe) tryStart(now time.Duration, capacity float64) bool {
	interval := min(2*p.interval, maxProbeInterval)
	if capacity >= probeSuccessGain*p.lastCapacity {
		interval = minProbeInterval
	}
	if now-p.lastTime < interval {
		return false
	}
	*p = capacityProbe{remainingCount: probePacketCount, lastTime: now, interval: interval, lastCapacity: capacity}
	return true
}
