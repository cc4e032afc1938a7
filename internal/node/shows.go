package node

import (
	"context"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
)

func (n *node) directoryClient() origin.DirectoryClient {
	return origin.DirectoryClient{
		Members: n.members, RPCClient: n.rpcClient, PeerRegions: n.config.GetPeerRegions(), IsCutOff: n.contact.IsCutOff,
		StoreAddresses: n.config.Store.RPCAddresses,
	}
}

// fetchShowState is for players. They get no media from a silent region, and so take it for dead.
func (n *node) fetchShowState(ctx context.Context, show string) (control.ShowState, error) {
	state, _, err := n.directoryClient().FetchShowState(ctx, show, n.revocations.IsShowEnded)
	return state, err
}
