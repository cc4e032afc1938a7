package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/relay/admission"
)

// startSlowRelay returns a relay with 200 viewers, 40 of them over WHEP, that has CPU time for servedCount.
func startSlowRelay(other availability.Value, servedCount int) (h *harness, sdkPeers, whepPeers []*testPeer) {
	h = newHarness()
	h.setOtherAvailability(other)
	sdkPeers, whepPeers = h.addPeers(KindSDK, 160), h.addPeers(KindWHEP, 40)
	h.runFor(3 * time.Second)
	h.pollCost = frameInterval / time.Duration(servedCount)
	return h, sdkPeers, whepPeers
}

func TestSlowRelayMovesJustEnoughViewersAndWHEPLast(t *testing.T) {
	for servedCount, movesWHEP := range map[int]bool{120: false, 30: true} {
		h, _, whepPeers := startSlowRelay(availability.Value{}, servedCount)
		h.runFor(15 * time.Second)
		remainingCount, whepCount := len(h.sessions), countAskedToMove(whepPeers)
		if remainingCount > servedCount || remainingCount < servedCount/2 || (whepCount > 0) != movesWHEP {
			t.Errorf("servedCount = %d: %d viewers remain, and %d WHEP viewers moved",
				servedCount, remainingCount, whepCount)
		}
	}
}

func TestSlowRelayWithoutAnOpenTargetKeepsItsViewersAndTakesOnlyResumes(t *testing.T) {
	h, _, _ := startSlowRelay(availability.Value{State: availability.ResumesOnly}, 120)
	h.runFor(2 * time.Second)
	controller := h.group.Admission
	value, moveCount := controller.Availability(), countAskedToMove(h.peers)
	if moveCount > 0 || value.State != availability.ResumesOnly || controller.SpareCapacity() > 0 {
		t.Errorf("%d moves and availability %+v, expected none and resumes_only", moveCount, value)
	}
	for need, expected := range map[admission.Need]availability.Reason{
		admission.NeedResume:   availability.ReasonNone,
		admission.NeedJoin:     availability.ReasonCPU,
		admission.NeedOptional: availability.ReasonCPU,
	} {
		if reason := controller.FindRefusalReason(admission.Request{Need: need, Show: testShow}); reason != expected {
			t.Errorf("need %d: reason = %v, expected %v", need, reason, expected)
		}
	}
}

func TestViewerWhoHasJustResumedStays(t *testing.T) {
	h, sdkPeers, _ := startSlowRelay(availability.Value{}, 120)
	for _, peer := range sdkPeers {
		peer.Epoch = 1
	}
	if h.runFor(20 * time.Second); countAskedToMove(sdkPeers) > 0 {
		t.Fatalf("%d viewers moved within minStayDuration", countAskedToMove(sdkPeers))
	}
	if h.runFor(10 * time.Second); countAskedToMove(sdkPeers) == 0 {
		t.Error("no viewer moved after minStayDuration")
	}
}

// All viewers have just resumed, so ordinary shedding would move none.
func TestSlowRelayMovesAllViewersAfterTwoLongPauses(t *testing.T) {
	const shortPause, longPause = 100 * time.Millisecond, 300 * time.Millisecond
	stall := []time.Duration{shortPause, longPause, longPause}
	for name, test := range map[string]struct {
		pauses                     []time.Duration
		otherCount                 int
		otherLoad                  membership.Load
		viewerCount, expectedCount int
	}{
		"five open relays":       {stall, 5, membership.Load{}, 100, 100},
		"two open relays":        {stall, 2, membership.Load{}, 100, 40},
		"too few for a capacity": {stall, 1, membership.Load{}, 10, 10},
		"no open relay":          {stall, 5, membership.Load{Availability: availability.Value{State: availability.ResumesOnly}}, 100, 0},
		"all relays lag":         {stall, 5, membership.Load{Lag: availability.MinSlowLag}, 100, 0},
		"one long pause":         {[]time.Duration{shortPause, shortPause, shortPause, shortPause, longPause}, 5, membership.Load{}, 100, 0},
		"two pauses give no lag": {[]time.Duration{longPause, longPause}, 5, membership.Load{}, 100, 0},
	} {
		h := newHarness()
		other := h.members[1]
		other.Load, h.members = test.otherLoad, h.members[:1]
		for index := range test.otherCount {
			other.ID = ids.DeriveRelayID(fmt.Sprint("other-", index))
			h.members = append(h.members, other)
		}
		h.setOtherAvailability(test.otherLoad.Availability)
		for _, peer := range h.addPeers(KindSDK, test.viewerCount) {
			peer.Epoch, peer.ignoresMoves = 1, true
		}
		h.runFor(3 * time.Second)
		for _, pause := range test.pauses {
			h.now = h.now.Add(frameInterval + pause)
			h.runFor(MaintenanceInterval / 2)
		}
		if count := countAskedToMove(h.peers); count != test.expectedCount {
			t.Errorf("%s: %d viewers were asked to move, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestEvacuationNeedsARelayWithTheShowAndIsRateLimited(t *testing.T) {
	h := newHarness()
	h.setOtherAvailability(availability.Value{CutOffShows: availability.NewShowSet(testShow)})
	for _, peer := range h.addPeers(KindWHEP, 3*movesPerInterval) {
		peer.ignoresMoves = true
	}
	h.group.Admission.StartDrain()
	if h.runFor(time.Second); countAskedToMove(h.peers) > 0 {
		t.Fatalf("%d viewers were sent to a relay that lacks their show", countAskedToMove(h.peers))
	}
	h.setOtherAvailability(availability.Value{State: availability.ResumesOnly})
	h.moveViewers(h.now)
	h.moveViewers(h.now)
	count, requestCount := countAskedToMove(h.peers), h.peers[len(h.peers)-1].moveCount
	if count != 2*movesPerInterval || requestCount != 2 {
		t.Errorf("two intervals asked %d viewers, the first %d times; expected %d and 2",
			count, requestCount, 2*movesPerInterval)
	}
}

// SDK viewers who have just resumed stay, so only WHEP viewers can move. Those do not ask the target for spare capacity.
func TestWHEPViewerMovesOnlyIfTheTargetStaysOpen(t *testing.T) {
	for state, expectsMoves := range map[availability.State]bool{availability.Open: true, availability.ResumesOnly: false} {
		h, sdkPeers, whepPeers := startSlowRelay(availability.Value{}, 120)
		for _, peer := range sdkPeers {
			peer.Epoch = 1
		}
		h.runFor(blindMoveDelay)
		h.setOtherAvailability(availability.Value{State: state})
		h.runFor(2 * time.Second)
		if count := countAskedToMove(whepPeers); (count > 0) != expectsMoves {
			t.Errorf("state = %v: %d viewers moved, expected moves: %v", state, count, expectsMoves)
		}
	}
}
