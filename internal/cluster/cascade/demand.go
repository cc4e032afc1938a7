package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

const (
	// demandLookahead is how far ahead a show's audience is predicted from its join rate.
	demandLookahead = 10 * time.Second
	// smoothingGain averages a per-tick sample over about a second.
	smoothingGain = float64(tickInterval) / float64(time.Second)
	// A show is large from largeViewersPerRelay predicted viewers per relay of the region: a feed on
	// every relay then adds at most a quarter to the show's traffic.
	largeViewersPerRelay = 4
	// Relays repeat that a show is large while it lasts. Of those that could, the highest rank goes first
	// and the others hear it in time.
	largeRefreshInterval = 5 * time.Second
	largeRefreshStagger  = 5 * time.Second
	largeLifetime        = 30 * time.Second
	// Beyond maxOverflowRank, a few viewers do not imply that every higher rank has as many.
	maxOverflowRank = 8
)

type largeShowNotice struct {
	Show string `json:"show"`
}

// demand tracks the arrivals of one show's viewers on this relay.
type demand struct {
	joinCount     int // Since the last tick.
	joinRate      float64
	nextCheckTime time.Time
}

// isShowLarge judges a show's regional audience from one relay's share of it.
func isShowLarge(wasLarge bool, viewerCount int, joinRate float64, rank, relayCount int) bool {
	if rank >= maxOverflowRank && (wasLarge || viewerCount < homeSlack/2) {
		// A spread show needs fewer viewers to stay spread, so that it does not oscillate.
		return wasLarge && viewerCount > largeViewersPerRelay
	}
	// The homes receive all of a small show's joins, and higher ranks fill first.
	predicted := float64(viewerCount*max(homeCount, rank+1)) + homeCount*joinRate*demandLookahead.Seconds()
	return predicted >= float64(largeViewersPerRelay*relayCount)
}

// updateDemand tells the region when the feed's show is large. It requires Manager.mutex.
func (m *Manager) updateDemand(now time.Time, feed *feedState) {
	d := &feed.demand
	joinCount := d.joinCount
	d.joinCount = 0
	d.joinRate += smoothingGain * (float64(joinCount)/tickInterval.Seconds() - d.joinRate)
	view := m.placer.getView()
	if len(view.relays) <= smallRegionSize || (joinCount == 0 && (feed.viewerCount <= largeViewersPerRelay || now.Before(d.nextCheckTime))) {
		return
	}
	d.nextCheckTime = now.Add(time.Second)
	age := now.Sub(m.placer.getHint(feed.show).largeTime)
	if age < largeRefreshInterval {
		return
	}
	rank := view.getRank(hashShow(feed.show), m.self.Relay)
	if age < largeRefreshInterval+largeRefreshStagger*time.Duration(rank)/time.Duration(len(view.relays)) ||
		!isShowLarge(age < largeLifetime, feed.viewerCount, d.joinRate, rank, len(view.relays)) {
		return
	}
	m.placer.markLarge(now, largeShowNotice{feed.show})
	payload := encodeMessage(largeShowNotice{feed.show})
	for index := range view.snapshot.Members {
		m.members.SendMessage(view.snapshot.Members[index].ID, membership.KindLargeShow, payload)
	}
}

// handleLargeShow starts to pull a show that has just become large, ahead of its viewers.
func (m *Manager) handleLargeShow(now time.Time, notice largeShowNotice) {
	view := m.placer.getView()
	shouldPull := m.placer.isConcentrated(now, view, notice.Show) && view.findRelay(m.self.Relay) != nil
	m.placer.markLarge(now, notice)
	if shouldPull {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.getOrCreateFeed(now, feedKey{show: notice.Show})
	}
}
