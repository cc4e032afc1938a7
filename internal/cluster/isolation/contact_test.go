package isolation

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// unjoinedMembership has found none of its seeds.
type unjoinedMembership struct{ Membership }

func (unjoinedMembership) GetSnapshot() *membership.Snapshot {
	return membership.NewSnapshot([]membership.Member{{Name: "self"}}, 1)
}
func (unjoinedMembership) ListDepartures() []membership.Departure { return nil }
func (unjoinedMembership) ListMissingSeeds() []string             { return []string{"seed:7946"} }

func TestNodeThatReachesTheStoresBeforeItsSeedsNamesThemAsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &ContactMonitor{Members: unjoinedMembership{}}
		monitor.period.Store(&contactPeriod{hasContact: true, startTime: time.Now(), checkTime: time.Now()})
		if names := monitor.ListMissingNodes(); !slices.Equal(names, []string{"seed:7946"}) {
			t.Errorf("ListMissingNodes = %v at the start, expected the seed", names)
		}
		time.Sleep(contactSettleTime)
		if names := monitor.ListMissingNodes(); names != nil {
			t.Errorf("ListMissingNodes = %v after contactSettleTime, expected none", names)
		}
	})
}

// soleSeedMembership is that of a node whose only seed is its own address.
type soleSeedMembership struct{ unjoinedMembership }

func (soleSeedMembership) ListMissingSeeds() []string { return nil }
func (soleSeedMembership) GetSelf() membership.Member { return membership.Member{Name: "self"} }

func TestSeedThatHasJustStartedExpectsOtherMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &ContactMonitor{Members: soleSeedMembership{}}
		go monitor.Run(t.Context())
		time.Sleep(contactInterval / 2)
		if names := monitor.ListMissingNodes(); len(names) == 0 {
			t.Error("ListMissingNodes is empty at the start, expected the unknown members")
		}
		time.Sleep(contactSettleTime + contactInterval)
		if names := monitor.ListMissingNodes(); names != nil {
			t.Errorf("ListMissingNodes = %v after contactSettleTime, expected none", names)
		}
	})
}
