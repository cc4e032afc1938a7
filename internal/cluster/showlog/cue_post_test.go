package showlog

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

func TestIDIsFreeAfterMaxLifetimeAlthoughStoresHoldItsOldCue(t *testing.T) {
	r, now := startRegion(t), time.Now()
	oldTime := now.Add(-cue.MaxLifetime - time.Minute)
	old := Entry{Show: "shop", Cue: &cue.Cue{
		ID: "sale", Data: []byte("19"), PostTime: oldTime.UnixMilli(), Expiry: oldTime.Add(time.Hour).UnixMilli(),
	}}
	addOldCue := func() {
		if err := r.logs[3].WriteToStores(t.Context(), old); err != nil {
			t.Fatal(err)
		}
	}
	addOldCue()
	first := r.postCue(0, now, "sale", "25")
	for _, log := range r.logs {
		if err := log.RemoveExpired(now); err != nil {
			t.Fatal(err)
		}
	}
	addOldCue() // A node returns with an old file.
	statuses := []int{first, r.postCue(1, now, "sale", "25"), r.postCue(1, now, "sale", "19")}
	if stored := r.listStoredData(); !slices.Equal(statuses, []int{204, 204, 409}) || stored["sale"] != "25" {
		t.Errorf("statuses are %v with %v stored, expected 204, 204 and 409 with 25", statuses, stored)
	}
}

func TestReservationOfARemovedCueDoesNotBlockItsID(t *testing.T) {
	r, now := startRegion(t), time.Now()
	first := r.postCue(0, now.Add(-cue.MaxLifetime-time.Minute), "sale", "19")
	r.nodes[2].Stop()
	for _, log := range r.logs[:2] {
		storetest.WaitUntil(t, "the cue", func() bool { return log.GetEntryCount() > 0 })
	}
	for _, log := range r.logs {
		if err := log.RemoveExpired(now); err != nil {
			t.Fatal(err)
		}
	}
	added, _ := cue.New(now, "sale", nil, time.Hour)
	if _, err := r.logs[0].handleReserve(t.Context(), ReserveRequest{Show: "shop", Cue: added}); first != 204 || err != nil {
		t.Errorf("the old post has status %d and the new reservation the error %v, expected 204 and none", first, err)
	}
}

func TestSecondPostOfAnIDDoesNotOutliveTheFirst(t *testing.T) {
	log, now := startRegion(t).logs[0], time.Now()
	// Two regions have accepted one request during a partition.
	for _, age := range []time.Duration{time.Second, 2 * time.Minute} {
		posted, _ := cue.New(now.Add(-age), "sale", nil, time.Minute)
		if err := log.AddEntries([]Entry{{Show: "shop", Cue: &posted}}); err != nil {
			t.Fatal(err)
		}
	}
	if cues, _ := log.handleListCues(t.Context(), []string{"shop"}); len(cues) > 0 {
		t.Errorf("the unexpired cues are %v, expected none", cues)
	}
}

func TestOneOfTwoConcurrentContentsIsStoredWhileAStoreIsDown(t *testing.T) {
	r := startRegion(t)
	r.nodes[2].Stop()
	for index := range 60 {
		id := fmt.Sprint(index)
		var statuses [2]int
		var posts sync.WaitGroup
		for gatewayIndex := range statuses {
			posts.Go(func() { statuses[gatewayIndex] = r.postCue(gatewayIndex, time.Now(), id, fmt.Sprint(gatewayIndex)) })
		}
		posts.Wait()
		winner, stored := slices.Index(statuses[:], http.StatusNoContent), r.listStoredData()[id]
		if stored != fmt.Sprint(winner) || statuses[1-winner] != http.StatusConflict {
			t.Fatalf("id %s has statuses %v with %q stored, expected 204 for that content and 409", id, statuses, stored)
		}
	}
}
