package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// A search assumes that one parent is at fault, and a viewer's move that one relay is. If this relay's network or the origin's
// is late, no other is better, and each further subscription adds to the load. See journal/fleet-collapse.md.

// silenceRoundTrips times the delay extends the timeout of a parent, which sends many datagrams in each round trip.
const silenceRoundTrips = 2

// getDelay returns the higher of this relay's network delay and the origin's. It does not require Manager.mutex, and neither
// do the two methods below.
func (f *feedState) getDelay(now time.Time) time.Duration {
	return max(f.manager.options.Delay.GetDelay(now), time.Duration(f.originDelay.Load()))
}

func (f *feedState) isNetworkLate(now time.Time) bool { return f.getDelay(now) >= netdelay.LateDelay }

// extendFrameTimeout allows for a repair on each hop from the origin.
func (f *feedState) extendFrameTimeout(now time.Time, timeout time.Duration) time.Duration {
	return timeout + netdelay.DatagramRoundTrips*f.getDelay(now)
}

// updateLateNetwork requires mutex. It ends the suspicions that have started before the delay was measured.
func (m *Manager) updateLateNetwork(now time.Time) {
	isLate := m.options.Delay.IsLate(now)
	switch {
	case isLate == m.wasNetworkLate:
	case isLate:
		m.suspects.edit(func(times suspicionTimes) { clear(times) })
		m.options.Logger.Warn("most nodes of the region answer late, so this relay keeps its parents")
	default:
		m.options.Logger.Info("most nodes of the region no longer answer late")
	}
	m.wasNetworkLate = isLate
}
