package origin

import (
	"context"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// ListCueHolders returns the directory relays of show that run version 0.2.0, and so keep its cues only in memory.
func (c DirectoryClient) ListCueHolders(show string) []*membership.Member {
	if !slices.ContainsFunc(c.Members.GetSnapshot().Members, func(member membership.Member) bool { return !member.ReadsBundles }) {
		return nil // Each watch calls this, and should cost no ranking.
	}
	return slices.DeleteFunc(listReplicas(c.Members, show), func(relay *membership.Member) bool { return relay.ReadsBundles })
}

// FetchUnstoredCues returns the cues of show that one of ListCueHolders has.
func (c DirectoryClient) FetchUnstoredCues(ctx context.Context, holder *membership.Member, show string) (CueList, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	list, err := rpc.Call[CueList, CueList](ctx, c.RPCClient, holder.NodeAddress, ExchangePath, CueList{Show: show, IsStored: true})
	return CueList{Show: show, Cues: list.Cues}, err
}
