package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
)

func TestDrainAsksARelayWhoseFilterHoldsOnlyOtherShows(t *testing.T) {
	var filter availability.ShowFilter
	for index := 0; !filter.Contains(availability.NewShowFilter(testShow)); index++ {
		filter |= availability.NewShowFilter(fmt.Sprint("remote-", index))
	}
	h := newHarness()
	h.setOtherAvailability(availability.Value{CutOffShows: filter})
	h.addPeers(KindSDK, 10)
	whepPeers := h.addPeers(KindWHEP, 10)
	h.group.Admission.StartDrain()
	h.moveViewers(h.now)
	if whepPeers[0].ReserveMoveTarget(h.now) {
		t.Error("a WHEP session that does not move would be closed, although the target may lack its show")
	}
	if h.runFor(time.Second); len(h.sessions) > 0 {
		t.Errorf("%d viewers remain, expected none", len(h.sessions))
	}
}
