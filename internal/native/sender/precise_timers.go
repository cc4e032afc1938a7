package sender

import "github.com/liverelay/liverelay/internal/congestion"

// NeedsPreciseTimers reports whether a late Poll would delay the first frame, or keep the pacer too slow.
func (s *Sender) NeedsPreciseTimers() bool {
	return s.lastTime < congestion.PreciseStartDuration || s.firstFlight == firstFlightData ||
		congestion.NeedsPreciseTimers(s.path.BurstSize(), s.egressRate/egressFactor)
}
