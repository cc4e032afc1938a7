package egress

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

func TestRecordersAreInDifferentZones(t *testing.T) {
	members := []membership.Member{{Name: "relay", Role: membership.RoleRelay}, {Name: "draining", Role: membership.RoleEgress, Draining: true}}
	for index, zone := range []string{"a", "a", "a", "b"} {
		name := fmt.Sprint("egress-", index)
		members = append(members, membership.Member{Name: name, ID: ids.DeriveRelayID(name), Role: membership.RoleEgress, Zone: zone})
	}
	primaryCounts := map[string]int{}
	for index := range 1000 {
		show := fmt.Sprint("show-", index)
		servers := selectServers(members, show)
		if primaryCounts[servers[0].Name]++; len(servers) != 2 || servers[0].Zone == servers[1].Zone {
			t.Fatalf("%s has the servers %+v", show, servers)
		}
		if servers := selectServers(members[:5], show); len(servers) != 2 || servers[0] == servers[1] {
			t.Fatalf("in one zone, %s has the servers %+v", show, servers)
		}
	}
	for name, count := range primaryCounts {
		if count < 200 || count > 300 {
			t.Errorf("%s is the primary of %d shows, expected about 250", name, count)
		}
	}
}
