package admin

import (
	"context"
	"net/http"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/shows/audience"
)

type nodeList struct {
	Nodes []NodeStatus `json:"nodes"`
	partialResult
}

func (r *Region) listNodes(request *http.Request) (any, error) {
	return r.fetchNodes(request.Context(), r.Audience.GetRoster(request.Context())), nil
}

func (r *Region) fetchNodes(ctx context.Context, roster audience.Roster) nodeList {
	list, members := nodeList{Nodes: []NodeStatus{}}, roster.Members
	for _, address := range r.StoreAddresses {
		members = append(members, membership.Member{Name: r.findStoreName(address), NodeAddress: address})
	}
	list.partialResult = callMembers(ctx, r.RPCClient, members, statusPath, struct{}{}, func(_ string, status NodeStatus) {
		list.Nodes = append(list.Nodes, status)
	})
	list.Unreachable = append(list.Unreachable, roster.Missing...)
	return list
}

func (r *Region) drainNode(request *http.Request) (any, error) {
	member, err := r.findMember(request.Context(), request.PathValue("name"), false)
	if err == nil {
		_, err = rpc.Call[struct{}, struct{}](request.Context(), r.RPCClient, member.NodeAddress, drainPath, struct{}{})
	}
	return nil, err
}
