package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
)

// This file finds a record that the local directory lacks. An origin announces only to the regions and peers of its
// configuration, so a missing announcement does not show that a host is absent.

const (
	// LookupPath is the node RPC by which other regions read the records of a list of shows.
	LookupPath = "/v1/origin/lookup"
	// formerReplicaTimeout is how long an empty lookup waits for the relays that ranked highest before others joined.
	formerReplicaTimeout = 150 * time.Millisecond
	lookupHedgeDelay     = 200 * time.Millisecond
	// stateLookupTimeout allows a first call to another region.
	stateLookupTimeout   = time.Second
	maxConcurrentLookups = 32
)

var errCutOff = errors.New("this node is cut off from most of its region")

// lookUpRecord returns what the region knows of show. It fails if a record that is not live may be outdated.
func (c DirectoryClient) lookUpRecord(ctx context.Context, show string) (record CachedRecord, err error) {
	ranked := rendezvous.HashShow(show).RankMembers(
		c.Members.GetSnapshot().Members, 2*directoryReplicaCount, (*membership.Member).IsActiveRelay)
	replicas := ranked[:min(len(ranked), directoryReplicaCount)]
	answerCount, failure := c.mergeRecords(ctx, &record, show, replicas, exchangeQuorum)
	if record.Generation == 0 {
		ctx, cancel := context.WithTimeout(ctx, formerReplicaTimeout)
		defer cancel()
		_, _ = c.mergeRecords(ctx, &record, show, ranked, len(ranked))
	}
	switch {
	case record.IsLive(time.Now()):
		return record, nil
	case answerCount <= len(replicas)/2:
		return record, failure
	case c.IsCutOff():
		return record, errCutOff
	default:
		return record, nil
	}
}

// HandleLookup serves LookupPath. It omits the shows without a record.
func (c DirectoryClient) HandleLookup(ctx context.Context, shows []string) (announcements []Announcement, err error) {
	records := make([]CachedRecord, len(shows))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for index, show := range shows {
		lookups.Go(func() (err error) {
			records[index], err = c.lookUpRecord(ctx, show)
			return err
		})
	}
	err = lookups.Wait()
	for index := range records {
		if record := &records[index]; record.IsLive(time.Now()) || (record.Generation != 0 && err == nil) {
			announcements = append(announcements, record.MakeAnnouncement(time.Now()))
		}
	}
	if len(announcements) > 0 {
		return announcements, nil
	}
	return nil, err
}

// LookUpInOtherRegions calls handle, one call at a time, with each record that another region has of shows. It returns
// the regions that did not answer.
func (c DirectoryClient) LookUpInOtherRegions(
	ctx context.Context, shows []string, handle func(Announcement),
) (silentRegions []string) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for region, addresses := range c.PeerRegions {
		calls.Go(func() {
			announcements, err := rpc.CallHedged[[]string, []Announcement](
				ctx, c.RPCClient, addresses, LookupPath, shows, lookupHedgeDelay)
			mutex.Lock()
			defer mutex.Unlock()
			// A region that does not serve LookupPath yet is known by its announcements alone.
			refusal, isRefusal := errors.AsType[*rpc.Error](err)
			if err != nil && (!isRefusal || refusal.Status != http.StatusNotFound) {
				silentRegions = append(silentRegions, region)
			}
			for _, announcement := range announcements {
				handle(announcement)
			}
		})
	}
	calls.Wait()
	return silentRegions
}

// FetchShowState returns the state of show, and asks the other regions unless it is live. isPresumed means that the
// state rests on the silence of a region, which may be dead or cut off.
func (c DirectoryClient) FetchShowState(
	ctx context.Context, show string, isShowEnded EndCheck,
) (state control.ShowState, isPresumed bool, err error) {
	record, err := c.lookUpRecord(ctx, show)
	var silentRegions []string
	if record.ShowState(time.Now(), isShowEnded) != control.ShowStateLive {
		ctx, cancel := context.WithTimeout(ctx, stateLookupTimeout)
		defer cancel()
		silentRegions = c.LookUpInOtherRegions(ctx, []string{show}, func(received Announcement) {
			record.MergeAnnouncement(time.Now(), received)
			if record.ShowState(time.Now(), isShowEnded) == control.ShowStateLive {
				cancel()
			}
		})
	}
	now := time.Now()
	state = record.ShowState(now, isShowEnded)
	switch {
	case record.IsLive(now) || record.IsEndedByOperator(isShowEnded):
		return state, false, nil
	case err != nil:
		return control.ShowStateUnknown, false, fmt.Errorf("look up show %q: %w", show, err)
	case record.Generation == 0:
		return state, len(silentRegions) > 0, nil
	default:
		return state, slices.Contains(silentRegions, record.Origin.Region), nil
	}
}

// ListUnconfirmedShows returns the watched shows for which this relay ranks highest, and whose origin, if there is one,
// has missed an announcement.
func (d *Directory) ListUnconfirmedShows(now time.Time) (shows []string) {
	d.mutex.Lock()
	for show, entry := range d.entries {
		dueTime := entry.record.AliveTime().Add(RemoteRefreshInterval + RefreshInterval)
		if len(entry.watchExpiries) > 0 && (entry.record.Ended || now.After(dueTime)) {
			shows = append(shows, show)
		}
	}
	d.mutex.Unlock()
	return slices.DeleteFunc(shows, func(show string) bool {
		replicas := listReplicas(d.members, show)
		return len(replicas) == 0 || replicas[0].ID != d.self.ID
	})
}
