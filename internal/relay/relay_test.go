package relay

import (
	"encoding/json"
	"math"
	"net/netip"
	"runtime"
	"strings"
	"testing"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/support/processors"
)

func TestShardCountIgnoresAReducedProcessorCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	count := chooseShardCount(membership.Member{Capacity: 2 * viewersPerShard})
	if expected := min(2, processors.InitialCount()); count != expected {
		t.Errorf("shard count = %d, expected %d", count, expected)
	}
}

func TestDescriptionOfADrainingIPv6RelayFitsInGossip(t *testing.T) {
	address := netip.MustParseAddrPort("[2001:db8:1234:5678:9abc:def0:1234:5678]:17840")
	self := membership.Member{
		Role: membership.RoleRelay, Region: "northamerica-northeast1", Instance: math.MaxUint32,
		MediaAddresses:  []netip.AddrPort{netip.MustParseAddrPort("198.51.100.200:17840"), address},
		InternalAddress: address, BackboneAddress: address, NodeAddress: address.String(),
		Capacity: 10_000, Draining: true, Isolated: true,
	}
	markStarted(&self, "sha-256 AB"+strings.Repeat(":AB", 31))
	if metadata, err := json.Marshal(self); err != nil || len(metadata) > memberlist.MetaMaxSize {
		t.Errorf("the description has %d bytes, expected at most %d: %v", len(metadata), memberlist.MetaMaxSize, err)
	}
}
