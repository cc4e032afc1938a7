package shard

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/native/control"
)

// checkDrain drains a relay with 10 viewers who do not ask a target for consent, beside one that is cut off from
// the shows in filter.
func checkDrain(filter availability.ShowFilter) error {
	h := newHarness()
	h.setOtherAvailability(availability.Value{CutOffShows: filter})
	h.receiver = &testRegion{members: h.members[1:], snapshot: h.snapshot, receiver: &h.testRegion}
	cascade.NewManagerWithoutParents(cascade.Options{Members: h.receiver, Logger: slog.New(slog.DiscardHandler)})
	for _, peer := range h.addPeers(KindSDK, 10) {
		peer.movesBlindly = true
	}
	h.group.Admission.StartDrain()
	if h.runFor(10 * time.Second); len(h.sessions) > 0 {
		return fmt.Errorf("%d viewers remain after 10 s, expected none", len(h.sessions))
	}
	return nil
}

func TestDrainMovesBlindViewersToARelayWhoseFilterHoldsOnlyOtherShows(t *testing.T) {
	var filter availability.ShowFilter
	if err := checkDrain(filter); err != nil {
		t.Fatalf("with an empty filter: %v", err)
	}
	for index := 0; !filter.Contains(availability.NewShowFilter(testShow)); index++ {
		filter |= availability.NewShowFilter(fmt.Sprint("remote-", index))
	}
	if err := checkDrain(filter); err != nil {
		t.Errorf("with a false match: %v", err)
	}
}

// countClosedStockPlayers drains a relay with 3 WHEP players who ignore the request to move. At the end of
// WHEPMoveDuration, a WHEP session closes if ReserveMoveTarget is true.
func countClosedStockPlayers(freeSlotCount int) (closedCount int) {
	h := newHarness()
	h.members[1].ViewerCount = testCapacity - freeSlotCount
	h.setOtherAvailability(availability.Value{})
	for _, peer := range h.addPeers(KindWHEP, 3) {
		peer.ignoresMoves = true
	}
	h.group.Admission.StartDrain()
	h.runFor(WHEPMoveDuration)
	for _, peer := range h.peers {
		if peer.moveCount > 0 && peer.ReserveMoveTarget(h.now) {
			peer.Close(h.now, control.StatusRedirect)
			closedCount++
		}
	}
	return closedCount
}

func TestDrainClosesNoMoreStockPlayersThanTheTargetCanTake(t *testing.T) {
	for freeSlotCount := range 5 {
		if count, expected := countClosedStockPlayers(freeSlotCount), min(freeSlotCount, 3); count != expected {
			t.Errorf("freeSlotCount = %d: %d sessions are closed, expected %d", freeSlotCount, count, expected)
		}
	}
}
