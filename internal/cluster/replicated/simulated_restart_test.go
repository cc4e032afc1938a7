package replicated_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
)

const largeEntryCount = 3000

func makeRevocations(count int, revocationTime time.Time) []revocation.Entry {
	entries := make([]revocation.Entry, count)
	for index := range entries {
		hash := auth.HashClaim(fmt.Sprint(revocationTime, index))
		entries[index] = revocation.NewEntry(revocation.KindToken, hash, revocationTime, time.Hour)
	}
	return entries
}

func addRevocations(entries []revocation.Entry, nodes ...*node) {
	for _, n := range nodes {
		requireNoError(n.t, n.process.Load().revocations.AddEntries(entries))
	}
}

func (d *deployment) setByteDuration(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.byteDuration = duration
}

// requireWholeLogs waits for the nodes to be ready, and checks that none is ready with fewer than expectedCount entries.
func requireWholeLogs(t *testing.T, timeout time.Duration, expectedCount int, nodes ...*node) {
	t.Helper()
	for deadline := time.Now().Add(timeout); len(nodes) > 0; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%v are not ready after %v", listAddresses(nodes), timeout)
		}
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool {
			list := n.process.Load().revocations
			isReady := list.IsCurrent() || n.isStore && list.IsSynchronized()
			if count := list.GetEntryCount(); isReady && count < expectedCount {
				t.Fatalf("%s is ready with %d entries, expected %d", n.address, count, expectedCount)
			}
			return isReady && list.IsSynchronized()
		})
	}
}

func TestRestartAfterAnotherRegionsCompactionCopiesNoBacklog(t *testing.T) {
	runFaultCases(t, map[string]func(*region) []*node{
		"region":                 (*region).listNodes,
		"members without stores": func(r *region) []*node { return r.members },
	}, func(t *testing.T, d *deployment, listRestarted func(*region) []*node) {
		addRevocations(makeRevocations(500, time.Now().Add(-48*time.Hour)), d.listNodes()...)
		addRevocations(makeRevocations(largeEntryCount, time.Now()), d.listNodes()...)
		time.Sleep(3 * time.Second)
		stopNodes(d.regions[1].listNodes()...)
		for _, n := range d.regions[0].listNodes() {
			requireNoError(t, n.process.Load().revocations.RemoveExpired(time.Now()))
		}
		addRevocations(makeRevocations(1, time.Now()), d.regions[0].listNodes()...)
		d.setByteDuration(30 * time.Microsecond) // The whole log takes over 10 s.
		restarted := listRestarted(d.regions[1])
		startNodes(restarted...)
		requireWholeLogs(t, 3*time.Second, 500+largeEntryCount+1, restarted...)
		time.Sleep(20 * time.Second)
		if count := d.regions[0].members[0].process.Load().revocations.GetEntryCount(); count > largeEntryCount+1 {
			t.Errorf("the compacted region has %d entries, expected %d", count, largeEntryCount+1)
		}
	})
}

func TestFastClockWithholdsNoBacklog(t *testing.T) {
	runFaultCases(t, map[string]int{"source": 2, "target": 3}, func(t *testing.T, d *deployment, fastIndex int) {
		members := d.regions[0].members
		stopNodes(d.listNodes()...)
		members[fastIndex].wallClockOffset = 60 * 24 * time.Hour
		startNodes(members[2])
		addRevocations(makeRevocations(largeEntryCount, time.Now()), members[2])
		startNodes(members[3])
		requireWholeLogs(t, 3*time.Second, largeEntryCount, members[3])
	})
}

func TestErasedStoresAreRefilledBeforeTheyAreReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDeployment(t, 1, "eu").regions[0]
		addRevocations(makeRevocations(largeEntryCount, time.Now()), r.members[3])
		erased := omitNodes(r.listNodes(), r.members[3])
		eraseNodes(erased...)
		time.Sleep(5 * time.Second)
		startNodes(erased...)
		requireWholeLogs(t, 10*time.Second, largeEntryCount, erased...)
	})
}

func TestMemberRefillsStoresWhoseLogsCountAsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDeployment(t, 1, "eu").regions[0]
		stopNodes(omitNodes(r.listNodes(), r.members[3])...)
		addRevocations(makeRevocations(largeEntryCount, time.Now()), r.members[3])
		startNodes(r.stores...)
		time.Sleep(3 * time.Second)
		requireWholeLogs(t, time.Second, largeEntryCount, r.stores...)
	})
}

func TestNewRegionFinishesAnInterruptedFirstCopy(t *testing.T) {
	runFaultCases(t, map[string]func(d *deployment, source, target *region){
		"the peers restart in turn": func(_ *deployment, source, _ *region) {
			for _, peer := range source.members[:peerCount] {
				stopNodes(peer)
				time.Sleep(3 * time.Second)
				startNodes(peer)
			}
		},
		"the link fails": func(d *deployment, source, target *region) {
			d.partitionNodes(source.listNodes(), target.listNodes(), 12*time.Second)
		},
	}, func(t *testing.T, d *deployment, injectFault func(*deployment, *region, *region)) {
		source, target := d.regions[0], d.regions[1]
		eraseNodes(target.listNodes()...)
		addRevocations(makeRevocations(largeEntryCount, time.Now()), source.listNodes()...)
		d.setByteDuration(100 * time.Microsecond)
		startNodes(target.listNodes()...)
		time.Sleep(3 * time.Second) // The first pages have arrived.
		injectFault(d, source, target)
		requireWholeLogs(t, 2*time.Minute, largeEntryCount, target.listNodes()...)
	})
}

func TestLostLeaseReturnsOnlyWithTheWholeBacklog(t *testing.T) {
	runFaultCases(t, map[string]int{"with a quorum": 0, "without stores": storeCount},
		func(t *testing.T, d *deployment, stoppedCount int) {
			source, paused := d.regions[0], d.regions[1].members[3]
			stopNodes(omitNodes(d.regions[1].listNodes(), paused)...)
			stopNodes(source.stores[:stoppedCount]...)
			stopNodes(paused)
			startNodes(paused)
			time.Sleep(3 * time.Second)
			paused.pause(10 * time.Second)
			// New processes make the paused member start from new cursors.
			stopNodes(source.members...)
			startNodes(source.members...)
			addRevocations(makeRevocations(largeEntryCount, time.Now()), source.members...)
			d.setByteDuration(10 * time.Microsecond)
			time.Sleep(10 * time.Second)
			requireWholeLogs(t, time.Minute, largeEntryCount, paused)
		})
}

func TestMemberWithoutAQuorumAdmitsSoonAfterAnIsolation(t *testing.T) {
	runFaultCases(t, map[string]func(*deployment, []*node){
		"stopped stores": func(_ *deployment, stores []*node) { stopNodes(stores...) },
		"silent stores":  func(d *deployment, stores []*node) { d.partitionNodes(stores, d.listNodes(), time.Hour) },
	}, func(t *testing.T, d *deployment, injectFault func(*deployment, []*node)) {
		stopNodes(d.regions[1].listNodes()...) // Its quorum would renew the lease.
		stores, member := d.regions[0].stores[:2], d.regions[0].members[3]
		d.partitionNodes([]*node{member}, omitNodes(d.listNodes(), member), 5*time.Second)
		injectFault(d, stores)
		member.isIsolated.Store(true)
		time.Sleep(5 * time.Second)
		member.isIsolated.Store(false)
		requireWholeLogs(t, 1200*time.Millisecond, 0, member)
	})
}

func TestDeathOfAllOtherNodesInterruptsNoAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDeployment(t, 1, "eu").regions[0]
		stopNodes(omitNodes(r.listNodes(), r.members[3])...)
		for range 2000 {
			requireWholeLogs(t, 0, 0, r.members[3])
		}
	})
}

func TestRefillOfAnErasedStoreInterruptsNoAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDeployment(t, 1, "eu").regions[0]
		store, member := r.stores[0], r.members[3]
		stopNodes(omitNodes(r.listNodes(), member)...)
		eraseNodes(store)
		startNodes(store)
		// While a store is silent, the member's rounds last long enough to overlap the pages.
		r.stores[2].partitionNodes(r.stores[2:], []*node{member}, time.Hour)
		time.Sleep(3 * time.Second)
		entries := makeRevocations(7000, time.Now())
		addRevocations(entries, member)
		// Each batch exceeds a page, whose size then doubles.
		for size := 110; size < len(entries); size *= 2 {
			addRevocations(entries[:size], store)
			entries = entries[size:]
			for range 140 {
				requireWholeLogs(t, 0, 0, member)
			}
		}
	})
}

func TestStartRemovesTheFilesOfInterruptedRewrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDeployment(t, 1, "eu").regions[0]
		identity := r.members[0].confirmRevocation()
		time.Sleep(time.Second)
		stopNodes(r.listNodes()...)
		for _, n := range []*node{r.stores[0], r.members[0]} {
			path := filepath.Join(n.directory, "revocations", ".revocations.log.3574307324")
			requireNoError(t, os.WriteFile(path, []byte("partial"), 0o600))
			startNodes(n)
			if _, err := os.Stat(path); !os.IsNotExist(err) {
				t.Errorf("%s keeps the temporary file: err = %v", n.address, err)
			}
			n.requireRevoked(identity, true)
		}
	})
}

func TestNewRegionCopiesExpiredRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, revocationTime := startDeployment(t, 1, "eu", "us"), time.Now().Add(-2*revocation.DefaultLifetime)
		token := auth.Identity{SubjectHash: auth.HashClaim("user"), IssuedAt: revocationTime.Unix()}
		entry := revocation.NewEntry(revocation.KindSubject, token.SubjectHash, revocationTime, revocation.DefaultLifetime)
		eraseNodes(d.regions[1].listNodes()...)
		addRevocations([]revocation.Entry{entry}, d.regions[0].listNodes()...)
		time.Sleep(70 * time.Second) // Each node compacts its log a minute after its start.
		startNodes(d.regions[1].listNodes()...)
		requireWholeLogs(t, 10*time.Second, 1, d.regions[1].listNodes()...)
		for _, n := range d.listNodes() {
			n.requireRevoked(token, true)
			n.requireRevoked(auth.Identity{SubjectHash: token.SubjectHash}, false)
		}
	})
}

func TestLoneMemberFinishesCopyingTheStoresBeforeItUsesItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu")
		r := d.regions[0]
		stopNodes(r.members...)
		addRevocations(makeRevocations(largeEntryCount, time.Now()), r.stores...)
		r.members[3].region = new(*r) // byteDuration applies only between regions.
		d.setByteDuration(10 * time.Microsecond)
		startNodes(r.members[3])
		requireWholeLogs(t, 30*time.Second, largeEntryCount, r.members[3])
	})
}
