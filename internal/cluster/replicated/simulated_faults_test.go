package replicated_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// runFaultCases runs each case in its own deployment of two regions.
func runFaultCases[Case any](t *testing.T, cases map[string]Case, run func(*testing.T, *deployment, Case)) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { run(t, startDeployment(t, 1, "eu", "us"), test) })
		})
	}
}

func (n *node) confirmRevocation() auth.Identity {
	identity, _, err := n.process.Load().revokeSubject("user")
	requireNoError(n.t, err)
	return identity
}

// checkRefusal returns an error if the member admits identity at any time within duration at which it is not paused.
func (n *node) checkRefusal(identity auth.Identity, duration time.Duration) error {
	p := n.process.Load()
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(5 * time.Millisecond) {
		p.waitWhilePaused(n)
		if p.revocations.IsCurrent() && !p.revocations.IsRevoked(identity) {
			return fmt.Errorf("%s admits the revoked token after %v", n.address, time.Since(startTime))
		}
	}
	return nil
}

// requireRefusal requires that checkRefusal passes, and that the member then admits others.
func (n *node) requireRefusal(identity auth.Identity, duration time.Duration) {
	n.t.Helper()
	requireNoError(n.t, n.checkRefusal(identity, duration))
	if !n.process.Load().revocations.IsCurrent() {
		n.t.Fatalf("%s admits nobody after %v", n.address, duration)
	}
}

func TestDelayedResponsesDoNotBackdateEntries(t *testing.T) {
	runFaultCases(t, map[string]time.Duration{"right clock": 0, "slow clock": -time.Hour, "1 s slow": -time.Second},
		func(_ *testing.T, d *deployment, clockOffset time.Duration) {
			members := d.regions[0].members
			stopNodes(members[3])
			members[3].wallClockOffset = clockOffset
			startNodes(members[3])
			time.Sleep(6500 * time.Millisecond)
			members[3].pause(4 * time.Second)
			go func() { _, _, _ = members[0].process.Load().revokeSubject("ends the long polls") }()
			time.Sleep(4*time.Second + time.Microsecond)
			members[3].confirmRevocation()
		})
}

func TestMemberThatMissedAnEntryCatchesUpBeforeItAdmits(t *testing.T) {
	// Each fault lets no message of the revocation arrive before the member's next request.
	runFaultCases(t, map[string]func(*node){
		"pause": func(n *node) {
			n.pause(20 * time.Second)
			n.partitionNodes([]*node{n}, omitNodes(n.listNodes(), n), 21*time.Second)
		},
		"pause within a longer partition": func(n *node) {
			n.pause(20 * time.Second)
			n.partitionNodes([]*node{n}, omitNodes(n.listNodes(), n), 24*time.Second)
		},
		"short partition": func(n *node) { n.partitionNodes([]*node{n}, omitNodes(n.listNodes(), n), 6*time.Second) },
		"only one member is reachable": func(n *node) {
			n.partitionNodes([]*node{n}, omitNodes(n.listNodes(), n, n.region.members[2]), time.Hour)
		},
		"connections are stalled after an isolation": func(n *node) {
			n.partitionNodes([]*node{n}, omitNodes(n.listNodes(), n), 20*time.Second)
			n.isIsolated.Store(true)
			time.AfterFunc(15*time.Second, func() { n.isIsolated.Store(false) })
		},
	}, func(_ *testing.T, d *deployment, injectFault func(*node)) {
		members := d.regions[0].members
		injectFault(members[3])
		members[3].requireRefusal(members[0].confirmRevocation(), 30*time.Second)
	})
}

func TestOtherRegionRefusesARevokedTokenAtOnce(t *testing.T) {
	runFaultCases(t, map[string]func(*deployment, *region){
		"no fault":            func(*deployment, *region) {},
		"its stores are down": func(_ *deployment, r *region) { stopNodes(r.stores...) },
		"one peer is down":    func(_ *deployment, r *region) { stopNodes(r.members[0]) },
		"one peer is silent":  func(d *deployment, r *region) { d.partitionNodes(r.members[:1], d.listNodes(), time.Hour) },
	}, func(_ *testing.T, d *deployment, injectFault func(*deployment, *region)) {
		injectFault(d, d.regions[1])
		d.regions[1].members[3].requireRefusal(d.regions[0].members[0].confirmRevocation(), 2*time.Second)
	})
}

func TestSilentRegionDelaysARevocationByOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu", "us")
		d.partitionNodes(d.regions[0].listNodes(), d.regions[1].listNodes(), time.Hour)
		startTime := time.Now()
		d.regions[0].members[3].confirmRevocation()
		if duration := time.Since(startTime); duration > 1100*time.Millisecond {
			t.Errorf("the revocation took %v, expected about 1s", duration)
		}
	})
}

func TestLossOfTheStoresInterruptsNoAdmission(t *testing.T) {
	runFaultCases(t, map[string]func(*deployment, *region){
		"stopped": func(_ *deployment, r *region) { stopNodes(r.stores...) },
		"silent":  func(d *deployment, r *region) { d.partitionNodes(r.stores, d.listNodes(), time.Hour) },
		"silent, like all but one member": func(d *deployment, r *region) {
			d.partitionNodes(r.members[2:], omitNodes(d.listNodes(), r.members[2:]...), time.Hour)
		},
	}, func(t *testing.T, d *deployment, injectFault func(*deployment, *region)) {
		injectFault(d, d.regions[0])
		for startTime := time.Now(); time.Since(startTime) < 20*time.Second; time.Sleep(5 * time.Millisecond) {
			if !d.regions[0].members[3].process.Load().revocations.IsCurrent() {
				t.Fatalf("the member admits nobody after %v", time.Since(startTime))
			}
		}
	})
}

func TestEntryReachesEveryRegionThatAPathConnects(t *testing.T) {
	runFaultCases(t, map[string]func(d *deployment, source, target *region){
		"the source's peers are down": func(_ *deployment, source, _ *region) {
			stopNodes(source.members[:peerCount]...)
		},
		"the target's peers are down": func(_ *deployment, _, target *region) {
			stopNodes(target.members[:peerCount]...)
		},
		"the source's peers and the target's stores are down": func(_ *deployment, source, target *region) {
			stopNodes(source.members[:peerCount]...)
			stopNodes(target.stores...)
		},
		"no store reaches another region": func(d *deployment, source, target *region) {
			d.partitionNodes(source.stores, target.listNodes(), time.Hour)
			d.partitionNodes(target.stores, source.listNodes(), time.Hour)
		},
	}, func(_ *testing.T, d *deployment, injectFault func(*deployment, *region, *region)) {
		injectFault(d, d.regions[0], d.regions[1])
		d.requireReplicationBetweenRegions()
	})
}

// requireReplicationBetweenRegions checks that a revocation and an end of the first region reach the second in 10 s.
func (d *deployment) requireReplicationBetweenRegions() {
	var h history
	d.regions[0].members[3].process.Load().writeEntries(&h, "name")
	time.Sleep(10 * time.Second)
	confirmations := h.listConfirmations()
	if len(confirmations) != 2 {
		d.t.Fatalf("%d entries were confirmed, expected 2", len(confirmations))
	}
	for _, expected := range confirmations {
		requireNoError(d.t, d.regions[1].members[3].process.Load().findViolation(expected))
	}
}

func TestEntryCrossesWhileAllPeersOfBothRegionsAreDown(t *testing.T) {
	runFaultCases(t, map[string]func(d *deployment, peers []*node){
		"stopped": func(_ *deployment, peers []*node) { stopNodes(peers...) },
		"silent": func(d *deployment, peers []*node) {
			d.partitionNodes(peers, d.listNodes(), time.Hour)
			time.Sleep(10 * time.Second) // The polls time out.
		},
		"all other nodes restart": func(d *deployment, peers []*node) {
			stopNodes(d.listNodes()...)
			startNodes(omitNodes(d.listNodes(), peers...)...)
		},
		"the target's stores are down too": func(d *deployment, peers []*node) {
			stopNodes(slices.Concat(peers, d.regions[1].stores)...)
		},
		"the fallback peers stop too": func(d *deployment, peers []*node) {
			source, target := d.regions[0].members, d.regions[1].members
			stopNodes(append(peers, source[3], target[3])...)
			time.Sleep(10 * time.Second)
			startNodes(source[3], target[3])
			stopNodes(source[2], target[2])
		},
	}, func(_ *testing.T, d *deployment, injectFault func(*deployment, []*node)) {
		injectFault(d, slices.Concat(d.regions[0].members[:peerCount], d.regions[1].members[:peerCount]))
		d.requireReplicationBetweenRegions()
	})
}

func TestNewRegionHasTheOtherRegionsEntriesBeforeItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t, 1, "eu", "us")
		established, added := d.regions[0], d.regions[1]
		startNodes(established.listNodes()...)
		time.Sleep(6 * time.Second)
		identity := established.members[3].confirmRevocation()
		startNodes(added.listNodes()...)
		for range 1000 {
			for _, n := range added.listNodes() {
				if list := n.process.Load().revocations; list.IsSynchronized() && list.GetEntryCount() == 0 {
					t.Fatalf("%s is synchronized without the revocation", n.address)
				}
			}
			time.Sleep(time.Millisecond)
		}
		added.members[3].requireRefusal(identity, time.Second)
	})
}

func TestLargeLogCrossesASlowLinkWithItsLatestEntriesFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t, 1, "eu", "us")
		d.byteDuration = 100 * time.Microsecond // 80 kbit/s.
		source, target := d.regions[0], d.regions[1]
		startNodes(source.listNodes()...)
		entries := make([]revocation.Entry, 2000)
		for index := range entries {
			entries[index] = revocation.NewEntry(revocation.KindToken, auth.HashClaim(fmt.Sprint(index)), time.Now(), time.Hour)
		}
		requireNoError(t, source.stores[0].process.Load().revocations.AddEntries(entries))
		time.Sleep(time.Second)
		startNodes(target.listNodes()...)
		time.Sleep(time.Second)
		identity := source.members[3].confirmRevocation()
		time.Sleep(8 * time.Second)
		list := target.members[3].process.Load().revocations
		if !list.IsRevoked(identity) {
			t.Error("the latest revocation waits for the earlier ones")
		}
		time.Sleep(30 * time.Second)
		if list.GetEntryCount() != len(entries)+1 {
			t.Errorf("the other region has %d entries, expected %d", list.GetEntryCount(), len(entries)+1)
		}
	})
}

func TestErasedStoresRecoverEntriesFromAMemberThatIsNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startDeployment(t, 1, "eu").regions[0]
		identity := r.members[3].confirmRevocation()
		eraseNodes(omitNodes(r.listNodes(), r.members[3])...)
		startNodes(r.stores...)
		time.Sleep(3 * time.Second)
		for _, n := range r.stores {
			if !n.process.Load().revocations.IsRevoked(identity) {
				t.Errorf("%s lacks the revocation that a running member has", n.address)
			}
		}
	})
}

// Its nodes cannot tell this from an outage of the stores, in which joins must work.
func TestSideWithoutACurrentCopyRefusesARevokedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu")
		members := d.regions[0].members
		d.partitionNodes(members[2:], omitNodes(d.listNodes(), members[2:]...), time.Hour)
		identity := members[0].confirmRevocation()
		var err error
		if list := members[3].process.Load().revocations; list.IsCurrent() && !list.IsRevoked(identity) {
			err = errors.New("the member admits the revoked token")
		}
		testtool.ExpectFailure(t, "a relay that reaches no current copy misses revocations", err)
	})
}
