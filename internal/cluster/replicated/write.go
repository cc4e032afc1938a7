package replicated

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// ErrNoQuorum means that fewer than a majority of the stores confirmed an entry. It may still spread.
var ErrNoQuorum = errors.New("no majority of the region's stores has confirmed the request")

// WriteToRegion is WriteToStores, and then waits until every member has saved entry, or has lost the lease that it
// had before the write. It also waits up to memberCallTimeout for the members of the other regions.
func (l *Log[K, E]) WriteToRegion(ctx context.Context, entry E) error {
	return l.writes.joinWrite(entry, func(entries []E) error { return l.writeToRegion(context.WithoutCancel(ctx), entries) })
}

func (l *Log[K, E]) writeToRegion(ctx context.Context, entries []E) error {
	if err := l.WriteToStores(ctx, entries...); err != nil {
		return err
	}
	// The members also follow the stores, but all nodes may stop before that, and restart without the stores.
	ctx, cancel := context.WithTimeout(ctx, leaseDuration)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, address := range l.options.ListMemberAddresses() {
		calls.Go(func() {
			for ; ctx.Err() == nil; periodic.Sleep(ctx, fallbackDelay) {
				err := <-l.sendEntries(ctx, []string{address}, entries)
				if err == nil {
					return
				}
				l.options.Logger.Debug("a member did not save an entry", "error", err)
			}
		})
	}
	for _, peers := range l.options.PeerRegions {
		calls.Go(func() { l.sendToRegion(ctx, peers, entries) })
	}
	_, err := l.handleAdd(ctx, entries)
	return err
}

// sendToRegion has one of peers pass entries to the members of its region. After a failure, the polls deliver them.
func (l *Log[K, E]) sendToRegion(ctx context.Context, peers []string, entries []E) {
	ctx, cancel := context.WithTimeout(ctx, memberCallTimeout)
	defer cancel()
	_, err := rpc.CallHedged[[]E, struct{}](ctx, l.options.RPCClient, peers, l.makePath("broadcast"), entries, fallbackDelay)
	if err != nil {
		l.options.Logger.Debug("another region did not confirm an entry", "error", err)
	}
}

func (l *Log[K, E]) handleBroadcast(ctx context.Context, entries []E) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, memberCallTimeout)
	defer cancel()
	addresses := l.options.ListMemberAddresses()
	results := l.sendEntries(ctx, addresses, entries)
	_, err := l.handleAdd(ctx, entries)
	for range addresses {
		if err := <-results; err != nil {
			l.options.Logger.Debug("a member did not save an entry", "error", err)
		}
	}
	return struct{}{}, err
}

// PublishEntry adds entry to a member's copy at once. Run writes it to the stores, and retries until they have it.
func (l *Log[K, E]) PublishEntry(entry E) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unpublishedKeys[entry.Key()] = struct{}{}
	l.mergeEntries([]E{entry})
}

// writeUnpublished writes the entries of unpublishedKeys to the stores, and reports whether all are stored.
func (l *Log[K, E]) writeUnpublished(ctx context.Context) bool {
	l.mutex.Lock()
	keys := l.unpublishedKeys
	l.unpublishedKeys = map[K]struct{}{}
	l.mutex.Unlock()
	for chunk := range slices.Chunk(slices.Collect(maps.Keys(keys)), initialPageSize) {
		var entries []E
		for _, key := range chunk {
			if entry, found := l.FindEntry(key); found {
				entries = append(entries, entry)
			}
		}
		if l.WriteToStores(ctx, entries...) != nil {
			break
		}
		for _, key := range chunk {
			delete(keys, key)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.Copy(l.unpublishedKeys, keys)
	return len(keys) == 0
}

// handleAdd waits for a member's disk for at most memberCallTimeout, because the member already enforces entries.
func (l *Log[K, E]) handleAdd(_ context.Context, entries []E) (struct{}, error) {
	err := l.AddEntries(entries)
	saving, finishSaving := context.WithCancel(context.Background())
	go func() {
		defer finishSaving()
		l.saveCopy(false)
	}()
	periodic.Sleep(saving, memberCallTimeout)
	return struct{}{}, err
}

// WriteToStores writes to a quorum twice. A store can acknowledge, lose its disk and recover before the other
// store of the quorum has the entry. The second round replaces that copy. A store that loses its disk later
// recovers the first round's other copy.
func (l *Log[K, E]) WriteToStores(ctx context.Context, entries ...E) error {
	if err := l.writeToQuorum(ctx, entries); err != nil {
		return err
	}
	return l.writeToQuorum(ctx, entries)
}

// QuorumSize returns the number of stores in a majority.
func (l *Log[K, E]) QuorumSize() int { return len(l.options.StoreAddresses)/2 + 1 }

func (l *Log[K, E]) writeToQuorum(ctx context.Context, entries []E) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results := l.sendEntries(ctx, l.options.StoreAddresses, entries)
	failure := ErrNoQuorum
	confirmedCount := 0
	for range l.options.StoreAddresses {
		if err := <-results; err != nil {
			failure = fmt.Errorf("%w; %w", failure, err)
			continue
		}
		confirmedCount++
		if confirmedCount == l.QuorumSize() {
			return nil
		}
	}
	return failure
}

// sendEntries calls all addresses concurrently. The channel receives one result for each.
func (l *Log[K, E]) sendEntries(ctx context.Context, addresses []string, entries []E) <-chan error {
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			_, err := rpc.Call[[]E, struct{}](ctx, l.options.RPCClient, address, l.makePath("add"), entries)
			results <- err
		}()
	}
	return results
}
