package revocation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

var (
	// ErrNoQuorum means that fewer than a majority of the stores confirmed an entry. It may still spread.
	ErrNoQuorum = errors.New("revocation is not stored on a majority of the region's stores")
	// ErrFull is the error of Revoke at MaxEntryCount.
	ErrFull = errors.New("revocation list has reached its limit of 1,000,000 entries")
)

// Revoke returns once entry is durable on a majority of the region's stores, and every relay and gateway
// of the region that answers within memberCallTimeout enforces it and has saved it. Repeating it is harmless.
func (l *List) Revoke(ctx context.Context, entry Entry) error {
	if err := entry.validate(); err != nil {
		return err
	}
	if l.GetEntryCount() >= MaxEntryCount {
		return ErrFull
	}
	entry.createTime = time.Now()
	if err := l.writeToStores(ctx, entry); err != nil {
		return err
	}
	// The members also follow the stores, but all nodes may stop before that, and restart without the stores.
	ctx, cancel := context.WithTimeout(ctx, memberCallTimeout)
	defer cancel()
	addresses := l.options.ListMemberAddresses()
	results := l.sendEntry(ctx, addresses, entry)
	_, err := l.handleAdd(ctx, entry)
	for range addresses {
		if err := <-results; err != nil {
			l.options.Logger.Debug("a member did not save a revocation", "error", err)
		}
	}
	return err
}

func (l *List) handleAdd(_ context.Context, entry Entry) (struct{}, error) {
	err := l.addEntries([]Entry{entry})
	l.saveCopy(false)
	return struct{}{}, err
}

// writeToStores writes to a quorum twice. A store can acknowledge, lose its disk and recover before the other
// store of the quorum has the entry. The second round replaces that copy. A store that loses its disk later
// recovers the first round's other copy.
func (l *List) writeToStores(ctx context.Context, entry Entry) error {
	if err := l.writeToQuorum(ctx, entry); err != nil {
		return err
	}
	return l.writeToQuorum(ctx, entry)
}

func (l *List) quorumSize() int { return len(l.options.StoreAddresses)/2 + 1 }

func (l *List) writeToQuorum(ctx context.Context, entry Entry) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results := l.sendEntry(ctx, l.options.StoreAddresses, entry)
	failure := ErrNoQuorum
	confirmedCount := 0
	for range l.options.StoreAddresses {
		if err := <-results; err != nil {
			failure = fmt.Errorf("%w; %w", failure, err)
			continue
		}
		confirmedCount++
		if confirmedCount == l.quorumSize() {
			return nil
		}
	}
	return failure
}

// sendEntry calls all addresses concurrently. The channel receives one result for each.
func (l *List) sendEntry(ctx context.Context, addresses []string, entry Entry) <-chan error {
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			_, err := rpc.Call[Entry, struct{}](ctx, l.options.RPCClient, address, addPath, entry)
			results <- err
		}()
	}
	return results
}
