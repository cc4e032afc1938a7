package membership

import (
	"net/netip"
	"testing"
	"time"
)

func TestBacklogLastsUntilEveryDatagramIsTaken(t *testing.T) {
	transport, err := listenForGossip(netip.MustParseAddrPort("127.0.0.1:0"), &counters{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = transport.Shutdown() })
	list := &List{transport: transport}
	waitForBacklog := func(expected bool) {
		for deadline := time.Now().Add(10 * time.Second); list.HasInputBacklog() != expected; {
			if time.Now().After(deadline) {
				t.Fatalf("HasInputBacklog = %v, expected %v", !expected, expected)
			}
			time.Sleep(time.Millisecond)
		}
	}
	for _, payload := range []string{"first", "", "second"} {
		if _, err := transport.WriteTo([]byte(payload), transport.boundAddress().String()); err != nil {
			t.Fatal(err)
		}
	}
	waitForBacklog(true)
	first, second := <-transport.PacketCh(), <-transport.PacketCh()
	if string(first.Buf) != "first" || string(second.Buf) != "second" {
		t.Errorf("packets = %q and %q, expected the two that are not empty", first.Buf, second.Buf)
	}
	waitForBacklog(false)
}
