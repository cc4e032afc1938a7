// Package netdelay tells a late peer from a dead one.
//
// A timeout for a dead peer also fires when the network or the machines are overloaded, and its reaction, such as a new
// connection, adds to that load. So each node has one Meter of the round trip to most nodes of its region, and such timeouts
// grow with it. In a timely network its result is 0, and no timeout changes. See journal/fleet-collapse.md.
package netdelay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/support/decay"
)

const (
	// The delay is the round trip that 7 of the latest sampleCount reach. A dead peer gives no sample, a slow minority too
	// few, and so does one pause of this process.
	sampleCount = 12
	// MinDelay is far above a round trip within a region. A lower delay counts as 0.
	MinDelay = 25 * time.Millisecond
	// maxDelay bounds all timeouts.
	maxDelay = 3 * time.Second
	// halfLife lets the delay outlast a short relief, and restores all timeouts within 14 s.
	halfLife = 2 * time.Second
	// LateDelay is the delay from which a peer's lateness says nothing about that peer.
	LateDelay = 100 * time.Millisecond
)

// The roundTripCount arguments of Extend.
const (
	// DatagramRoundTrips covers a few lost datagrams.
	DatagramRoundTrips = 4
	// ConnectionRoundTrips covers the handshakes of TCP and TLS, or three retransmissions with TCP's backoff.
	ConnectionRoundTrips = 12
)

// Meter measures a node's network delay. It is safe for concurrent use. The zero value is ready to use, and a nil Meter
// has no delay.
type Meter struct {
	// peak is nil while the delay is 0, which keeps GetDelay cheap.
	peak atomic.Pointer[decay.Peak]

	mutex     sync.Mutex
	samples   [sampleCount]time.Duration
	nextIndex int
}

// RecordRoundTrip takes an answer of a node of the region. Successive calls should be for different nodes.
func (m *Meter) RecordRoundTrip(now time.Time, roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[m.nextIndex], m.nextIndex = roundTrip, (m.nextIndex+1)%sampleCount
	sorted := m.samples
	slices.Sort(sorted[:])
	next := decay.Peak{Value: min(sorted[(sampleCount-1)/2], maxDelay), HalfLife: halfLife, Time: now}
	if previous := m.peak.Load(); previous != nil {
		next = previous.SelectHigher(next)
	}
	if next.ComputeValue(now) < MinDelay {
		m.peak.Store(nil)
	} else {
		m.peak.Store(new(next))
	}
}

// GetDelay returns the recent round trip to most nodes, or 0 in a timely network.
func (m *Meter) GetDelay(now time.Time) time.Duration {
	if m == nil {
		return 0
	}
	if peak := m.peak.Load(); peak != nil {
		if delay := peak.ComputeValue(now); delay >= MinDelay {
			return delay
		}
	}
	return 0
}

// IsLate reports whether the delay has reached LateDelay.
func (m *Meter) IsLate(now time.Time) bool { return m.GetDelay(now) >= LateDelay }

// Extend returns timeout, plus roundTripCount times the delay.
func (m *Meter) Extend(now time.Time, timeout time.Duration, roundTripCount int) time.Duration {
	return timeout + time.Duration(roundTripCount)*m.GetDelay(now)
}
