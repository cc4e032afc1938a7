package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

type nodeList struct {
	Nodes []NodeStatus `json:"nodes"`
	partialResult
}

func (r *Region) listNodes(request *http.Request) (any, error) {
	return r.fetchNodes(request.Context()), nil
}

func (r *Region) listMembersAndStores() []membership.Member {
	members := slices.Clone(r.GetMembers())
	for _, address := range r.StoreAddresses {
		members = append(members, membership.Member{Name: r.findStoreName(address), NodeAddress: address})
	}
	return members
}

func (r *Region) fetchNodes(ctx context.Context) nodeList {
	list := nodeList{Nodes: []NodeStatus{}}
	list.partialResult = callRegion(ctx, r, r.listMembersAndStores, statusPath, struct{}{}, func(_ string, status NodeStatus) {
		list.Nodes = append(list.Nodes, status)
	})
	return list
}

func (r *Region) drainNode(request *http.Request) (any, error) {
	member, err := r.findMember(r.GetMembers(), "relay or gateway", request.PathValue("name"))
	if err == nil {
		_, err = rpc.Call[struct{}, struct{}](request.Context(), r.RPCClient, member.NodeAddress, drainPath, struct{}{})
	}
	return nil, err
}
