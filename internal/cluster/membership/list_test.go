package membership

import (
	"bytes"
	"log/slog"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var oldKey, newKey = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)

func makeOptions(name string, seeds ...string) Options {
	return Options{
		Self: Member{
			Name: name, Role: RoleRelay, Region: "test", Capacity: 10, Fingerprint: "sha-256 " + strings.Repeat("AB:", 32),
			MediaAddresses: []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:443")},
		},
		BindAddress: netip.MustParseAddrPort("127.0.0.1:0"), Seeds: seeds,
		GetKeys: func() [][]byte { return [][]byte{oldKey} }, Logger: slog.New(slog.DiscardHandler),
	}
}

func startList(t *testing.T, options Options) *List {
	t.Helper()
	list, err := Join(options)
	// The kernel picks a free TCP port, whose UDP counterpart may be taken.
	for attempt := 0; err != nil && attempt < 10; attempt++ {
		list, err = Join(options)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = list.shutDown() })
	return list
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func waitForMember(t *testing.T, observer, observed *List) {
	t.Helper()
	waitUntil(t, observed.GetSelf().Name+" at "+observer.GetSelf().Name, func() bool {
		return slices.ContainsFunc(observer.GetMembers(), func(member Member) bool { return reflect.DeepEqual(member, observed.GetSelf()) })
	})
}

func waitForMessage(t *testing.T, sender, receiver *List, text string) {
	t.Helper()
	var received atomic.Value
	receiver.HandleMessages(KindLargeShow, func(payload []byte) { received.Store(string(payload)) })
	sender.SendMessage(receiver.selfID, KindLargeShow, []byte(text))
	waitUntil(t, "message "+text, func() bool { return received.Load() == text })
}

func TestDescriptionsLoadsMessagesAndDeparturesSpread(t *testing.T) {
	t.Parallel()
	seed := startList(t, makeOptions("seed"))
	first, second := startList(t, makeOptions("first", seed.GetAddress())), startList(t, makeOptions("second", seed.GetAddress()))
	waitForMember(t, first, second)
	second.UpdateSelf(func(self *Member) { self.ViewerCount = 7 })
	waitForMember(t, first, second)
	second.UpdateSelf(func(self *Member) { self.Draining = true })
	waitForMember(t, first, second)
	waitForMessage(t, first, second, strings.Repeat("x", MaxPayloadSize))
	waitForMessage(t, first, first, "to self")
	if err := second.Leave(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the departure", func() bool { return len(first.GetMembers()) == 2 })
	if statistics := first.GetStatistics(); statistics.DepartureCount != 1 || statistics.SentByteCount < MaxPayloadSize {
		t.Errorf("statistics = %+v", statistics)
	}
}

func TestCrashedSeedIsDetectedAndFoundAgain(t *testing.T) {
	t.Parallel()
	options := makeOptions("seed")
	seed := startList(t, options)
	other := startList(t, makeOptions("other", seed.GetAddress()))
	waitForMember(t, other, seed)
	_ = seed.shutDown()
	waitUntil(t, "failure detection", func() bool { return len(other.GetMembers()) == 1 })
	options.BindAddress = netip.MustParseAddrPort(seed.GetAddress())
	waitForMember(t, other, startList(t, options))
}

func TestKeyRotationLosesNoMessageAndExcludesTheOldKey(t *testing.T) {
	t.Parallel()
	var keys [2]atomic.Pointer[[][]byte]
	var lists []*List
	var seeds []string
	for index, name := range []string{"first", "second"} {
		keys[index].Store(&[][]byte{oldKey})
		options := makeOptions(name, seeds...)
		options.GetKeys = func() [][]byte { return *keys[index].Load() }
		lists = append(lists, startList(t, options))
		seeds = []string{lists[0].GetAddress()}
	}
	waitForMember(t, lists[0], lists[1])
	waitForMember(t, lists[1], lists[0])
	for _, phase := range [][][]byte{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		for index, list := range lists {
			keys[index].Store(&phase)
			waitUntil(t, "the new keys", func() bool { return reflect.DeepEqual(list.keyring.GetKeys(), phase) })
			waitForMessage(t, lists[0], lists[1], "request")
			waitForMessage(t, lists[1], lists[0], "response")
		}
	}
	if _, err := startList(t, makeOptions("stale")).gossip.Join(seeds); err == nil {
		t.Error("a node with only the retired key joined")
	}
}

func TestOtherRegionCannotJoin(t *testing.T) {
	t.Parallel()
	options := makeOptions("foreign")
	options.Self.Region = "other"
	if _, err := startList(t, options).gossip.Join([]string{startList(t, makeOptions("seed")).GetAddress()}); err == nil {
		t.Error("a node of another region joined")
	}
}

func TestJoinRejectsInvalidOptions(t *testing.T) {
	withoutKey, oversized := makeOptions("a"), makeOptions("b")
	withoutKey.GetKeys = func() [][]byte { return nil }
	oversized.Self.NodeAddress = strings.Repeat("x", 512)
	for expected, options := range map[string]Options{"no gossip key": withoutKey, "at most 512": oversized} {
		if _, err := Join(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err = %v, expected %q", err, expected)
		}
	}
}

func TestRestartedNodeSupersedesItsOldLoad(t *testing.T) {
	previous, restarted, other := NewLoadTable(1), NewLoadTable(1), NewLoadTable(2)
	other.AddMember(1)
	for count := range 100 {
		previous.SetLoad(Load{ViewerCount: count})
	}
	other.MergePayload(previous.TakeRound()[0])
	restarted.SetLoad(Load{ViewerCount: 3})
	restarted.MergePayload(other.encodeAll())
	other.MergePayload(restarted.TakeRound()[0])
	other.MergePayload(previous.encodeAll())
	if count := other.ApplyCounts(NewSnapshot([]Member{{ID: 1}}, 1)).Members[0].ViewerCount; count != 3 {
		t.Errorf("count = %d, expected 3", count)
	}
}
