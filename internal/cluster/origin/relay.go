// Package origin turns a relay's publishers into frames and routes.
//
// A Source is one relay's state for one show: its newest route, and the Publications that are connected to this relay.
// It reports each of them to the registry, which decides between all publishers of the show. The rule of package
// succession says when one of them starts a generation.
package origin

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// minRegistryLead exceeds the error with which a relay estimates the registry's clock.
const minRegistryLead = time.Second

// Registry is the part of *registry.Client that an origin uses.
type Registry interface {
	Report(succession.Report)
	GetTime() time.Time
	MeasureSilence(now time.Time) time.Duration
}

// EndLookup returns an operator's latest end of show, or zero, and whether it covers the iat claim issuedAt. It must not block.
type EndLookup func(show string, issuedAt int64) (end succession.End, isEnded bool)

// Relay is what all Sources of one relay share. Their owner serializes all calls of a Relay and its Sources, unless a
// method's comment says otherwise.
type Relay struct {
	ID       route.NodeID
	Routes   *route.Table
	Registry Registry
	FindEnd  EndLookup
	// GetRegionTime is the clock with which players compare the times in a frame.
	GetRegionTime func() time.Time
	Logger        *slog.Logger

	pauses      pauseDetector
	contact     registryContact
	latestOffer atomic.Int64
	// registryLead is how far the registry's clock, which dates the cues, is ahead of the region's. That clock does not
	// follow a correction backwards, so the two can differ for days.
	registryLead atomic.Int64
}

// RecordTick precedes the updates of all Sources, at least every 100 ms.
func (r *Relay) RecordTick(now time.Time) {
	r.pauses.recordTick(now)
	r.contact.recordTick(now, r.Registry.MeasureSilence(now))
	lead := r.Registry.GetTime().Sub(r.GetRegionTime())
	if lead.Abs() < minRegistryLead {
		lead = 0
	}
	r.registryLead.Store(int64(lead))
}

// NewOfferTime returns the Host.OfferTime of an offer that arrives now. Any goroutine may call it.
func (r *Relay) NewOfferTime() time.Time {
	const randomMask = 0xFF
	proposed := r.Registry.GetTime().UnixMicro()&^randomMask | rand.Int64N(randomMask+1)
	for {
		latest := r.latestOffer.Load()
		next := proposed
		if proposed <= latest && proposed >= latest-time.Second.Microseconds() { // A clock that was corrected wins.
			next = latest + 1
		}
		if r.latestOffer.CompareAndSwap(latest, next) {
			return time.UnixMicro(next)
		}
	}
}
