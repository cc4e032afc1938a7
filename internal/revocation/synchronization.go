package revocation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fallbackDelay is how long a starting node waits for a store quorum before each round of copies.
	fallbackDelay = 250 * time.Millisecond
	// A round copies the lists of fallbackSourceCount members, because any one may have been cut off.
	fallbackSourceCount = 4
	fallbackCallTimeout = time.Second
)

// IsSynchronized reports whether the list holds the revocations from before this process started: those
// of a majority of the region's stores or, without a quorum, those of nodes that are synchronized.
// Until then IsRevoked and IsShowEnded can miss entries. It needs Run.
func (l *List) IsSynchronized() bool { return l.isSynchronized.Load() }

// synchronizeWithoutQuorum returns once the list is synchronized. hasSynchronizedSource is also set by
// the followers of the stores.
func (l *List) synchronizeWithoutQuorum(ctx context.Context, hasSynchronizedSource *atomic.Bool) {
	for {
		if waitForDuration(ctx, fallbackDelay); ctx.Err() != nil || l.IsSynchronized() {
			return
		}
		addresses := l.options.ListMemberAddresses()
		var copies sync.WaitGroup
		for _, index := range rand.Perm(len(addresses))[:min(len(addresses), fallbackSourceCount)] {
			copies.Go(func() {
				if l.copyList(ctx, addresses[index]) {
					hasSynchronizedSource.Store(true)
				}
			})
		}
		copies.Wait()
		if hasSynchronizedSource.Load() && !l.isSynchronized.Swap(true) {
			l.options.Logger.Warn("no store quorum has answered: copied the revocations of running nodes", "count", l.GetEntryCount())
		}
	}
}

// copyList reports whether it has added all entries of a synchronized node.
func (l *List) copyList(ctx context.Context, address string) bool {
	var position cursor
	for {
		response, err := l.copyPage(ctx, address, position, fallbackCallTimeout)
		if err != nil || response.IsLast {
			return err == nil && response.IsSynchronized
		}
		position = response.Next
	}
}
