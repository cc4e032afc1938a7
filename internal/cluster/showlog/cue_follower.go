package showlog

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	listCuesPath = "/v1/shows/list-cues"
	// fetchInterval bounds the delay of a cue whose post did not reach the origin.
	fetchInterval = time.Second
	fetchTimeout  = 3 * time.Second
	// minFetchInterval batches the fetches of an origin at which many hosts start together.
	minFetchInterval = 50 * time.Millisecond
	// maxFallbackCount is the most relays and gateways that one round asks. It covers 150 of them in about 5 s.
	maxFallbackCount = 32
)

// CueFollower fetches the cues of all hosts of one relay, with one call to each store. While no majority of the
// stores answers, it also asks other nodes. It is safe for concurrent use.
type CueFollower struct {
	log                   *Log
	listFallbackAddresses func() []string
	fetchDue              chan struct{}

	mutex         sync.Mutex
	subscriptions map[*cueSubscription]struct{}
}

type cueSubscription struct {
	show    string
	addCues func([]cue.Cue)
}

// NewCueFollower returns a CueFollower that calls the stores of log. listFallbackAddresses returns the node RPC
// addresses of the relays and gateways that may have cues, including this one. Call Run next.
func NewCueFollower(log *Log, listFallbackAddresses func() []string) *CueFollower {
	return &CueFollower{
		log: log, listFallbackAddresses: listFallbackAddresses, fetchDue: make(chan struct{}, 1),
		subscriptions: map[*cueSubscription]struct{}{},
	}
}

// FollowCues repeatedly passes the unexpired cues of show to addCues, until stop is called.
func (f *CueFollower) FollowCues(show string, addCues func([]cue.Cue)) (stop func()) {
	subscription := &cueSubscription{show, addCues}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.subscriptions[subscription] = struct{}{}
	select {
	case f.fetchDue <- struct{}{}:
	default:
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.subscriptions, subscription)
	}
}

// Run fetches until ctx ends. A silent store delays no other's answer.
func (f *CueFollower) Run(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for {
		f.mutex.Lock()
		subscriptions := slices.Collect(maps.Keys(f.subscriptions))
		f.mutex.Unlock()
		f.log.removeExpiredFetchedCues()
		var nextFetch <-chan time.Time
		if len(subscriptions) > 0 {
			fetches.Go(func() { f.runRound(ctx, subscriptions) })
			time.Sleep(minFetchInterval)
			nextFetch = periodic.After(fetchInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-f.fetchDue:
		case <-nextFetch:
		}
	}
}

func (f *CueFollower) runRound(ctx context.Context, subscriptions []*cueSubscription) {
	if f.fetchFromNodes(ctx, f.log.storeAddresses, subscriptions) >= f.log.QuorumSize() {
		return
	}
	addresses := f.listFallbackAddresses()
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	f.fetchFromNodes(ctx, addresses[:min(len(addresses), maxFallbackCount)], subscriptions)
}

// fetchFromNodes passes each answer to the subscriptions as it arrives.
func (f *CueFollower) fetchFromNodes(
	ctx context.Context, addresses []string, subscriptions []*cueSubscription,
) (answerCount int) {
	shows := make([]string, len(subscriptions))
	for index, subscription := range subscriptions {
		shows[index] = subscription.show
	}
	return f.log.listCuesAt(ctx, addresses, shows, func(cuesByShow map[string][]cue.Cue) {
		for _, subscription := range subscriptions {
			if cues := cuesByShow[subscription.show]; len(cues) > 0 {
				f.log.addFetchedCues(subscription.show, cues)
				subscription.addCues(cues)
			}
		}
	})
}

// listCuesAt calls all addresses, and onAnswer, concurrently. The node already logs a store that it cannot reach.
func (l *Log) listCuesAt(
	ctx context.Context, addresses, shows []string, onAnswer func(cuesByShow map[string][]cue.Cue),
) (answerCount int) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var count atomic.Int64
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			cuesByShow, err := rpc.Call[[]string, map[string][]cue.Cue](ctx, l.rpcClient, address, listCuesPath, shows)
			if err == nil {
				count.Add(1)
				onAnswer(cuesByShow)
			}
		})
	}
	calls.Wait()
	return int(count.Load())
}

// FetchCues returns the unexpired cues of show on the first majority of the stores, or else on all that answer.
func (l *Log) FetchCues(ctx context.Context, show string) (cues []cue.Cue) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	answerCount := 0
	l.listCuesAt(ctx, l.storeAddresses, []string{show}, func(cuesByShow map[string][]cue.Cue) {
		mutex.Lock()
		defer mutex.Unlock()
		cues = cue.Merge(time.Time{}, cues, cuesByShow[show])
		if answerCount++; answerCount == l.QuorumSize() {
			cancel()
		}
	})
	return cues
}

func (l *Log) addFetchedCues(show string, cues []cue.Cue) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fetchedCues[show] = cue.Merge(time.Now(), l.fetchedCues[show], cues)
}

func (l *Log) removeExpiredFetchedCues() {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.fetchedCues, func(_ string, cues []cue.Cue) bool {
		return !slices.ContainsFunc(cues, func(c cue.Cue) bool { return !c.IsExpired(now) })
	})
}

func (l *Log) handleListCues(_ context.Context, shows []string) (map[string][]cue.Cue, error) {
	now := l.RegionTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cuesByShow := map[string][]cue.Cue{}
	for _, show := range shows {
		if cues := cue.Merge(now, l.cues[show], l.fetchedCues[show]); len(cues) > 0 {
			cuesByShow[show] = cues
		}
	}
	return cuesByShow, nil
}
