package route

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

func TestGuestIndexFollowsRoutesAndExpires(t *testing.T) {
	table, now := NewTable(membership.Member{MediaAddresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}}), time.Now()
	checkGuests := func(parent string, expectedCount int, expectsHistory bool) {
		t.Helper()
		if guests, hasHadGuests := table.ListGuests(now, parent); len(guests) != expectedCount || hasHadGuests != expectsHistory {
			t.Errorf("guests of %s = %+v, hasHadGuests = %v, expected %d and %v", parent, guests, hasHadGuests, expectedCount, expectsHistory)
		}
	}
	table.Publish(now, Entry{Route: Route{Show: "ann", Generation: 1, Parent: "first"}})
	table.Publish(now, Entry{Route: Route{Show: "ann", Generation: 2, Parent: "second"}})
	table.removeExpired(now)
	checkGuests("first", 0, true)
	checkGuests("second", 1, true)

	now = now.Add(2 * Retention)
	table.recordHeartbeat(now, 0)
	table.removeExpired(now)
	checkGuests("first", 0, false)
	checkGuests("second", 1, true)

	table.Publish(now, Entry{Route: Route{Show: "ann", Generation: 2, Parent: "second", HasEnded: true}})
	checkGuests("second", 0, true)
	now = now.Add(2 * Retention)
	table.removeExpired(now)
	checkGuests("second", 0, false)
}
