package metrics

import (
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

func TestConcurrentRedirectsCountOnce(t *testing.T) {
	f := newFixture(t)
	for _, redirectTimes := range [][]float64{nil, {1}, {1, 1.02}, {1, 1.05}} {
		viewer := f.addViewer(1)
		viewer.tap.Attempts = nil
		for _, startS := range redirectTimes {
			viewer.addAttempt(record.AttemptJoin, startS, record.Redirected)
		}
		viewer.addAttempt(record.AttemptJoin, 1.1, record.Admitted)
		viewer.addAttempt(record.AttemptResume, 5, record.Redirected)
	}
	f.checkStat("redirected_pct", "value", 75)
	f.checkStat("redirected_twice_pct", "value", 25)
}

func TestLoadRatioFollowsResumes(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5)
	f.addViewer(-5)
	f.addViewer(-5).tap.Attempts[0].Relay = 1
	f.addViewer(-5).addAttempt(record.AttemptResume, 10, record.Admitted).Relay = 1
	f.checkStat("load_ratio", "max", 1.5)
	f.filter.WindowS = scenario.Range{11, 40}
	f.checkStat("load_ratio", "max", 1)
}

func TestRegionCopiesLeaveOutLocalFeeds(t *testing.T) {
	f := newFixture(t)
	f.Nodes[0].Feeds, f.Nodes[1].Feeds = []record.Feed{{Show: 1, CrossesRegions: true}}, []record.Feed{{Show: 1}}
	f.checkStat("region_copies", "max", 1)
	f.Nodes[1].Feeds[0].CrossesRegions = true
	f.checkStat("region_copies", "max", 2)
}

func TestDownstreamCohortLeavesOutTheFailedRelay(t *testing.T) {
	f := newFixture(t)
	f.addViewer(1).addDisruption(scenario.RelayKill, 5, 5).Disruptions[0].Upstream = true
	f.addViewer(1).addDisruption(scenario.RelayKill, 5, 5).addAttempt(record.AttemptResume, 5.2, record.Admitted)
	f.checkStat("reconnect_pct", "value", 50)
	f.filter.Cohort = scenario.CohortDownstream
	f.checkStat("reconnect_pct", "value", 0)
}
