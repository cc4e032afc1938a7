package placement

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
)

const (
	// demandLookahead is how far ahead a show's audience is predicted from its join rate.
	demandLookahead = 10 * time.Second
	// smoothingGain averages a per-tick sample over about a second.
	smoothingGain = float64(TickInterval) / float64(time.Second)
	// A show is large from largeViewersPerRelay predicted viewers per relay of the region: a feed on
	// every relay then adds at most a quarter to the show's traffic.
	largeViewersPerRelay = 4
	// Relays repeat that a show is large while it lasts. Of those that could, the highest rank goes first
	// and the others hear it in time.
	largeRefreshInterval = 5 * time.Second
	largeRefreshStagger  = 5 * time.Second
	// LargeLifetime is how long a show stays spread after the last such notice.
	LargeLifetime = 30 * time.Second
	// MaxOverflowRank is the rank beyond which a few viewers do not imply that every higher rank has as many.
	MaxOverflowRank = 8
)

type largeShowNotice struct {
	Show string `json:"show"`
}

// Demand tracks the arrivals of one show's viewers on this relay. It is not safe for concurrent use.
type Demand struct {
	joinCount     int // Since the last tick.
	joinRate      float64
	nextCheckTime time.Time
}

// RecordJoin counts one new viewer.
func (d *Demand) RecordJoin() { d.joinCount++ }

// isShowLarge judges a show's regional audience from one relay's share of it.
func isShowLarge(wasLarge bool, viewerCount int, joinRate float64, rank, relayCount int) bool {
	if rank >= MaxOverflowRank && (wasLarge || viewerCount < primarySlack/2) {
		// A spread show needs fewer viewers to stay spread, so that it does not oscillate.
		return wasLarge && viewerCount > largeViewersPerRelay
	}
	// The primaries receive all of a small show's joins, and higher ranks fill first.
	predicted := float64(viewerCount*max(primaryCount, rank+1)) + primaryCount*joinRate*demandLookahead.Seconds()
	return predicted >= float64(largeViewersPerRelay*relayCount)
}

// UpdateDemand tells the region when show is large. viewerCount is the show's audience on this relay.
func (b *Balancer) UpdateDemand(now time.Time, show string, demand *Demand, viewerCount int) {
	joinCount := demand.joinCount
	demand.joinCount = 0
	demand.joinRate += smoothingGain * (float64(joinCount)/TickInterval.Seconds() - demand.joinRate)
	view := b.placer.loadView()
	isCheckDue := joinCount > 0 || (viewerCount > largeViewersPerRelay && !now.Before(demand.nextCheckTime))
	if len(view.relays) <= smallRegionSize || !isCheckDue {
		return
	}
	demand.nextCheckTime = now.Add(time.Second)
	age := now.Sub(b.placer.findHint(show).largeTime)
	if age < largeRefreshInterval {
		return
	}
	rank := view.findRank(rendezvous.HashShow(show), b.self)
	if age < largeRefreshInterval+largeRefreshStagger*time.Duration(rank)/time.Duration(len(view.relays)) ||
		!isShowLarge(age < LargeLifetime, viewerCount, demand.joinRate, rank, len(view.relays)) {
		return
	}
	b.placer.markLarge(now, largeShowNotice{show})
	payload := membership.EncodeJSON(largeShowNotice{show})
	for index := range view.snapshot.Members {
		b.placer.members.SendMessage(view.snapshot.Members[index].ID, membership.KindLargeShow, payload)
	}
}

func (b *Balancer) handleLargeShow(now time.Time, notice largeShowNotice) {
	view := b.placer.loadView()
	shouldPull := b.placer.isConcentrated(now, view, notice.Show) && view.findRelay(b.self) != nil
	b.placer.markLarge(now, notice)
	if shouldPull {
		b.feeds.PullAhead(notice.Show)
	}
}
