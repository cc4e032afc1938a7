// Package membership tells the nodes of one region about each other. hashicorp/memberlist detects
// failures and spreads each node's description, and a separate table spreads viewer counts and
// availability. All traffic is encrypted under the region's gossip keys.
package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/ids"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleRelay   Role = "relay"
	RoleGateway Role = "gateway"
	RoleStore   Role = "store"
	RoleEgress  Role = "egress"
)

// Member describes a node. Its JSON form is the gossip metadata, which is limited to 512 bytes.
type Member struct {
	Name string `json:"-"`
	// ID is ids.DeriveRelayID(Name). Join sets it.
	ID     ids.RelayID `json:"-"`
	Role   Role        `json:"role"`
	Region string      `json:"region"`
	// Zone is empty if the node has no node.zone.
	Zone string `json:"zone,omitempty"`
	// GossipAddress is the advertised gossip address, and Instance a random number of the process. Join sets both.
	GossipAddress netip.AddrPort `json:"-"`
	Instance      uint32         `json:"run,omitempty"`
	// MediaAddresses are for viewers.
	MediaAddresses []netip.AddrPort `json:"media,omitempty"`
	// InternalAddress is for child relays in the region. If unset, they use the first media address.
	InternalAddress netip.AddrPort `json:"lan,omitzero"`
	// BackboneAddress is for child relays in other regions. If unset, they use the first media address.
	BackboneAddress netip.AddrPort `json:"backbone,omitzero"`
	// NodeAddress is the host:port of the node RPC server.
	NodeAddress string `json:"rpc,omitempty"`
	// Capacity is the viewer limit.
	Capacity   int `json:"capacity,omitempty"`
	Load       `json:"-"`
	OriginOnly bool `json:"origin_only,omitempty"`
	Draining   bool `json:"draining,omitempty"`
	// Isolated marks a relay that has found itself cut off from its region.
	Isolated bool `json:"isolated,omitempty"`
	// IsSlow marks a relay whose Lag is far above that of its region. A LoadTable derives it for each Snapshot, without a
	// new TopologyVersion. The other relays may lack capacity, so a slow relay is tried late, and never excluded.
	IsSlow bool `json:"-"`
	// Fingerprint is a prefix of the SDP fingerprint of the relay's WebRTC certificate. It differs between processes.
	Fingerprint string `json:"fingerprint,omitempty"`
}

// Load is the part of a Member that changes often. A LoadTable spreads it.
type Load struct {
	ViewerCount, PublisherCount int
	// PublisherCapacity is the number of publishers from which a relay refuses new ones.
	PublisherCapacity int
	Availability      availability.Value
	// Lag is the result of the relay's availability.LagMeter.
	Lag time.Duration
}

// IsActiveRelay reports whether the member is a relay that takes new sessions.
func (m *Member) IsActiveRelay() bool {
	return m.Role == RoleRelay && !m.Draining && !m.Isolated && len(m.MediaAddresses) > 0
}

// IsServingRelay reports whether the member takes viewers, and forwards shows of other origins.
func (m *Member) IsServingRelay() bool { return m.IsActiveRelay() && !m.OriginOnly }

// PickInternalAddress returns a relay's address for child relays in its region.
func (m *Member) PickInternalAddress() netip.AddrPort {
	return cmp.Or(m.InternalAddress, m.MediaAddresses[0])
}

// PickBackboneAddress returns a relay's address for child relays in other regions.
func (m *Member) PickBackboneAddress() netip.AddrPort {
	return cmp.Or(m.BackboneAddress, m.MediaAddresses[0])
}

func encodeMetadata(member *Member) ([]byte, error) {
	metadata, err := json.Marshal(member)
	if err == nil && len(metadata) > memberlist.MetaMaxSize {
		err = fmt.Errorf("description of node %q has %d bytes, expected at most %d", member.Name, len(metadata), memberlist.MetaMaxSize)
	}
	return metadata, err
}

// Snapshot is an immutable view of a region's live members.
type Snapshot struct {
	// Members is sorted by ID, and includes the local node.
	Members []Member
	// TopologyVersion changes with everything except the loads.
	TopologyVersion uint64
}

// NewSnapshot sorts members and takes ownership of them.
func NewSnapshot(members []Member, topologyVersion uint64) *Snapshot {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	return &Snapshot{Members: members, TopologyVersion: topologyVersion}
}

// FindMember returns the member with id, or nil.
func (s *Snapshot) FindMember(id ids.RelayID) *Member {
	index, found := sort.Find(len(s.Members), func(index int) int { return cmp.Compare(id, s.Members[index].ID) })
	if !found {
		return nil
	}
	return &s.Members[index]
}
