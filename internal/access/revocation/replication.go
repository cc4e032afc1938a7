package revocation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	addPath  = "/v1/revocations/add"
	pollPath = "/v1/revocations/poll"
	// A poll without news returns after pollDuration. callTimeout later, the caller treats the peer as lost.
	pollDuration  = 5 * time.Second
	callTimeout   = 3 * time.Second
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// maxPageSize is the most entries in one response: about 1 MB.
	maxPageSize = 10_000
)

// ErrNoQuorum means that fewer than a majority of the stores confirmed an entry. It may still spread.
var ErrNoQuorum = errors.New("revocation is not stored on a majority of the region's stores")

// cursor is a position in one process's log. A cursor of another instance means the start.
type cursor struct {
	Instance string `json:"instance"`
	Sequence uint64 `json:"sequence"`
}

type page struct {
	Entries []Entry `json:"entries"`
	Next    cursor  `json:"next"`
	// IsLast means that Next is the end of the log. IsSynchronized is the state of the sender.
	IsLast         bool `json:"is_last"`
	IsSynchronized bool `json:"is_synchronized"`
}

// RegisterHandlers serves the list to other nodes on the node RPC server.
func (l *List) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, pollPath, l.handlePoll)
	if l.file != nil {
		rpc.Handle(mux, addPath, func(_ context.Context, entry Entry) (struct{}, error) {
			return struct{}{}, l.addEntries([]Entry{entry})
		})
	}
}

func (l *List) getQuorum() int { return len(l.options.StoreAddresses)/2 + 1 }

// Revoke returns once entry is durable on a majority of the region's stores and is in the local list.
// Repeating it is harmless.
func (l *List) Revoke(ctx context.Context, entry Entry) error {
	if err := entry.validate(); err != nil {
		return err
	}
	if l.GetEntryCount() >= MaxEntryCount {
		return ErrFull
	}
	// A store can acknowledge, lose its disk and recover before the other store of the quorum has the entry.
	// The second round replaces that copy. A store that loses its disk later recovers the first round's other copy.
	for range 2 {
		if err := l.writeToQuorum(ctx, entry); err != nil {
			return err
		}
	}
	return l.addEntries([]Entry{entry})
}

func (l *List) writeToQuorum(ctx context.Context, entry Entry) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results := make(chan error, len(l.options.StoreAddresses))
	for _, address := range l.options.StoreAddresses {
		go func() {
			_, err := rpc.Call[Entry, struct{}](ctx, l.options.RPCClient, address, addPath, entry)
			results <- err
		}()
	}
	failure, confirmedCount := ErrNoQuorum, 0
	for range l.options.StoreAddresses {
		if err := <-results; err != nil {
			failure = fmt.Errorf("%w; %w", failure, err)
		} else if confirmedCount++; confirmedCount == l.getQuorum() {
			return nil
		}
	}
	return failure
}

// Run follows the other nodes' lists until ctx ends.
func (l *List) Run(ctx context.Context) {
	var followers sync.WaitGroup
	defer followers.Wait()
	var progress storeProgress
	for _, address := range l.options.StoreAddresses {
		followers.Go(func() { l.followStore(ctx, address, &progress) })
	}
	if l.options.ListMemberAddresses != nil {
		followers.Go(func() { l.synchronizeWithoutQuorum(ctx, &progress) })
	}
	if l.file != nil {
		for _, addresses := range l.options.PeerRegions {
			for _, address := range addresses {
				followers.Go(func() { l.followNode(ctx, address, func(page) {}) })
			}
		}
	}
	for ctx.Err() == nil {
		if err := l.removeExpired(time.Now()); err != nil {
			l.options.Logger.Error("revocation log was not compacted", "error", err)
		}
		waitForDuration(ctx, time.Hour)
	}
}

func (l *List) followNode(ctx context.Context, address string, onCaughtUp func(last page)) {
	var position cursor
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		response, err := l.copyPage(ctx, address, position, pollDuration+callTimeout)
		if err != nil {
			// One warning per outage, after the retries that a start-up race needs.
			if retryDelay < maxRetryDelay && 2*retryDelay >= maxRetryDelay {
				l.options.Logger.Warn("cannot follow the revocations of a node", "address", address, "error", err)
			}
			waitForDuration(ctx, retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
			continue
		}
		position, retryDelay = response.Next, minRetryDelay
		if response.IsLast {
			onCaughtUp(response)
		}
	}
}

func (l *List) copyPage(ctx context.Context, address string, position cursor, timeout time.Duration) (page, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := rpc.Call[cursor, page](ctx, l.options.RPCClient, address, pollPath, position)
	if err != nil {
		return response, err
	}
	return response, l.addEntries(response.Entries)
}

func waitForDuration(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (l *List) handlePoll(ctx context.Context, position cursor) (page, error) {
	response, appended := l.readPage(position)
	if response.Next == position {
		select {
		case <-appended:
			response, _ = l.readPage(position)
		case <-ctx.Done():
		case <-time.After(pollDuration):
		}
	}
	return response, nil
}

func (l *List) readPage(position cursor) (response page, appended <-chan struct{}) {
	if position.Instance != l.instance {
		position = cursor{Instance: l.instance}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start, _ := slices.BinarySearchFunc(l.log, position.Sequence+1, func(entry sequencedEntry, sequence uint64) int {
		return cmp.Compare(entry.sequence, sequence)
	})
	entries := l.log[start:min(len(l.log), start+maxPageSize)]
	if len(entries) > 0 {
		position.Sequence = entries[len(entries)-1].sequence
	}
	return page{stripSequences(entries), position, start+len(entries) == len(l.log), l.IsSynchronized()}, l.appended
}
