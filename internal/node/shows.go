package node

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
)

func (n *node) directoryClient() origin.DirectoryClient {
	return origin.DirectoryClient{Members: n.members, RPCClient: n.rpcClient}
}

func (n *node) fetchShowState(ctx context.Context, show string) (control.ShowState, error) {
	entry, err := n.directoryClient().FetchEntry(ctx, show)
	if err != nil {
		return control.ShowStateUnknown, err
	}
	return entry.Record.ShowState(time.Now(), n.revocations.IsShowEnded), nil
}
