package cascade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/origin"
)

func TestIsolatedRelayEvictsViewersAndHosts(t *testing.T) {
	runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
		relay := f.regions[0][0]
		host := relay.startHost(testShow, false)
		standby := relay.startHost(testShow, true)
		feed := relay.Acquire(testShow)
		for _, isIsolated := range []bool{true, false} {
			relay.isMarkedIsolated.Store(isIsolated)
			time.Sleep(2 * tickInterval)
			relay.setMembers([]*node{relay})
			hasAlternates := len(relay.balancer.PickAlternates(testShow, 1, 2)) == 2
			if feed.IsCutOff() != isIsolated || relay.HasCapacityForShow(testShow) == isIsolated ||
				hasAlternates != isIsolated {
				t.Errorf("isolated = %t: cut off = %t, capacity = %t, former members are alternates = %t",
					isIsolated, feed.IsCutOff(), relay.HasCapacityForShow(testShow), hasAlternates)
			}
		}
		checkState(t, "host", host, origin.StateEvicted)
		checkState(t, "standby", standby, origin.StateEvicted)
	})
}

func TestRelayGetsAShowWithoutItsHighestRanks(t *testing.T) {
	runFleet(t, 20, []int{8}, func(t *testing.T, f *fleet) {
		ranked := rankNodes(f.regions[0])
		relay, originNode := ranked[6], ranked[7]
		originNode.startHost(testShow, false)
		f.isBlocked.Store(new(func(a, b *node) bool { return a == relay && slices.Contains(ranked[:3], b) }))
		viewers := startObservers(relay)
		time.Sleep(cutOffSilence + 2*tickInterval)
		viewers.checkPlayback("highest ranks unreachable", originNode, 2*time.Second)
		if viewers[relay].IsCutOff() || relay.IsShowCutOff(testShow) {
			t.Error("the show is cut off")
		}
	})
}

func TestLinksAreRenewedWithEachKeyChange(t *testing.T) {
	keys := auth.KeyDirectory(t.TempDir())
	loadKeyring := func() *auth.Keyring {
		_, generateErr := keys.GenerateKeys([]string{"test"})
		keyring, err := auth.LoadKeyring(keys.GetRegionPath("test"))
		if err := errors.Join(generateErr, err); err != nil {
			panic(err)
		}
		return keyring
	}
	runFleetWithKeyring(t, loadKeyring, 3, []int{2, 3}, func(t *testing.T, f *fleet) {
		f.keepShowLarge()
		originNode, child := f.regions[0][0], f.regions[0][1]
		originNode.startHost(testShow, false)
		viewers := startObservers(slices.Concat(f.regions...)...)
		time.Sleep(time.Second)
		viewers.checkPlayback("start", originNode, time.Second)
		// This link stands for a child that never loads the new keys.
		token := child.makeChildToken(time.Now(), viewers[child].state.upstream.Load(), candidate{Node: originNode.self})
		outdated, err := originNode.AdmitChild(testShow, token)
		for index, phase := range []auth.RotationPhase{auth.PhaseStage, auth.PhaseActivate, auth.PhaseRetire} {
			_, rotateErr := keys.RotateKeys(phase, auth.RotationScope{Root: true})
			_, reloadErr := f.keyring.Reload(keys.GetRegionPath("test"))
			if err := errors.Join(err, rotateErr, reloadErr); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			viewers.checkPlayback(string(phase), originNode, 2*frameInterval)
			f.checkTree(string(phase), treeShape{depth: 2, childCount: 1, copiesPerRegion: 2})
			if count := child.GetOpenedLinkCount(); count != uint64(index+2) {
				t.Errorf("%s: %d links opened, expected %d", phase, count, index+2)
			}
			if outdated.IsAuthorized() == (phase == auth.PhaseRetire) {
				t.Errorf("%s: outdated link authorized = %t", phase, outdated.IsAuthorized())
			}
		}
	})
}
