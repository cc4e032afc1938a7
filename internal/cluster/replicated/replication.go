package replicated

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// A poll without news returns after pollDuration. callTimeout later, the caller treats the peer as lost.
	pollDuration  = 5 * time.Second
	callTimeout   = 3 * time.Second
	minRetryDelay = 50 * time.Millisecond
	// maxRetryDelay is well below coldStartDelay, so that a store that starts meanwhile is copied in time.
	maxRetryDelay = 500 * time.Millisecond
	// startPollDuration lets a starting node notice that a store has become synchronized.
	startPollDuration = 100 * time.Millisecond
	// Each write would end every poll of the fleet. The writer reaches the members itself, so polls begin at least
	// storePollInterval apart, and those of a peer pushInterval.
	storePollInterval = 250 * time.Millisecond
	// taskRetryDelay limits the attempts to rewrite a log of up to 100 MB on a full disk.
	taskRetryDelay = 5 * time.Second
)

type pollRequest struct {
	cursor
	// Digest is the caller's Log.digest. A node with the same one has no entry to send.
	Digest uint64 `json:"digest"`
	// IsImmediate asks for a response even without news.
	IsImmediate bool `json:"is_immediate"`
	// MaxHoldDuration shortens pollDuration.
	MaxHoldDuration time.Duration `json:"max_hold_ns,omitempty"`
	IsFromStore     bool          `json:"is_from_store,omitempty"`
	// MaxEntryCount limits the page.
	MaxEntryCount uint16 `json:"max_entry_count,omitempty"`
	// Summary describes the caller's set while the cursor has a backlog.
	Summary *summary `json:"summary,omitempty"`
}

// RegisterHandlers serves the set to other nodes on the node RPC server.
func (l *Log[K, E]) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, l.makePath("poll"), l.handlePoll)
	rpc.Handle(mux, l.makePath("add"), l.handleAdd)
	rpc.Handle(mux, l.makePath("broadcast"), l.handleBroadcast)
	rpc.Handle(mux, l.makePath("push"), l.handlePush)
	rpc.Handle(mux, l.makePath("summary"), l.handleSummary)
	rpc.Handle(mux, l.makePath("relays"), l.handleRelayList)
}

func (l *Log[K, E]) makePath(operation string) string {
	return "/v1/" + l.schema.Name + "/" + operation
}

// Run follows the other nodes' sets until ctx ends.
func (l *Log[K, E]) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, address := range l.options.StoreAddresses {
		tasks.Go(func() { l.followStore(ctx, address) })
		if !l.options.IsStore {
			tasks.Go(func() { l.pushToStore(ctx, address) })
		}
	}
	if l.options.IsStore {
		tasks.Go(func() { l.exchangeWithPeers(ctx) })
	} else {
		tasks.Go(func() { l.runAsPeer(ctx) })
		tasks.Go(func() { l.followMembers(ctx) })
		tasks.Go(func() { l.runOnChange(ctx, func() bool { return l.saveCopy(false) }) })
		tasks.Go(func() { l.runOnChange(ctx, func() bool { return l.writeUnpublished(ctx) }) })
	}
	var compactionTime time.Time
	for periodic.Sleep(ctx, time.Minute) {
		isDue := time.Since(compactionTime) >= time.Hour || l.schema.IsCompactionDue != nil && l.schema.IsCompactionDue(l.earliestTime())
		if !isDue || !l.HasStoreClocks() {
			continue
		}
		compactionTime = time.Now()
		if err := l.RemoveExpired(l.earliestTime()); err != nil {
			l.options.Logger.Error("log was not compacted", "error", err)
		}
	}
}

// runOnChange calls task after each batch of new entries, and taskRetryDelay after it has failed.
func (l *Log[K, E]) runOnChange(ctx context.Context, task func() (ok bool)) {
	for ctx.Err() == nil {
		l.mutex.Lock()
		appended := l.appended
		l.mutex.Unlock()
		if !task() {
			periodic.Sleep(ctx, taskRetryDelay)
			continue
		}
		select {
		case <-ctx.Done():
		case <-appended:
		}
	}
}

func (l *Log[K, E]) listPeerAddresses() []string {
	return slices.Concat(slices.Collect(maps.Values(l.options.PeerRegions))...)
}

// followNode copies a node's entries as they appear, and passes the result of each poll to onResult.
func (l *Log[K, E]) followNode(
	ctx context.Context, address string, minInterval, maxHoldDuration time.Duration, onResult func(page[E], error),
) {
	var progress transfer
	var nextPollTime time.Time
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		pause := max(0, time.Until(nextPollTime))
		periodic.Sleep(ctx, pause)
		startTime := time.Now()
		request := pollRequest{MaxHoldDuration: maxHoldDuration - pause, IsFromStore: l.options.IsStore}
		if !l.IsSynchronized() && slices.Contains(l.options.StoreAddresses, address) {
			request.MaxHoldDuration = startPollDuration
		}
		response, err := l.copyPage(ctx, address, &progress, request, pollDuration+callTimeout)
		onResult(response, err)
		if err != nil {
			// One warning per outage, after the retries that a start-up race needs.
			if retryDelay < maxRetryDelay && 2*retryDelay >= maxRetryDelay {
				l.options.Logger.Warn("cannot follow the log of a node", "address", address, "error", err)
			}
			periodic.Sleep(ctx, l.options.RPCClient.GetDelayMeter().Extend(time.Now(), retryDelay, 1))
			retryDelay = min(2*retryDelay, maxRetryDelay)
			continue
		}
		retryDelay = minRetryDelay
		if response.IsLast && response.IsSynchronized && l.IsSynchronized() {
			nextPollTime = startTime.Add(minInterval)
		}
	}
}

// copyPage adds the node's next page, and advances progress.
func (l *Log[K, E]) copyPage(
	ctx context.Context, address string, progress *transfer, request pollRequest, timeout time.Duration,
) (page[E], error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l.mutex.Lock()
	request.Digest = l.digest
	if progress.position.BacklogSequence > 0 {
		request.Summary = l.computeSummary(l.RegionTime())
	}
	l.mutex.Unlock()
	request.cursor, request.MaxEntryCount = progress.position, uint16(progress.getPageSize())
	sendTime := time.Now()
	response, err := rpc.Call[pollRequest, page[E]](ctx, l.options.RPCClient, address, l.makePath("poll"), request)
	progress.adaptPageSize(sendTime, timeout, response.IsLast, err)
	if err != nil {
		return response, err
	}
	response.receiveTime, response.instance = time.Now(), response.Next.Instance
	response.minReadTime = sendTime.Add(min(response.HoldDuration, response.receiveTime.Sub(sendTime)))
	if err = l.AddEntries(response.Entries); err == nil {
		progress.position = response.Next
	}
	return response, err
}

func (l *Log[K, E]) handlePoll(ctx context.Context, request pollRequest) (page[E], error) {
	if request.IsFromStore {
		l.markPolledByStore()
	}
	startTime := time.Now()
	response, appended := l.readPage(request)
	if !request.IsFromStore && request.Instance != l.instance && request.Digest != 0 && request.Digest != *response.Digest {
		l.expectPush(pushTimeout) // The member has other entries, and pushes them once it has copied this node.
	}
	if response.Next == request.cursor && !request.IsImmediate {
		select {
		case <-appended:
		case <-ctx.Done():
		case <-time.After(cmp.Or(request.MaxHoldDuration, pollDuration)):
		}
		holdDuration := time.Since(startTime)
		response, _ = l.readPage(request)
		response.HoldDuration = holdDuration
	}
	return response, nil
}
