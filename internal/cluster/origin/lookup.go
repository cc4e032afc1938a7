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

	"github.com/liverelay/liverelay/internal/access/auth"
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
	// LoggedRecordsPath is the same for what a store's show log says, which survives a restart of all relays.
	LoggedRecordsPath = "/v1/origin/logged"
	// StoreRecordsPath passes an origin's announcements to a store, which adds them to its answers at LoggedRecordsPath.
	StoreRecordsPath = "/v1/origin/store"
	// logLookupTimeout lets a state's lookup pass one silent store within a second.
	logLookupTimeout = 2 * lookupHedgeDelay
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

// IsTokenReplaced reports whether a new host with identity would wait. hasAnswer is false if no relay has answered
// before ctx ends.
func (c DirectoryClient) IsTokenReplaced(ctx context.Context, show string, identity auth.Identity) (isReplaced, hasAnswer bool) {
	record, _ := c.lookUpRecord(ctx, show) // An outdated record still lists the token.
	return record.listsReplacedToken(time.Now(), &Host{Identity: identity}), !record.Expiry.IsZero()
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

// lookUpInOtherRegions calls handle, one call at a time, with each record that another region has of shows. It returns
// the regions that did not answer.
func (c DirectoryClient) lookUpInOtherRegions(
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
			if !isLookupAnswered(err) {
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

// FetchLoggedRecords returns the records of shows that one store derives from its show log.
func (c DirectoryClient) FetchLoggedRecords(ctx context.Context, shows []string) (_ []Announcement, hasAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, logLookupTimeout)
	defer cancel()
	records, err := rpc.CallHedged[[]string, []Announcement](
		ctx, c.RPCClient, c.StoreAddresses, LoggedRecordsPath, shows, lookupHedgeDelay)
	return records, isLookupAnswered(err)
}

// isLookupAnswered takes status 404 for an empty answer, because nodes of earlier releases serve no lookup.
func isLookupAnswered(err error) bool {
	refusal, isRefusal := errors.AsType[*rpc.Error](err)
	return err == nil || isRefusal && refusal.Status == http.StatusNotFound
}

// RestoreRecords gives directory the records of shows from the other regions, or else from the show log.
func (c DirectoryClient) RestoreRecords(ctx context.Context, directory *Directory, shows []string) {
	isFound := map[string]bool{}
	c.lookUpInOtherRegions(ctx, shows, func(received Announcement) {
		isFound[received.Show] = true
		directory.Announce(received)
	})
	shows = slices.DeleteFunc(slices.Clone(shows), func(show string) bool {
		return isFound[show] || directory.FindRecord(time.Now(), show).Generation != 0
	})
	if len(shows) == 0 {
		return
	}
	records, _ := c.FetchLoggedRecords(ctx, shows)
	for _, logged := range records {
		directory.Announce(logged)
	}
}

// FetchShowState returns the state of show, and asks the other regions unless it is live. isPresumed means that the
// state rests on the silence of a region or of the stores, which may be dead or cut off.
func (c DirectoryClient) FetchShowState(
	ctx context.Context, show string, isShowEnded EndCheck,
) (state control.ShowState, isPresumed bool, err error) {
	record, err := c.lookUpRecord(ctx, show)
	var silentRegions []string
	if record.ShowState(time.Now(), isShowEnded) != control.ShowStateLive {
		ctx, cancel := context.WithTimeout(ctx, stateLookupTimeout)
		defer cancel()
		silentRegions = c.lookUpInOtherRegions(ctx, []string{show}, func(received Announcement) {
			record.MergeAnnouncement(time.Now(), received)
			if record.ShowState(time.Now(), isShowEnded) == control.ShowStateLive {
				cancel()
			}
		})
	}
	hasStoreAnswer := false
	if record.Generation == 0 && err == nil {
		var records []Announcement
		records, hasStoreAnswer = c.FetchLoggedRecords(ctx, []string{show})
		for _, logged := range records {
			record.MergeAnnouncement(time.Now(), logged)
		}
	}
	now := time.Now()
	state = record.ShowState(now, isShowEnded)
	switch {
	case record.IsLive(now) || record.IsEndedByOperator(isShowEnded):
		return state, false, nil
	case err != nil:
		return control.ShowStateUnknown, false, fmt.Errorf("look up show %q: %w", show, err)
	case record.Generation == 0:
		return state, len(silentRegions) > 0 || !hasStoreAnswer, nil
	default:
		return state, slices.Contains(silentRegions, record.Origin.Region), nil
	}
}

// TakeUnconfirmedShows returns the watched shows for which this relay ranks highest, and whose origin, if there is one,
// has missed an announcement. It returns each once in a RemoteRefreshInterval.
func (d *Directory) TakeUnconfirmedShows(now time.Time) (shows []string) {
	d.mutex.Lock()
	for show, entry := range d.entries {
		dueTime := entry.record.AliveTime().Add(announcementTimeout)
		if len(entry.watchExpiries) > 0 && (entry.record.Ended || now.After(dueTime)) && !now.Before(entry.nextLookupTime) {
			entry.nextLookupTime = now.Add(RemoteRefreshInterval)
			shows = append(shows, show)
		}
	}
	d.mutex.Unlock()
	return slices.DeleteFunc(shows, func(show string) bool {
		replicas := listReplicas(d.members, show)
		return len(replicas) == 0 || replicas[0].ID != d.self.ID
	})
}
