package runner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// backgroundQueryInterval is the largest age of the trees by which viewers become background viewers.
const backgroundQueryInterval = 4 * time.Second

// checkBackgroundViewers requires that the viewers whom each fault hits are known beforehand.
func (e *execution) checkBackgroundViewers() error {
	if !e.HasBackgroundViewers {
		return nil
	}
	if e.Client == record.ClientWHEP {
		return errors.New("background viewers need an SDK client")
	}
	if e.Scenario.HasBackend() {
		return errors.New("background viewers read no cues, expected a scenario without a backend")
	}
	for index, fault := range e.Scenario.Faults {
		if fault.Target != scenario.TargetRandom && !slices.Contains(scenario.StoreFaultKinds, fault.Kind) {
			return fmt.Errorf("fault[%d] (%s) would hit background viewers, expected a store fault or target = %q",
				index+1, fault.Kind, scenario.TargetRandom)
		}
	}
	return nil
}

func (e *execution) trackUnaffectedFeeds() {
	for e.sleepUntil(time.Now().Add(backgroundQueryInterval)) {
		e.audience.AllowBackground(e.selectUnaffectedFeeds(e.fetchFeeds(backgroundQueryInterval)))
	}
}

// selectUnaffectedFeeds selects the feeds that are known to reach their origin through no target of a fault.
func (e *execution) selectUnaffectedFeeds(feeds feedTree) audience.FeedPredicate {
	isNoTarget := func(n *node) bool { return n.relay == nil || !n.relay.IsRandomTarget }
	targets := slices.DeleteFunc(slices.Clone(e.nodes), isNoTarget)
	isUnaffected := map[feedKey]bool{}
	for key := range feeds {
		origin := feeds.findOrigin(key)
		isOnPath := func(target *node) bool { return target.index == key.relay || feeds.hasAncestor(key, target) }
		isUnaffected[key] = origin != nil && origin.record.Ingest && !slices.ContainsFunc(targets, isOnPath)
	}
	return func(relay record.NodeIndex, show int) bool { return isUnaffected[feedKey{relay, show}] }
}
