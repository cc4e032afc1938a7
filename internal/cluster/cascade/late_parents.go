package cascade

import (
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
)

const (
	// Reports of lateness count once they have continued for minEpisodeDuration. Those of a single pause end sooner.
	minEpisodeDuration = 300 * time.Millisecond
	// probationDuration is how long a late parent must deliver without a gap or a report to regain its rank. The same
	// time without a report ends an episode.
	probationDuration = 1500 * time.Millisecond
	// These are the times from a parent's latest report to its probation. One on the backbone costs a copy of the show.
	localRetryDelay    = time.Second
	backboneRetryDelay = 5 * time.Second
)

// lateParents holds the parents of one feed whose own hop delays frames. They rank below all other candidates. A parent
// reports that on the subscription, or before any through the region's load table.
type lateParents struct {
	episodeStartTime, latestReportTime time.Time
	// reportTimes holds the time of each late parent's latest report.
	reportTimes map[netip.AddrPort]time.Time
}

func (l *lateParents) recordReport(now time.Time, parent *candidate) {
	if now.Sub(l.latestReportTime) >= probationDuration {
		l.episodeStartTime = now
	}
	l.latestReportTime = now
	if l.contains(parent) || now.Sub(l.episodeStartTime) >= minEpisodeDuration {
		l.reportTimes[parent.Address] = now
	}
}

// recordSlowRelays counts as a report of each candidate that is slow in region. All frames pass the origin, so no other
// parent is better than a slow one.
func (l *lateParents) recordSlowRelays(now time.Time, candidates []candidate, region *membership.Snapshot, source route.NodeID) {
	for index := range candidates {
		parent := &candidates[index]
		member := region.FindMember(parent.Node.Relay)
		if member != nil && member.IsSlow && member.Region == parent.Node.Region && parent.Node != source {
			l.reportTimes[parent.Address] = now
		}
	}
}

func (l *lateParents) contains(parent *candidate) bool {
	_, isLate := l.reportTimes[parent.Address]
	return isLate
}

// hasReportedSince reports whether parent is late, and has said so after start.
func (l *lateParents) hasReportedSince(parent *candidate, start time.Time) bool {
	return l.reportTimes[parent.Address].After(start)
}

// recordDelivery takes a frame of a parent that has delivered without a gap since deliveryStartTime.
func (l *lateParents) recordDelivery(now time.Time, parent *candidate, deliveryStartTime time.Time) {
	start := now.Add(-probationDuration)
	if deliveryStartTime.Before(start) && !l.hasReportedSince(parent, start) {
		delete(l.reportTimes, parent.Address)
	}
}
