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
		tasks.Go(func() { l.pushEntries(ctx, address, &peers, func(sourceState, bool) bool { return true }) })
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
	case <-l.polledByStore:
		l.exchangeWithPeers(ctx)
	}
}

// pushToStore sends a peer's entries to a store. Other members send theirs once to a store that has started without a
// complete log, which restores them after the loss of all stores' disks.
func (l *Log[K, E]) pushToStore(ctx context.Context, address string) {
	l.pushEntries(ctx, address, &l.stores, func(target sourceState, hasPushedAll bool) bool {
		select {
		case <-l.polledByStore:
			return true
		default:
			return !target.HasCompleteLog && !hasPushedAll
		}
	})
}

// pushEntries sends new entries to a followed node while isNeeded, and its digest in targets differs from this node's.
func (l *Log[K, E]) pushEntries(
	ctx context.Context, address string, targets *sourceTable, isNeeded func(target sourceState, hasPushedAll bool) bool,
) {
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
			if !isNeeded(target, hasPushedAll) {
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
