package revocation

import (
	"context"
	"errors"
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
	// warningRoundCount rounds take at least 10 s, so an ordinary start logs no warning.
	warningRoundCount = 40
)

// ErrNotSynchronized tells the operator of a relay or gateway what to do while IsSynchronized is false.
var ErrNotSynchronized = errors.New("fetching revocations: start all three replicas in store.rpc_addresses; give one that has lost its disk an empty store.directory")

// IsSynchronized reports whether the list holds the revocations from before this process started: those
// of all of the region's stores, of a majority that are themselves synchronized or, on a relay or gateway
// without either, of any synchronized node. Until then IsRevoked and IsShowEnded can miss entries. It needs Run.
//
// A store cannot tell whether its disk is old, so after every start it must copy all other stores.
func (l *List) IsSynchronized() bool { return l.isSynchronized.Load() }

// storeProgress counts the stores whose whole list has been copied, and those of them that were synchronized.
type storeProgress struct{ copiedCount, synchronizedCount atomic.Int64 }

func (l *List) followStore(ctx context.Context, address string, progress *storeProgress) {
	countCopied := sync.OnceFunc(func() { progress.copiedCount.Add(1) })
	countSynchronized := sync.OnceFunc(func() { progress.synchronizedCount.Add(1) })
	l.followNode(ctx, address, func(last page) {
		if countCopied(); last.IsSynchronized {
			countSynchronized()
		}
		if int(progress.copiedCount.Load()) == len(l.options.StoreAddresses) || int(progress.synchronizedCount.Load()) >= l.getQuorum() {
			l.isSynchronized.Store(true)
		}
	})
}

// synchronizeWithoutQuorum returns once the list is synchronized.
func (l *List) synchronizeWithoutQuorum(ctx context.Context, progress *storeProgress) {
	var hasSynchronizedMember atomic.Bool
	for round := 1; ; round++ {
		if waitForDuration(ctx, fallbackDelay); ctx.Err() != nil || l.IsSynchronized() {
			return
		}
		if round%warningRoundCount == 0 {
			l.options.Logger.Warn("viewers and hosts are refused until the revocations are known", "error", ErrNotSynchronized)
		}
		addresses := l.options.ListMemberAddresses()
		var copies sync.WaitGroup
		for _, index := range rand.Perm(len(addresses))[:min(len(addresses), fallbackSourceCount)] {
			copies.Go(func() {
				if l.copyList(ctx, addresses[index]) {
					hasSynchronizedMember.Store(true)
				}
			})
		}
		copies.Wait()
		if (hasSynchronizedMember.Load() || progress.synchronizedCount.Load() > 0) && !l.isSynchronized.Swap(true) {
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
