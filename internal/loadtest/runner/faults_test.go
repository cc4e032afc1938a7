package runner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audience"
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// newTestSchedule returns relays 0 and 1 and the ingest 2 in region 1, and relays 3 to 5 in region 2.
// Relay 4 feeds the rest of its region.
func newTestSchedule() *faultSchedule {
	s := &faultSchedule{execution: &execution{scale: scenario.Scale{Relays: []int{2, 3}, Shows: 1}}, feeds: feedTree{}}
	for index, region := range []int{1, 1, 1, 2, 2, 2} {
		nodeIndex := record.NodeIndex(index)
		s.nodes = append(s.nodes, &node{index: nodeIndex, relay: &audience.Relay{Index: nodeIndex}, record: record.Node{Role: "relay", Region: region, Ingest: index == 2}})
	}
	s.service.Relays = [][]*audience.Relay{{s.nodes[0].relay}}
	for child, parent := range map[record.NodeIndex]int{0: 2, 1: 2, 4: 2, 3: 4, 5: 4} {
		s.feeds[feedKey{child, 1}] = feed{parent: s.nodes[parent]}
	}
	return s
}

func TestTargetsResolveInOrder(t *testing.T) {
	s := newTestSchedule()
	s.nodes[0].isDown = true
	for _, test := range []struct {
		target   string
		region   int
		expected record.NodeIndex
	}{
		{scenario.TargetFeeder, 1, 2}, {scenario.TargetFeeder, 2, 4}, {scenario.TargetPrevious, 1, 4},
		{scenario.TargetPinned, 1, 0}, {scenario.TargetFullest, 1, 1}, {scenario.TargetEmptiest, 2, 3},
		{scenario.TargetParent, 2, 4}, {scenario.TargetOrigin, 2, 2}, {scenario.TargetRoots, 2, 4},
	} {
		fault := &activeFault{Fault: &scenario.Fault{Kind: scenario.RelayKill, Target: test.target}, region: test.region, random: scenario.NewRandom(1, 1)}
		if err := s.resolveFault(fault); err != nil || fault.nodes[0].index != test.expected {
			t.Errorf("%+v: nodes = %v, err = %v", test, fault.nodes, err)
		}
	}
}

func TestFaultsWithSeveralNodes(t *testing.T) {
	for expectedCount, definition := range map[int]scenario.Fault{
		1: {Kind: scenario.RelayKill, Target: scenario.TargetRandom},
		2: {Kind: scenario.RelayKill, Target: scenario.TargetRandom, RelayShare: 0.6},
		3: {Kind: scenario.RegionKill},
	} {
		fault := &activeFault{Fault: &definition, region: 2, random: scenario.NewRandom(1, 1)}
		err := newTestSchedule().resolveFault(fault)
		if indexes := fault.listNodeIndexes(); err != nil || len(indexes) != expectedCount || slices.Min(indexes) < 3 {
			t.Errorf("%s: nodes = %v, err = %v, expected %d nodes of region 2", definition.Kind, indexes, err, expectedCount)
		}
	}
}

func TestFaultsBeyondTheScaleAreNotEmulated(t *testing.T) {
	for _, fault := range []scenario.Fault{
		{Kind: scenario.Tunnel, Region: 3}, {Kind: scenario.Raid, Show: 1, ToShow: 2}, {Kind: scenario.RelayKill, Target: scenario.TargetPrevious},
		{Kind: scenario.BackboneCut, ToRegion: 3}, {Kind: scenario.RelayKill, Target: scenario.TargetParent},
	} {
		if newTestSchedule().resolveFault(&activeFault{Fault: &fault, region: max(fault.Region, 1)}) == nil {
			t.Errorf("%+v was resolved", fault)
		}
	}
}

func TestAncestorsFollowTheTreeAndSurviveACycle(t *testing.T) {
	s := newTestSchedule()
	if !s.feeds.hasAncestor(feedKey{5, 1}, s.nodes[2]) || s.feeds.hasAncestor(feedKey{1, 1}, s.nodes[4]) {
		t.Error("expected only relay 5 to have the given ancestor")
	}
	if s.feeds[feedKey{4, 1}] = (feed{parent: s.nodes[5]}); s.feeds.hasAncestor(feedKey{5, 1}, s.nodes[2]) {
		t.Error("a cycle reached the ingest")
	}
}

func TestRelayShareRoundsUp(t *testing.T) {
	definition := scenario.Fault{Kind: scenario.RelayKill, Target: scenario.TargetRandom, RelayShare: 0.4}
	fault := &activeFault{Fault: &definition, region: 2, random: scenario.NewRandom(1, 1)}
	if err := newTestSchedule().resolveFault(fault); err != nil || len(fault.nodes) != 2 {
		t.Errorf("nodes = %v, err = %v, expected 2 of 3 relays", fault.listNodeIndexes(), err)
	}
}

func TestSlowOrLossyProxyInvalidatesARunHoweverFewItsPackets(t *testing.T) {
	devices, slowProxy := &emulator.Statistics{PacketCount: 1_000_000}, &emulator.Statistics{}
	for range devices.PacketCount {
		devices.AddLag(time.Millisecond)
	}
	slowProxy.AddLag(2 * record.MaxLagP99)
	for proxy, expected := range map[*emulator.Statistics]bool{
		{PacketCount: 1000}: true, {PacketCount: 1000, DropCount: 2}: false, slowProxy: false,
	} {
		load := generatorSnapshot{devices, proxy}.measureSince(generatorSnapshot{{}, {}})
		if generator := (record.Generator{GeneratorLoad: load}); generator.IsValid() != expected {
			t.Errorf("load = %+v, expected validity %v", load, expected)
		}
	}
}

func TestFirstFaultOfAnUnderfilledPinnedRelayMakesTheRunPartial(t *testing.T) {
	for pinnedViewers, expectedCount := range map[int]int{0: 0, 100: 1} {
		s := newTestSchedule()
		s.scale.PinnedViewers = pinnedViewers
		for range 2 {
			s.checkPinnedViewers(&activeFault{Fault: &scenario.Fault{Target: scenario.TargetPinned}})
		}
		if len(s.result.Unemulated) != expectedCount {
			t.Errorf("%d pinned viewers: reasons = %q, expected %d", pinnedViewers, s.result.Unemulated, expectedCount)
		}
	}
}

func TestRefusalsAreSummedByReason(t *testing.T) {
	actual := parseRefusalCounts(`liverelay_refusals_total{kind="join",reason="full"} 1e+06
liverelay_refusals_total{kind="resume",reason="full"} 2
liverelay_refusals_total{reason="draining"} 0
liverelay_drops_total{reason="full"} 5
`)
	if expected := map[string]int{"full": 1_000_002}; !maps.Equal(actual, expected) {
		t.Errorf("counts = %v, expected %v", actual, expected)
	}
}

func TestViewersBelowATargetOrAnUnknownParentStayFull(t *testing.T) {
	s := newTestSchedule()
	s.nodes[4].relay.IsRandomTarget = true
	s.feeds[feedKey{3, 1}] = feed{parent: s.nodes[1]}
	delete(s.feeds, feedKey{1, 1})
	isUnaffected := s.selectUnaffectedFeeds(s.feeds)
	for _, n := range s.nodes {
		if actual := isUnaffected(n.index, 1); actual != (n.index == 0) {
			t.Errorf("relay %d: isUnaffected = %t, expected true only for relay 0", n.index, actual)
		}
	}
}
