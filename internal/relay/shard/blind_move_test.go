package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestDrainMovesViewersToARelayThatIsCutOffOnlyFromOtherShows(t *testing.T) {
	var otherShows []string
	for index := range 1000 {
		otherShows = append(otherShows, fmt.Sprint("remote-", index))
	}
	h := newHarness()
	h.setOtherAvailability(availability.Value{CutOffShows: availability.NewShowSet(otherShows...)})
	h.addPeers(KindSDK, 10)
	h.addPeers(KindWHEP, 10)
	h.group.Admission.StartDrain()
	if h.runFor(time.Second); len(h.sessions) > 0 {
		t.Errorf("%d viewers remain, expected none", len(h.sessions))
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
