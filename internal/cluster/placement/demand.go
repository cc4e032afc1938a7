package placement

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
)

const (
	// demandLookahead is how far ahead a show's audience is predicted from its join rate.
	demandLookahead = 10 * time.Second
	// joinRateNoise is what a few joins in one second give, which say nothing about the next.
	joinRateNoise = 4
	// smoothingGain averages a per-tick sample over about a second.
	smoothingGain = float64(TickInterval) / float64(time.Second)
	// A show is large from largeViewersPerRelay predicted viewers per relay of the region: a feed on
	// every relay then adds at most a quarter to the show's traffic. It needs at least minLargeAudience.
	largeViewersPerRelay = 4
	minLargeAudience     = 32
	// Relays repeat that a show is large while it lasts. Of those that could, the highest rank goes first
	// and the others hear it in time.
	largeRefreshInterval = 5 * time.Second
	largeRefreshStagger  = 5 * time.Second
	// LargeLifetime is how long a show stays spread after the last such notice.
	LargeLifetime = 30 * time.Second
	// MaxOverflowRank is the rank beyond which a few viewers do not imply that every higher rank has as many.
	MaxOverflowRank = 8
	// From minWarmAudience viewers of a small show, a relay has their first alternate pull the show too, which adds an
	// eighth to their traffic. It repeats that request every warmRefreshInterval.
	minWarmAudience     = 8
	warmRefreshInterval = 5 * time.Second
)

type showNotice struct {
	Show string `json:"show"`
}

// Demand tracks the arrivals of one show's viewers on this relay. It is not safe for concurrent use.
type Demand struct {
	joinCount                   int // Since the last tick.
	joinRate                    float64
	nextCheckTime, nextWarmTime time.Time
}

// RecordJoin counts one new viewer.
func (d *Demand) RecordJoin() { d.joinCount++ }

// isShowLarge judges a show's regional audience from one relay's share of it.
func isShowLarge(wasLarge bool, viewerCount int, joinRate float64, rank, relayCount int) bool {
	if rank >= MaxOverflowRank && (wasLarge || viewerCount < primarySlack/2) {
		// A spread show needs fewer viewers to stay spread, so that it does not oscillate.
		return wasLarge && viewerCount > largeViewersPerRelay
	}
	if wasLarge && relayCount <= smallRegionSize {
		rank = relayCount - 1 // Every relay has as many.
	}
	// The first rank receives all of a small show's joins, and higher ranks fill first.
	predicted := float64(viewerCount*(rank+1)) + max(0, joinRate-joinRateNoise)*demandLookahead.Seconds()
	return predicted >= float64(max(largeViewersPerRelay*relayCount, minLargeAudience))
}

// IsLarge reports whether the region spreads show over all its relays.
func (b *Balancer) IsLarge(now time.Time, show string) bool { return b.placer.isLarge(now, show) }

// UpdateDemand tells the region when show is large, and keeps an alternate of a small show warm. viewerCount is the show's
// audience on this relay. Viewers with a deadline have no time for a cold alternate, however few they are.
func (b *Balancer) UpdateDemand(now time.Time, show string, demand *Demand, viewerCount int, hasDeadline bool) {
	joinCount := demand.joinCount
	demand.joinCount = 0
	demand.joinRate += smoothingGain * (float64(joinCount)/TickInterval.Seconds() - demand.joinRate)
	if joinCount > 0 || (viewerCount > largeViewersPerRelay && !now.Before(demand.nextCheckTime)) {
		demand.nextCheckTime = now.Add(time.Second)
		b.announceIfLarge(now, show, viewerCount, demand.joinRate)
	}
	if (viewerCount >= minWarmAudience || hasDeadline && viewerCount > 0) && !now.Before(demand.nextWarmTime) {
		demand.nextWarmTime = now.Add(warmRefreshInterval)
		if request := b.makeAlternateDecision(show, 0); request.isConcentrated {
			for _, alternate := range request.pickRelays(1, availability.Open) {
				b.placer.members.SendMessage(alternate.ID, membership.KindWarmAlternate, membership.EncodeJSON(showNotice{show}))
			}
		}
	}
}

func (b *Balancer) announceIfLarge(now time.Time, show string, viewerCount int, joinRate float64) {
	age := now.Sub(b.placer.findHint(show).largeTime)
	view := b.placer.loadView()
	if age < largeRefreshInterval || len(view.relays) == 0 {
		return
	}
	request := b.makeDecision(show, 0)
	rank := request.findOwnRank()
	if age < largeRefreshInterval+largeRefreshStagger*time.Duration(rank)/time.Duration(len(view.relays)) ||
		!isShowLarge(age < LargeLifetime, viewerCount, joinRate, rank, len(view.relays)) {
		return
	}
	b.placer.markLarge(now, showNotice{show})
	payload := membership.EncodeJSON(showNotice{show})
	for index := range view.snapshot.Members {
		b.placer.members.SendMessage(view.snapshot.Members[index].ID, membership.KindLargeShow, payload)
	}
}

func (b *Balancer) handleLargeShow(now time.Time, notice showNotice) {
	shouldPull := !b.placer.isLarge(now, notice.Show) && b.placer.loadView().findRelay(b.self) != nil
	b.placer.markLarge(now, notice)
	if shouldPull {
		b.feeds.PullAhead(notice.Show)
	}
}
