package gateway

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestStandbyPrefersAnotherZoneThanTheFirstOrigins(t *testing.T) {
	g := newTestGateway(t)
	for index, zone := range []string{"a", "a", "a", "b"} {
		g.addRelay(fmt.Sprint("relay-", index), admitSession)
		g.relays[index].Zone = zone
	}
	e := &endpoint{&gateway{Options: Options{Placer: g, IsUnreachable: g.isUnreachable}}, signaling.WHIP}
	var names []string
	for _, relay := range e.pickRelays(&signaling.CreateSessionRequest{Standby: true}) {
		names = append(names, relay.Name)
	}
	if expected := []string{"relay-3", "relay-1", "relay-2", "relay-0"}; !slices.Equal(names, expected) {
		t.Errorf("order = %v, expected %v", names, expected)
	}
}

func TestDefaultEntriesTakeARelayFromEachZoneInTurn(t *testing.T) {
	members := make([]membership.Member, 60)
	for index := range members {
		zoneIndex := byte(index / 20)
		members[index] = membership.Member{
			Role: membership.RoleRelay, Zone: fmt.Sprint(zoneIndex),
			MediaAddresses: []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, zoneIndex}), uint16(1+index))},
		}
	}
	entries := (&gateway{Options: Options{GetMembers: func() []membership.Member { return members }}}).listLiveEntries()
	for index, entry := range entries {
		if zoneIndex := netip.MustParseAddrPort(entry).Addr().As4()[3]; int(zoneIndex) != index%3 {
			t.Errorf("entry %d is in zone %d, expected %d", index, zoneIndex, index%3)
		}
	}
	if len(entries) != maxDefaultEntryCount {
		t.Errorf("%d entries, expected %d", len(entries), maxDefaultEntryCount)
	}
}
