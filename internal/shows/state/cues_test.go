package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

func TestIDHasOneContentForTwelveHours(t *testing.T) {
	r := newTestRegistry(t)
	sale := r.makeCue("sale", "", `{"a":1,"b":2}`, time.Minute)
	r.expectPost(sale, 0)
	r.advance(30 * second)
	r.expectPost(r.makeCue("sale", "", `{"b":2,"a":1}`, time.Minute), 0)
	r.expectPost(r.makeCue("sale", "", `{"a":1}`, time.Minute), 409)
	r.expectPost(r.makeCue("sale", "", string(sale.Data), time.Hour), 409)
	r.expectPost(r.makeCue("sale", "key", string(sale.Data), time.Minute), 409)
	r.advance(30 * second)
	r.expectCues()
	r.advance(12*hour - minute - second)
	r.expectPost(sale, 409)
	r.advance(3 * second)
	r.expectPost(sale, 0)
	if r.advance(13 * hour); r.GetStatistics() != (Statistics{}) || len(r.usedIDs) != 0 {
		t.Fatalf("statistics = %+v with %d tables, expected nothing", r.GetStatistics(), len(r.usedIDs))
	}
}

func TestIDOutlastsItsCueByHalfAnHour(t *testing.T) {
	r := newTestRegistry(t)
	sale := r.makeCue("sale", "", `1`, cue.MaxLifetime)
	r.expectPost(sale, 0)
	r.advance(12*hour + 30*minute - second)
	r.expectPost(sale, 409)
}

func TestKeyedCueReplacesTheEarlierOne(t *testing.T) {
	r := newTestRegistry(t)
	r.expectPost(r.makeCue("lot", "", `1`, time.Hour), 0)
	for index := range 5000 {
		r.now += millisecond
		r.expectPost(r.makeCue(fmt.Sprint("bid-", index), "bid", fmt.Sprint(index), time.Hour), 0)
	}
	r.expectPost(r.makeCue("sold", "", `1`, time.Hour), 0)
	for index := range 5000 {
		r.expectPost(r.makeCue(fmt.Sprint("bid-", index), "bid", fmt.Sprint(index), time.Hour), 0)
		r.expectPost(r.makeCue(fmt.Sprint("bid-", index), "bid", `-1`, time.Hour), 409)
	}
	r.expectCues("lot", "bid-4999", "sold")
	r.apply(Command{Show: testShow, DeleteCue: "bid"})
	r.expectPost(r.makeCue("bid-4999", "bid", `4999`, time.Hour), 0)
	r.expectCues("lot", "sold")
}

func TestRefusedCueChangesNothing(t *testing.T) {
	r := newTestRegistry(t)
	data := `"` + strings.Repeat("x", cue.MaxDataSize-2) + `"`
	r.expectPost(r.makeCue("small", "bid", `1`, time.Hour), 0)
	for index := range 10 {
		r.expectPost(r.makeCue(fmt.Sprint(index), "", data, time.Minute), 0)
	}
	large := r.makeCue("large", "bid", data, time.Hour)
	r.expectPost(large, 429)
	r.advance(minute + second)
	r.expectCues("small")
	r.expectPost(large, 0)
	r.expectCues("large")
}

func TestOneShowCannotDateItsCuesFarAhead(t *testing.T) {
	r := newTestRegistry(t)
	for index := range 1001 {
		r.expectPost(r.makeCue(fmt.Sprint(index), "bid", `1`, time.Minute), 0)
	}
	r.expectPost(r.makeCue("next", "bid", `1`, time.Minute), 429)
	r.advance(millisecond)
	r.expectPost(r.makeCue("next", "bid", `1`, time.Minute), 0)
}

func TestFullIDTablesRefuseCuesUntilTheOldestMayGo(t *testing.T) {
	r := newTestRegistry(t)
	slots := make([]byte, maxSlotCount*slotSize)
	for range maxTableCount + 1 {
		r.usedIDs = append(r.usedIDs, idTable{Slots: slots, StartTime: r.now, EndTime: r.now})
	}
	r.advance(minIDRetention - second)
	r.expectPost(r.makeCue("sale", "", `1`, time.Minute), 429)
	r.advance(second)
	if r.expectPost(r.makeCue("sale", "", `1`, time.Minute), 0); len(r.usedIDs) != maxTableCount {
		t.Fatalf("%d tables remain, expected %d", len(r.usedIDs), maxTableCount)
	}
}

func TestImportIsIdempotent(t *testing.T) {
	r := newTestRegistry(t)
	live := Event{Type: "show.live", Sequence: uint64(r.now + hour), Time: r.now / millisecond}
	imported := Command{Import: []ImportedShow{{Show: testShow, Latest: live, Undelivered: []Event{live}, Cues: []cue.Cue{
		r.makeCue("expired", "", `1`, time.Second), r.makeCue("sale", "", `1`, time.Hour), r.makeCue("sale", "", `2`, time.Hour),
	}}}}
	r.advance(minute)
	r.apply(imported)
	r.expectEvents("live", "host_reconnecting")
	r.advance(minute)
	r.apply(imported)
	r.expectEvents("ended host_absent")
	r.expectCues("sale")
	r.expectPost(imported.Import[0].Cues[0], 409)
	r.expectPost(imported.Import[0].Cues[2], 409)
}

func TestLateImportDoesNotOutrankALiveShow(t *testing.T) {
	r := newTestRegistry(t)
	r.publish(1, 1)
	ended := Event{Type: "show.ended", Reason: ReasonHostAbsent, Sequence: uint64(r.now + hour), Time: r.now / millisecond}
	r.apply(Command{Import: []ImportedShow{{Show: testShow, Latest: ended, Undelivered: []Event{ended}}}})
	r.expectEvents("live", "ended host_absent", "live")
}

func TestImportedShowEndsOnlyByAnEndThatFollowsIt(t *testing.T) {
	for endOffset, expected := range map[int64]string{-hour: "host_reconnecting", second: "ended"} {
		for order := range 2 {
			r := newTestRegistry(t)
			live := Event{Type: "show.live", Sequence: uint64(r.now), Time: r.now / millisecond}
			end := succession.End{Time: r.now + endOffset, Cutoff: (r.now + endOffset) / second}
			commands := []Command{{Import: []ImportedShow{{Show: testShow, Latest: live}}}, {Show: testShow, End: &end}}
			r.advance(minute)
			r.apply(commands[order])
			r.apply(commands[1-order])
			if events := r.takeEvents(); events[len(events)-1].Type != "show."+expected {
				t.Fatalf("end after %d µs, order %d: events = %+v, expected %s last", endOffset, order, events, expected)
			}
		}
	}
}
