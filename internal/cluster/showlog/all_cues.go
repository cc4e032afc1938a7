package showlog

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	listCueShowsPath = "/v1/shows/list-cue-shows"
	// maxShowsPerFetch keeps an answer below the size limit of an RPC.
	maxShowsPerFetch = 256
)

// handleListCueShows returns the shows that have an unexpired cue.
func (l *Log) handleListCueShows(context.Context, struct{}) ([]string, error) {
	now := l.RegionTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(l.cues)), func(show string) bool {
		return !slices.ContainsFunc(l.cues[show], func(c cue.Cue) bool { return !c.IsExpired(now) })
	}), nil
}

// FetchAllCues returns the unexpired cues of all shows in this copy, and on the stores that answer within fetchTimeout.
func (l *Log) FetchAllCues(ctx context.Context) map[string][]cue.Cue {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	localShows, _ := l.handleListCueShows(ctx, struct{}{})
	allCues, _ := l.handleListCues(ctx, localShows)
	var mutex sync.Mutex
	addCues := func(cuesByShow map[string][]cue.Cue) {
		mutex.Lock()
		defer mutex.Unlock()
		for show, cues := range cuesByShow {
			allCues[show] = cue.Merge(l.RegionTime(), allCues[show], cues)
		}
	}
	var calls sync.WaitGroup
	for _, address := range l.storeAddresses {
		calls.Go(func() {
			shows, _ := rpc.Call[struct{}, []string](ctx, l.rpcClient, address, listCueShowsPath, struct{}{})
			for batch := range slices.Chunk(shows, maxShowsPerFetch) {
				l.listCuesAt(ctx, []string{address}, batch, addCues)
			}
		})
	}
	calls.Wait()
	return allCues
}
