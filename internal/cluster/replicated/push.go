package replicated

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// Polls carry entries out of a region only while other regions reach its peers. So each connection to a peer also
// carries entries towards it, and a peer passes them on to its stores and to the other regions' peers.

// pushInterval lets polls deliver an entry first, after which equal digests make a push unnecessary.
const pushInterval = time.Second

// exchangeWithPeers copies entries from and to all of PeerRegions, until ctx ends.
func (l *Log[K, E]) exchangeWithPeers(ctx context.Context) {
	var peers sourceTable
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, address := range l.listPeerAddresses() {
		markAsked := sync.OnceFunc(func() { l.unaskedPeerCount.Add(-1) })
		tasks.Go(func() { l.pushEntries(ctx, address, &peers) })
		tasks.Go(func() {
			l.followNode(ctx, address, pollDuration, func(response page[E], err error) {
				peers.recordPoll(address, response.sourceState, response.IsLast, err)
				if err != nil || response.IsLast {
					markAsked()
				}
			})
		})
	}
}

// runAsPeer waits for a store's poll, which shows that this member is in PeerRegions.
func (l *Log[K, E]) runAsPeer(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-l.polledByStore:
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, address := range l.options.StoreAddresses {
		tasks.Go(func() { l.pushEntries(ctx, address, &l.stores) })
	}
	l.exchangeWithPeers(ctx)
}

// pushEntries sends new entries to a followed node whenever its digest in targets differs from this node's.
func (l *Log[K, E]) pushEntries(ctx context.Context, address string, targets *sourceTable) {
	var position cursor
	var targetInstance string
	periodic.Run(ctx, pushInterval, func() {
		value, _ := targets.states.Load(address)
		target, _ := value.(sourceState)
		if target.Digest == nil {
			return
		}
		if target.instance != targetInstance { // The node has restarted, and may have lost its copy.
			position, targetInstance = cursor{}, target.instance
		}
		for isLast := false; !isLast; {
			unsent, _ := l.readPage(pollRequest{cursor: position, Digest: *target.Digest})
			if len(unsent.Entries) > 0 {
				_, err := rpc.Call[[]E, struct{}](ctx, l.options.RPCClient, address, l.makePath("push"), unsent.Entries)
				if err != nil {
					return // The next push is the retry, and followNode logs a node that it cannot reach.
				}
			}
			position, isLast = unsent.Next, unsent.IsLast
		}
	})
}

func (l *Log[K, E]) handlePush(_ context.Context, entries []E) (struct{}, error) {
	return struct{}{}, l.AddEntries(entries)
}
