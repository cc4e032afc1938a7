package showlog

import (
	"context"
	"maps"
	"slices"
	"sync"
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
)

// CueFollower fetches the cues of all hosts of one relay, with one call to each store. It is safe for concurrent use.
type CueFollower struct {
	log      *Log
	fetchDue chan struct{}

	mutex         sync.Mutex
	subscriptions map[*cueSubscription]struct{}
}

type cueSubscription struct {
	show    string
	addCues func([]cue.Cue)
}

// NewCueFollower returns a CueFollower that calls the stores of log. Call Run next.
func NewCueFollower(log *Log) *CueFollower {
	return &CueFollower{log: log, fetchDue: make(chan struct{}, 1), subscriptions: map[*cueSubscription]struct{}{}}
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
		var nextFetch <-chan time.Time
		if len(subscriptions) > 0 {
			for _, address := range f.log.storeAddresses {
				fetches.Go(func() { f.fetchCues(ctx, address, subscriptions) })
			}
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

func (f *CueFollower) fetchCues(ctx context.Context, address string, subscriptions []*cueSubscription) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	shows := make([]string, len(subscriptions))
	for index, subscription := range subscriptions {
		shows[index] = subscription.show
	}
	// The next fetch is the retry, and the node already logs a store that it cannot reach.
	cuesByShow, _ := rpc.Call[[]string, map[string][]cue.Cue](ctx, f.log.rpcClient, address, listCuesPath, shows)
	for _, subscription := range subscriptions {
		if cues := cuesByShow[subscription.show]; len(cues) > 0 {
			subscription.addCues(cues)
		}
	}
}

func (l *Log) handleListCues(_ context.Context, shows []string) (map[string][]cue.Cue, error) {
	now := l.RegionTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cuesByShow := map[string][]cue.Cue{}
	for _, show := range shows {
		if cues := cue.Merge(now, l.cues[show], nil); len(cues) > 0 {
			cuesByShow[show] = cues
		}
	}
	return cuesByShow, nil
}
