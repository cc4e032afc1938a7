package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	cueExportInterval  = 5 * time.Second
	cueTransferTimeout = 5 * time.Second
	// importRetryInterval is below the time in which a show's last two old directory relays can be replaced.
	importRetryInterval = 100 * time.Millisecond
	// cueExporterCount is the number of relays, and of gateways, that send the logged cues.
	cueExporterCount = 2
	// importRequestInterval is the least time between one node's successful import requests for a show.
	importRequestInterval = time.Minute
	maxRecordedShowCount  = 10_000
	// maxTransferCallCount limits the concurrent calls to each relay.
	maxTransferCallCount = 8
)

// CueTransfer preserves cues while the region has relays of version 0.2.0, which keep them only in memory. For a
// rollback, it sends them the show log's cues. For an upgrade, it asks a newer relay to import the cues of each show that
// this node has looked up only at such relays. Without such relays it calls no node. It is safe for concurrent use.
type CueTransfer struct {
	directory    DirectoryClient
	fetchAllCues func(context.Context) map[string][]cue.Cue
	requestDue   chan struct{}

	mutex sync.Mutex
	// requestTimes maps each recorded show to the time of its import request, or to zero until that has succeeded.
	requestTimes map[string]time.Time
}

// NewCueTransfer returns a CueTransfer for a relay or gateway. fetchAllCues is that of showlog.Log. Call Run next.
func NewCueTransfer(directory DirectoryClient, fetchAllCues func(context.Context) map[string][]cue.Cue) *CueTransfer {
	return &CueTransfer{
		directory: directory, fetchAllCues: fetchAllCues, requestDue: make(chan struct{}, 1), requestTimes: map[string]time.Time{},
	}
}

// RecordLookup records show if none of its directory relays can import its cues. It does not block.
func (t *CueTransfer) RecordLookup(show string) {
	if count := len(t.directory.ListCueHolders(show)); count == 0 || count < len(listReplicas(t.directory.Members, show)) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isRecorded := t.requestTimes[show]; !isRecorded && len(t.requestTimes) < maxRecordedShowCount {
		t.requestTimes[show] = time.Time{}
		select {
		case t.requestDue <- struct{}{}:
		default:
		}
	}
}

// Run repeats both parts of TransferCues until ctx ends.
func (t *CueTransfer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { periodic.Run(ctx, cueExportInterval, func() { t.exportCues(ctx) }) })
	var retryDue <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.requestDue:
		case <-retryDue:
		}
		if shows := t.listPendingShows(); len(shows) > 0 {
			t.requestImports(ctx, shows)
			retryDue = time.After(importRetryInterval)
		}
	}
}

// TransferCues is for a node that exits, because it may be the last one that can read the show log.
func (t *CueTransfer) TransferCues(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cueTransferTimeout)
	defer cancel()
	t.exportCues(ctx)
	t.requestImports(ctx, t.listPendingShows())
}

func (t *CueTransfer) exportCues(ctx context.Context) {
	if !t.isExporter() {
		return
	}
	listsByAddress := map[string][]CueList{}
	for show, cues := range t.fetchAllCues(ctx) {
		for _, holder := range t.directory.ListCueHolders(show) {
			listsByAddress[holder.NodeAddress] = append(listsByAddress[holder.NodeAddress], CueList{Show: show, Cues: cues, IsStored: true})
		}
	}
	t.sendToRelays(ctx, listsByAddress)
}

func (t *CueTransfer) requestImports(ctx context.Context, shows []string) {
	importers := slices.DeleteFunc(slices.Clone(t.directory.Members.GetSnapshot().Members),
		func(member membership.Member) bool { return !member.ReadsBundles })
	listsByAddress := map[string][]CueList{}
	for _, show := range shows {
		for _, importer := range rendezvous.HashShow(show).RankMembers(importers, 1, (*membership.Member).IsActiveRelay) {
			listsByAddress[importer.NodeAddress] = append(listsByAddress[importer.NodeAddress], CueList{Show: show})
		}
	}
	t.sendToRelays(ctx, listsByAddress)
}

func (t *CueTransfer) sendToRelays(ctx context.Context, listsByAddress map[string][]CueList) {
	ctx, cancel := context.WithTimeout(ctx, cueTransferTimeout)
	defer cancel()
	var relays sync.WaitGroup
	for address, lists := range listsByAddress {
		relays.Go(func() { t.sendLists(ctx, address, lists) })
	}
	relays.Wait()
}

// sendLists ignores errors, because Run repeats the calls.
func (t *CueTransfer) sendLists(ctx context.Context, address string, lists []CueList) {
	var calls errgroup.Group
	calls.SetLimit(maxTransferCallCount)
	for _, list := range lists {
		calls.Go(func() error {
			if _, err := t.directory.callRelay(ctx, &membership.Member{NodeAddress: address}, list); err == nil && !list.IsStored {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				t.requestTimes[list.Show] = time.Now()
			}
			return nil
		})
	}
	_ = calls.Wait()
}

// listPendingShows returns the shows that need an import request, and removes the obsolete ones.
func (t *CueTransfer) listPendingShows() (shows []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.requestTimes, func(show string, requestTime time.Time) bool {
		if requestTime.IsZero() {
			shows = append(shows, show)
			return false
		}
		return time.Since(requestTime) >= importRequestInterval
	})
	return shows
}

// isExporter reports whether the region has a relay of version 0.2.0, and this node has one of the cueExporterCount
// lowest IDs among the newer nodes of its role.
func (t *CueTransfer) isExporter() bool {
	self, hasHolder, lowerIDCount := t.directory.Members.GetSelf(), false, 0
	for _, member := range t.directory.Members.GetSnapshot().Members {
		hasHolder = hasHolder || member.IsActiveRelay() && !member.ReadsBundles
		if member.Role == self.Role && member.ReadsBundles && member.ID < self.ID {
			lowerIDCount++
		}
	}
	return hasHolder && lowerIDCount < cueExporterCount
}
