package replicated

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// newRegionWithRelays returns stopped nodes. The relays have disks, and know each other.
func newRegionWithRelays(t *testing.T, relayCount int) (stores, relays []*testNode) {
	keyring := authtest.New(t).Keyring
	nodes := newRegion(t, keyring)
	var addresses []string
	for index := range relayCount {
		relay := newRegion(t, keyring)[3]
		relay.options = nodes[3].options
		relay.options.Directory = t.TempDir()
		relay.options.ListMemberAddresses = func() []string { return slices.Concat(addresses[:index], addresses[index+1:]) }
		addresses = append(addresses, relay.address)
		relays = append(relays, relay)
	}
	return nodes[:3:3], relays
}

func stopNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.stop()
	}
}

func (n *testNode) revokeToken(t *testing.T) string {
	identity, entry := makeToken("stolen")
	requireNoError(t, n.WriteToRegion(t.Context(), entry))
	return identity
}

func (n *testNode) requireRevoked(t *testing.T, identity string) {
	t.Helper()
	n.waitUntilSynchronized(t)
	if !n.IsRevoked(identity) {
		t.Fatal("the node is synchronized without the confirmed entry")
	}
}

func TestColdStartMergesTheCopiesOfRelays(t *testing.T) {
	t.Parallel()
	stores, relays := newRegionWithRelays(t, 3)
	current, stale, empty := relays[0], relays[1], relays[2]
	startAndSynchronize(t, append(stores, current, stale)...)
	stale.stop()
	identity := current.revokeToken(t)
	stopNodes(append(stores, current)...)
	for _, relay := range relays {
		relay.start(t)
	}
	stale.requireRevoked(t, identity)
	empty.requireRevoked(t, identity)
}

func TestRelayWithoutACopyStartsFromTwoStores(t *testing.T) {
	t.Parallel()
	nodes := newRegion(t, authtest.New(t).Keyring)
	startAndSynchronize(t, nodes...)
	nodes[0].stop()
	identity := nodes[3].revokeToken(t)
	stopNodes(nodes...)
	for _, index := range []int{0, 1, 3} {
		nodes[index].start(t)
	}
	nodes[3].requireRevoked(t, identity)
}

func TestRelayWithoutACopyStartsFromAnotherRegion(t *testing.T) {
	t.Parallel()
	deployment := authtest.New(t)
	remote, relay := newRegion(t, deployment.GetKeyring("remote")), newRegion(t, deployment.Keyring)[3]
	startAndSynchronize(t, remote...)
	identity := remote[3].revokeToken(t)
	relay.options.PeerRegions = map[string][]string{"remote": {remote[3].address}}
	relay.start(t)
	relay.requireRevoked(t, identity)
}

func TestConfirmedEntryIsOnTheDisksOfMembers(t *testing.T) {
	stores, relays := newRegionWithRelays(t, 2)
	for _, n := range append(stores, relays...) {
		n.serveList(t) // The lists do not run, so only Revoke distributes the entry.
	}
	identity := relays[0].revokeToken(t)
	for index, relay := range relays {
		if !openList(t, relay.options).IsRevoked(identity) {
			t.Errorf("the log of relay %d lacks the confirmed entry", index)
		}
	}
}

func TestRelaysWithoutAQuorumCloseTheirGaps(t *testing.T) {
	t.Parallel()
	stores, relays := newRegionWithRelays(t, 4*repairSourceCount)
	current, running, starting, cutOff := relays[0], relays[1], relays[2], relays[3:]
	startAndSynchronize(t, append(stores, current, running)...)
	stopNodes(stores...)
	for _, relay := range cutOff {
		relay.serveList(t)
		relay.markSynchronized()
	}
	running.mux.Store(http.NewServeMux())
	identity, entry := makeToken("stolen")
	requireNoError(t, current.AddEntries([]testEntry{entry}))
	starting.start(t)
	starting.requireRevoked(t, identity)
	for _, relay := range cutOff {
		requireNoError(t, relay.AddEntries([]testEntry{entry}))
	}
	storetest.WaitUntil(
		t,
		"the entry at a relay that has lost its stores",
		func() bool { return running.IsRevoked(identity) },
	)
}

func TestRelayInALateNetworkReachesEverySource(t *testing.T) {
	t.Parallel()
	stores, relays := newRegionWithRelays(t, lateSourceCount+2)
	running, sources, meter := relays[0], relays[1:], new(netdelay.Meter)
	running.options.RPCClient.SetDelayMeter(meter)
	for range 100 { // A delay decays only from the time of its sample.
		meter.RecordRoundTrip(time.Now().Add(time.Hour), netdelay.LateDelay)
	}
	startAndSynchronize(t, append(stores, running)...)
	stopNodes(stores...)
	running.mux.Store(http.NewServeMux())
	for _, source := range sources {
		source.serveList(t)
		source.markSynchronized()
		_, entry := makeToken(source.address)
		requireNoError(t, source.AddEntries([]testEntry{entry}))
	}
	storetest.WaitUntil(t, "the entry of each source", func() bool { return running.GetEntryCount() == len(sources) })
}

func TestStoreRecoversADamagedLog(t *testing.T) {
	t.Parallel()
	nodes := newRegion(t, authtest.New(t).Keyring)
	startAndSynchronize(t, nodes...)
	identity, damaged := nodes[3].revokeToken(t), nodes[0]
	for _, content := range []string{"", logHeader[:7], logHeader + "\n{\"kind\":\"tok", "\x00\x00\x00\x00"} {
		damaged.stop()
		requireNoError(t, os.WriteFile(damaged.file.path, []byte(content), 0o600))
		for range 2 {
			if openList(t, damaged.options).sourceState().HasCompleteLog {
				t.Errorf("the log %q counts as complete before its recovery", content)
			}
		}
		startAndSynchronize(t, damaged)
		if list := openList(t, damaged.options); !list.IsRevoked(identity) || !list.sourceState().HasCompleteLog {
			t.Errorf("the log %q was not recovered", content)
		}
	}
}

func TestRelayEnforcesAnEntryThatItCannotSave(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	list := openList(t, options)
	requireNoError(t, os.Remove(list.file.path))
	identity, entry := makeToken("stolen")
	_, err := list.handleAdd(t.Context(), []testEntry{entry})
	if err != nil || !list.IsRevoked(identity) || list.IsSaved() {
		t.Fatalf("err = %v and saved = %t, expected an enforced and unsaved entry", err, list.IsSaved())
	}
	if !list.saveCopy(false) || !openList(t, options).IsRevoked(identity) {
		t.Error("the retry did not save the entry")
	}
}

// coldStartWait is long enough for a relay to accept the logs that it reaches.
const coldStartWait = coldStartDelay + time.Second
