package cascade

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// A search assumes that one parent is at fault. If most parents pause and then continue, the network or this relay is
// overloaded. No other parent is better then, and each further subscription adds to the load. See journal/fleet-collapse.md.

const (
	// A parent is intermittent for gapWindow after the earlier of its two latest gaps. A single pause of this relay
	// makes one gap, and a dead parent none.
	gapWindow = 5 * time.Second
	// minIntermittentCount exceeds the candidates of one feed, so that a single show's search cannot reach it.
	minIntermittentCount = 8
	// lateNetworkHoldTime is how long the state outlasts its evidence.
	lateNetworkHoldTime = 3 * time.Second
	// lateNetworkSilence is how long a parent that answers may then send no frame.
	lateNetworkSilence = 2 * time.Second
)

// gapTimes holds the ends of a parent's two latest gaps.
type gapTimes struct{ previous, latest time.Time }

// lateNetworkDetector decides whether most of a relay's parents are intermittent. It is safe for concurrent use.
type lateNetworkDetector struct {
	isLate atomic.Bool

	mutex   sync.Mutex
	gaps    map[netip.AddrPort]gapTimes
	endTime time.Time
}

// recordGap takes a datagram that ends a silence of parent. All its subscriptions report the same gap.
func (d *lateNetworkDetector) recordGap(now time.Time, parent netip.AddrPort) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if latest := d.gaps[parent].latest; now.Sub(latest) >= localSilenceTimeout {
		d.gaps[parent] = gapTimes{latest, now}
	}
}

// updateState runs once per tick, and reports whether isLate has changed. listParents returns the parents that deliver.
func (d *lateNetworkDetector) updateState(now time.Time, listParents func() map[netip.AddrPort]bool) (hasChanged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.gaps, func(_ netip.AddrPort, times gapTimes) bool { return now.Sub(times.latest) >= gapWindow })
	if len(d.gaps) >= minIntermittentCount {
		steadyParents, intermittentCount := listParents(), 0
		for parent, times := range d.gaps {
			if now.Sub(times.previous) < gapWindow {
				intermittentCount++
				delete(steadyParents, parent)
			}
		}
		if intermittentCount >= max(minIntermittentCount, len(steadyParents)) {
			d.endTime = now.Add(lateNetworkHoldTime)
		}
	}
	isLate := now.Before(d.endTime)
	return d.isLate.Swap(isLate) != isLate
}

func (m *Manager) isNetworkLate() bool { return m.lateNetwork.isLate.Load() }

// updateLateNetwork requires mutex.
func (m *Manager) updateLateNetwork(now time.Time) {
	switch hasChanged := m.lateNetwork.updateState(now, m.listParents); {
	case !hasChanged:
	case m.isNetworkLate():
		m.suspects.edit(func(times suspicionTimes) { clear(times) })
		m.options.Logger.Warn("most parent relays are late, so this relay keeps its parents")
	default:
		m.options.Logger.Info("most parent relays are no longer late")
	}
}

// listParents requires mutex.
func (m *Manager) listParents() map[netip.AddrPort]bool {
	parents := map[netip.AddrPort]bool{}
	for _, feed := range m.feeds {
		if upstream := feed.upstream.Load(); upstream != nil {
			if parent := upstream.parent.Load(); parent != nil {
				parents[parent.Address] = true
			}
		}
	}
	return parents
}
