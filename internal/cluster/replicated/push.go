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
	for region, addresses := range l.options.PeerRegions {
		firstCopy, markCopied := newRegionCopy(addresses), sync.OnceFunc(func() { l.uncopiedRegionCount.Add(-1) })
		for _, address := range addresses {
			tasks.Go(func() {
				l.exchangeWithPeer(ctx, address, &peers, func(response page[E], err error) {
					if firstCopy.recordPoll(address, response.sourceState, response.IsLast, err) {
						markCopied()
					}
				})
			})
		}
		if l.options.IsStore && len(addresses) > 0 {
			tasks.Go(func() { l.maintainFallbackPeer(ctx, region, &peers) })
		}
	}
}

// exchangeWithPeer copies entries from and to address until ctx ends. It passes each poll's result to peers and onResult.
func (l *Log[K, E]) exchangeWithPeer(
	ctx context.Context, address string, peers *sourceTable, onResult func(page[E], error),
) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	pushes.Go(func() { l.pushEntries(ctx, address, peers, func() bool { return true }) })
	l.followNode(ctx, address, pushInterval, pollDuration, func(response page[E], err error) {
		peers.recordPoll(address, response.sourceState, response.IsLast, err)
		onResult(response, err)
	})
}

// runAsPeer waits for a store's poll, which shows that this member is in PeerRegions.
func (l *Log[K, E]) runAsPeer(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-l.polledByStore:
		l.exchangeWithPeers(ctx)
	}
}

// pushToStore sends a peer's entries to a store. Other members send theirs once to each process of a store, which
// restores them after the loss of all stores' disks.
func (l *Log[K, E]) pushToStore(ctx context.Context, address string) {
	l.pushEntries(ctx, address, &l.stores, func() bool {
		select {
		case <-l.polledByStore:
			return true
		default:
			return false
		}
	})
}

// pushEntries sends a followed node the entries that it lacks, if its digest in targets differs from this node's. It
// does so once for each process of that node, and after that only while isContinuous.
func (l *Log[K, E]) pushEntries(ctx context.Context, address string, targets *sourceTable, isContinuous func() bool) {
	var progress transfer
	var targetInstance string
	var hasPushedAll bool
	periodic.Run(ctx, pushInterval, func() {
		for isLast := false; !isLast; {
			value, _ := targets.states.Load(address)
			target, _ := value.(sourceState)
			if target.Digest == nil {
				return
			}
			if target.instance != targetInstance { // The node has restarted, and may have lost its copy.
				progress, targetInstance, hasPushedAll = transfer{}, target.instance, false
			}
			if hasPushedAll && !isContinuous() {
				return
			}
			var err error
			if isLast, err = l.pushPage(ctx, address, &progress, *target.Digest); err != nil {
				return // The next push is the retry, and followNode logs a node that it cannot reach.
			}
		}
		hasPushedAll = true
	})
}

// pushPage sends the next page to a node with targetDigest, and advances progress.
func (l *Log[K, E]) pushPage(
	ctx context.Context, address string, progress *transfer, targetDigest uint64,
) (isLast bool, err error) {
	request := pollRequest{cursor: progress.position, Digest: targetDigest, MaxEntryCount: uint16(progress.getPageSize())}
	unsent, _ := l.readPage(request)
	if len(unsent.Entries) > 0 && (request.Instance != l.instance || request.BacklogSequence > 0) {
		request.Summary, err = rpc.Call[struct{}, *summary](ctx, l.options.RPCClient, address, l.makePath("summary"), struct{}{})
		if err != nil {
			return false, err
		}
		unsent, _ = l.readPage(request)
	}
	if len(unsent.Entries) > 0 {
		startTime := time.Now()
		_, err = rpc.Call[[]E, struct{}](ctx, l.options.RPCClient, address, l.makePath("push"), unsent.Entries)
		progress.adaptPageSize(startTime, rpc.DefaultTimeout, unsent.IsLast, err)
	}
	if err == nil {
		progress.position = unsent.Next
	}
	return unsent.IsLast, err
}

func (l *Log[K, E]) handlePush(_ context.Context, entries []E) (struct{}, error) {
	return struct{}{}, l.AddEntries(entries)
}
