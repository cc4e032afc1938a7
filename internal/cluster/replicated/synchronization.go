package replicated

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// Without a store quorum, a relay or gateway copies the sets of other members and regions in rounds.
const (
	// fallbackDelay is the time between the rounds of a starting node. Each asks every source, because
	// any subset may have been down or cut off when an entry was confirmed.
	fallbackDelay = 250 * time.Millisecond
	// coldStartDelay lets nodes that start together join gossip and merge their copies before any relies on
	// a copy. With a host's reconnection and a keyframe, video must return within 5 s.
	coldStartDelay = 1500 * time.Millisecond
	// A synchronized node asks repairSourceCount random sources every repairInterval, so an entry
	// reaches 400 relays in about five rounds. It keeps the best source of the previous round.
	repairInterval    = time.Second
	repairSourceCount = 4
	// searchSourceCount applies instead while the node knows no source that answers, or has lost its lease.
	searchSourceCount = 16
	// lateSourceCount applies instead in a late network, which also makes the stores late. Each new source needs a
	// connection, so one is fixed. The other changes every lateSourceRoundCount rounds, because both may lack an entry.
	lateSourceCount      = 2
	lateSourceRoundCount = 5
	// maxConcurrentCopies bounds the pages in memory to about 32 MB.
	maxConcurrentCopies = 32
	// memberCallTimeout allows the three round trips of a first call to another region.
	memberCallTimeout = time.Second
	// warningRoundCount rounds take at least 10 s, so an ordinary start logs no warning.
	warningRoundCount = 40
)

// IsSynchronized reports whether the set holds the entries from before this process started.
// It needs Run, and becomes true on the first of these:
//
//  1. The node has copied all stores after each has asked every region's peers, or a majority that are themselves
//     synchronized. A store has only this rule, because it cannot tell whether its disk is old.
//  2. It has asked all members and other regions, and has copied a synchronized node.
//  3. It has asked them after coldStartDelay, and has the complete log of a member, which may be its own,
//     or those of a majority of the stores. No copy of a store is in progress.
func (l *Log[K, E]) IsSynchronized() bool { return l.isSynchronized.Load() }

func (l *Log[K, E]) markSynchronized() {
	if l.IsSynchronized() {
		return
	}
	l.saveCopy(false)
	if l.IsSaved() {
		if err := l.file.markComplete(); err != nil {
			l.options.Logger.Error("log stays marked as incomplete", "error", err)
		}
	}
	if !l.isSynchronized.Swap(true) {
		close(l.synchronized)
	}
}

// Synchronized returns a channel that is closed once IsSynchronized is true.
func (l *Log[K, E]) Synchronized() <-chan struct{} { return l.synchronized }

// hasStoreQuorum reports whether the stores that were read since minTime hold every entry confirmed before it.
func (l *Log[K, E]) hasStoreQuorum(minTime time.Time) bool {
	stores := l.stores.countSourcesSince(minTime)
	return stores.copied == len(l.options.StoreAddresses) && stores.copyingPeers == 0 ||
		stores.synchronized >= l.QuorumSize()
}

func (l *Log[K, E]) followStore(ctx context.Context, address string) {
	maxHoldDuration := renewalInterval
	if l.options.IsStore {
		maxHoldDuration = pollDuration
	}
	l.followNode(ctx, address, storePollInterval, maxHoldDuration, func(response page[E], err error) {
		if err == nil {
			l.clocks.recordSample(address, response.sourceState)
		}
		// A store that is being refilled has only what it gets from other sources, which this node asks itself.
		isBeingRefilled := !response.IsSynchronized && !response.HasCompleteLog
		if err == nil && !response.IsLast && !l.canDeferBacklog(response) && !isBeingRefilled {
			l.partialPageTime.advanceTo(time.Now())
			l.partlyCopiedStores.Store(address, struct{}{})
		} else {
			l.partlyCopiedStores.Delete(address)
		}
		l.stores.recordPoll(address, response.sourceState, response.IsLast, err)
		for _, value := range l.stores.states.Range {
			if readTime := value.(sourceState).minReadTime; l.hasStoreQuorum(readTime) {
				l.quorumTime.advanceTo(readTime)
				l.renewalTime.advanceTo(readTime)
				l.markSynchronized()
			}
		}
	})
}

// followMembers synchronizes the set and keeps it current whenever the node has no store quorum.
func (l *Log[K, E]) followMembers(ctx context.Context) {
	var positions map[string]*transfer
	var members sourceTable
	var current outage
	startTime := time.Now()
	for round := 1; ctx.Err() == nil; round++ {
		if !l.IsSynchronized() {
			periodic.Sleep(ctx, fallbackDelay)
		}
		if remaining := overdueDelay - time.Since(l.quorumTime.load()); remaining > 0 {
			current = outage{}
			members.removeSources()
			periodic.Sleep(ctx, remaining)
			continue
		}
		roundTime, wasSynchronized := time.Now(), l.IsSynchronized()
		positions = l.copyMembers(ctx, round, positions, &members)
		switch {
		case wasSynchronized:
			l.finishRound(ctx, roundTime, members.countSources(), &current)
		case l.IsSynchronized():
		case l.hasFallbackSource(members.countSources(), roundTime.Sub(startTime) >= coldStartDelay):
			l.renewalTime.advanceTo(roundTime)
			l.markSynchronized()
			l.options.Logger.Warn("no store quorum: using the entries of the reachable nodes",
				"count", l.GetEntryCount())
		case round%warningRoundCount == 0:
			l.options.Logger.Warn("log is not synchronized: start the replicas in store.rpc_addresses")
		}
	}
}

// finishRound waits until repairInterval after roundTime, and renews the lease unless the node may yet reach a current
// copy. Silent stores get that whole interval to answer.
func (l *Log[K, E]) finishRound(ctx context.Context, roundTime time.Time, members sourceCounts, current *outage) {
	countStoreAnswers := func() int {
		stores := l.stores.countSourcesSince(roundTime.Add(-renewalInterval))
		return stores.copied + stores.refused
	}
	if countStoreAnswers() < len(l.options.StoreAddresses) {
		periodic.Sleep(ctx, repairInterval-time.Since(roundTime))
	}
	askedCount := members.copied + members.failed + len(l.options.StoreAddresses)
	answerCount := members.copied + members.refused + countStoreAnswers()
	hasMembers := len(l.options.ListMemberAddresses()) > 0
	if current.recordRound(roundTime, askedCount, answerCount, hasMembers, l.options.IsIsolated()) &&
		l.partialPageTime.load().Before(roundTime) {
		l.renewalTime.advanceTo(roundTime)
	}
	periodic.Sleep(ctx, repairInterval-time.Since(roundTime))
}

// hasFallbackSource applies rules 2 and 3 of IsSynchronized.
func (l *Log[K, E]) hasFallbackSource(members sourceCounts, canUseLogs bool) bool {
	for range l.partlyCopiedStores.Range {
		canUseLogs = false
	}
	stores := l.stores.countSources()
	hasLog := l.sourceState().HasCompleteLog || members.completeLog > 0 || stores.completeLog >= l.QuorumSize()
	return members.synchronized+stores.synchronized > 0 || canUseLogs && hasLog
}

// copyMembers runs one round from the previous positions, and returns those of the current sources. It replaces
// the states in copied.
func (l *Log[K, E]) copyMembers(
	ctx context.Context, round int, previous map[string]*transfer, copied *sourceTable,
) map[string]*transfer {
	addresses := slices.Concat(l.options.ListMemberAddresses(), l.listPeerAddresses())
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	sourceCount := searchSourceCount
	if index := copied.findBestSource(addresses); index >= 0 && l.IsCurrent() {
		addresses[0], addresses[index] = addresses[index], addresses[0]
		sourceCount = repairSourceCount
	}
	if l.options.RPCClient.GetDelayMeter().GetDelay(time.Now()) > 0 {
		order := rendezvous.HashShow(l.instance)
		score := func(address string) uint64 { return order.Score(ids.DeriveRelayID(address)) }
		slices.SortFunc(addresses, func(a, b string) int { return cmp.Compare(score(a), score(b)) })
		if sourceCount = lateSourceCount; len(addresses) > sourceCount {
			index := 1 + round/lateSourceRoundCount%(len(addresses)-1)
			addresses[1], addresses[index] = addresses[index], addresses[1]
		}
	}
	copied.removeSources()
	positions := make(map[string]*transfer, len(addresses))
	var copies errgroup.Group
	copies.SetLimit(maxConcurrentCopies)
	for index, address := range addresses {
		position := new(transfer)
		if previous[address] != nil {
			*position = *previous[address]
		}
		positions[address] = position
		if index >= sourceCount && l.IsSynchronized() {
			continue
		}
		copies.Go(func() error {
			startTime := time.Now()
			state, err := l.copyEntries(ctx, address, position)
			copied.recordPoll(address, state, true, err)
			if state.HasStoreQuorum && l.IsSynchronized() {
				l.renewalTime.advanceTo(startTime)
			}
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		l.options.Logger.Debug("cannot copy the entries of a node", "error", err)
	}
	return positions
}

// copyEntries adds a node's entries after position, and advances position.
func (l *Log[K, E]) copyEntries(ctx context.Context, address string, position *transfer) (sourceState, error) {
	for pageIndex := 0; ; pageIndex++ {
		response, err := l.copyPage(ctx, address, position, pollRequest{IsImmediate: true}, memberCallTimeout)
		if err != nil {
			if pageIndex > 0 {
				l.partialPageTime.advanceTo(time.Now())
			}
			return sourceState{}, err
		}
		if response.IsLast || l.canDeferBacklog(response) {
			return response.sourceState, nil
		}
	}
}

// canDeferBacklog reports whether a source may extend the lease before the rest of its backlog is copied. A node that
// has kept its lease lacks only the latest entries. One that has lost it may lack any.
func (l *Log[K, E]) canDeferBacklog(response page[E]) bool {
	return response.Next.BacklogSequence > 0 && l.IsCurrent()
}
