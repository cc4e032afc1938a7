package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
)

func TestEndedHostBeyondAPartitionDoesNotStopTheNextShow(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		t.Run(fmt.Sprint("reconnects=", reconnects), func(t *testing.T) {
			runFleet(t, 3, []int{3, 3}, func(t *testing.T, f *fleet) {
				f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
				for _, relay := range f.regions[0] {
					relay.lacksShowEnd.Store(true)
				}
				f.endTime.Store(1)
				relay, nextHost := f.regions[1][0], makeHost(2)
				next := relay.startHostAs(testShow, nextHost)
				time.Sleep(3 * time.Second)
				ended := f.regions[0][0].startHostAs(testShow, makeHost(1))
				time.Sleep(10 * time.Second)
				if reconnects {
					next.Close()
				}
				f.isBlocked.Store(nil)
				time.Sleep(2 * origin.RemoteRefreshInterval)
				if reconnects {
					relay = f.regions[1][1]
					next = relay.startHostAs(testShow, makeReconnection(nextHost))
				}
				time.Sleep(time.Second)
				generation := relay.ListShows()[0].Generation
				time.Sleep(2 * origin.RemoteRefreshInterval)
				checkState(t, "next show's host", next, origin.StateActive)
				checkState(t, "ended host", ended, origin.StateReplaced)
				if later := relay.ListShows()[0].Generation; later != generation {
					t.Errorf("generation = %d, expected it to stay %d", later, generation)
				}
			})
		})
	}
}
