package admin

import (
	"context"
	"net/http"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const gossipIdentityPath = "/v1/admin/gossip-identity"

// GossipIdentity names a node's process, and the latest other one that has claimed its name or gossip address.
type GossipIdentity struct {
	Name       string `json:"name"`
	Instance   uint32 `json:"instance"`
	IsDraining bool   `json:"draining"`
	// ConflictAddress is a node RPC address. It is empty without a conflict.
	ConflictAddress  string `json:"conflict_address"`
	ConflictInstance uint32 `json:"conflict_instance"`
}

// RegisterGossipIdentity serves FetchGossipIdentity on the node RPC server.
func RegisterGossipIdentity(mux *http.ServeMux, members *membership.List, isDraining func() bool) {
	rpc.Handle(mux, gossipIdentityPath, func(context.Context, struct{}) (GossipIdentity, error) {
		self := members.GetSelf()
		identity := GossipIdentity{Name: self.Name, Instance: self.Instance, IsDraining: isDraining()}
		if conflict := members.GetConflict(); conflict != nil {
			identity.ConflictAddress, identity.ConflictInstance = conflict.NodeAddress, conflict.Instance
		}
		return identity, nil
	})
}

// FetchGossipIdentity asks the node with the given node RPC address.
func FetchGossipIdentity(ctx context.Context, client *rpc.Client, address string) (GossipIdentity, error) {
	return rpc.Call[struct{}, GossipIdentity](ctx, client, address, gossipIdentityPath, struct{}{})
}
