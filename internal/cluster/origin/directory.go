package origin

import (
	"maps"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	directoryReplicaCount = 3
	watchLifetime         = 3*RefreshInterval + time.Second
	// RecordRetention is how long a dead record remains, so that the next origin exceeds its generation
	// even with a clock that is this far behind.
	RecordRetention = time.Hour
)

type watchRequest struct {
	Show    string      `json:"show"`
	Watcher ids.RelayID `json:"watcher"`
}

// Directory is a relay's share of its region's origin records.
type Directory struct {
	members     membership.Region
	self        membership.Member
	reportNewer func(region string, newer Announcement)
	findEndTime EndTimeLookup

	mutex   sync.Mutex
	entries map[string]*directoryEntry
	handoff handoffState
	// gatewayAbsenceTime is when the region last had no gateway.
	gatewayAbsenceTime time.Time
}

type directoryEntry struct {
	record        CachedRecord
	watchExpiries map[ids.RelayID]time.Time
	// nextLookupTime is when TakeUnconfirmedShows may return the show again.
	nextLookupTime time.Time
	// pastHosts is in the order of the generations.
	pastHosts []PastHost
}

// NewDirectory returns a Directory that already answers. It calls reportNewer when an origin of another region
// announces a record that is superseded, which that origin cannot learn by watching its own region. It calls
// reportWatch after each watch of a show.
func NewDirectory(
	members membership.Region, reportNewer func(region string, newer Announcement), reportWatch func(show string),
	findEndTime EndTimeLookup,
) *Directory {
	d := &Directory{
		members: members, self: members.GetSelf(), reportNewer: reportNewer, entries: map[string]*directoryEntry{},
		findEndTime: findEndTime,
	}
	d.handoff.settled = members.GetSnapshot()
	d.handoff.latest = d.handoff.settled
	membership.HandleJSON(members, membership.KindOriginAnnouncement, d.handleAnnouncement)
	membership.HandleJSON(members, membership.KindOriginWatch, func(now time.Time, request watchRequest) {
		d.handleWatch(now, request)
		reportWatch(request.Show)
	})
	return d
}

// Announce sends a record to its replicas.
func (d *Directory) Announce(announcement Announcement) {
	sendToReplicas(d.members, announcement.Show, membership.KindOriginAnnouncement, announcement)
}

// WatchRecord asks the replicas for the record of show and its changes, as messages of membership.KindOriginAnswer.
func WatchRecord(members membership.Region, show string) {
	sendToReplicas(members, show, membership.KindOriginWatch, watchRequest{show, members.GetSelf().ID})
}

// listReplicas returns the relays that hold the record of show.
func listReplicas(members membership.Region, show string) []*membership.Member {
	return rendezvous.HashShow(show).RankMembers(
		members.GetSnapshot().Members, directoryReplicaCount, (*membership.Member).IsActiveRelay)
}

func sendToReplicas(members membership.Region, show string, kind byte, message any) {
	payload := membership.EncodeJSON(message)
	for _, replica := range listReplicas(members, show) {
		members.SendMessage(replica.ID, kind, payload)
	}
}

func (d *Directory) getOrCreateEntry(show string) *directoryEntry {
	entry := d.entries[show]
	if entry == nil {
		entry = &directoryEntry{watchExpiries: map[ids.RelayID]time.Time{}}
		entry.record.Show = show
		d.entries[show] = entry
	}
	return entry
}

func (d *Directory) handleAnnouncement(now time.Time, received Announcement) {
	newest := d.mergeAnnouncement(now, received)
	isLive := !received.Ended && received.Lifetime > 0
	if isLive && received.Origin.Region != d.self.Region && received.CompareVersion(&newest.Record) < 0 {
		d.reportNewer(received.Origin.Region, newest)
	}
}

func (d *Directory) mergeAnnouncement(now time.Time, received Announcement) (newest Announcement) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.getOrCreateEntry(received.Show)
	if received.Generation > entry.record.Generation && entry.record.Origin.Region == d.self.Region &&
		entry.record.MediaAddress.IsValid() { // A record without an address has come from the show log.
		entry.recordPastHost(now, &received.Record, d.findEndTime)
	}
	changeCount := entry.record.Activity.ChangeCount
	hasNewToken := received.hasLaterReplacement(&entry.record.Record)
	hasChanged := entry.record.MergeAnnouncement(now, received)
	newest = entry.record.MakeAnnouncement(now)
	if !hasChanged && !hasNewToken && newest.Activity.ChangeCount == changeCount {
		return newest
	}
	payload := membership.EncodeJSON(newest)
	for watcher := range entry.watchExpiries {
		d.members.SendMessage(watcher, membership.KindOriginAnswer, payload)
	}
	if newest.Origin.Region != d.self.Region {
		// The origin's region may have no gateway to report the change.
		for _, gateway := range listGateways(d.members.GetSnapshot()) {
			d.members.SendMessage(gateway.ID, membership.KindOriginAnswer, payload)
		}
	}
	return newest
}

func (d *Directory) handleWatch(now time.Time, request watchRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.getOrCreateEntry(request.Show)
	entry.watchExpiries[request.Watcher] = now.Add(watchLifetime)
	answer := membership.EncodeJSON(entry.record.MakeAnnouncement(now))
	d.members.SendMessage(request.Watcher, membership.KindOriginAnswer, answer)
}

// FindRecord returns the record of show, which has generation 0 if there is none.
func (d *Directory) FindRecord(now time.Time, show string) Announcement {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.getOrCreateEntry(show).record.MakeAnnouncement(now)
}

// RemoveExpired forgets old watches and records.
func (d *Directory) RemoveExpired(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	earliestTime := now.Add(-d.pickPastHostRetention(now))
	maps.DeleteFunc(d.entries, func(_ string, entry *directoryEntry) bool {
		entry.removePastHosts(earliestTime)
		maps.DeleteFunc(entry.watchExpiries, func(_ ids.RelayID, expiry time.Time) bool {
			return now.After(expiry)
		})
		return len(entry.watchExpiries) == 0 && now.Sub(entry.record.Expiry) > RecordRetention
	})
}
