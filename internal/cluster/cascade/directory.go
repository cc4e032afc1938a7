package cascade

import (
	"maps"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	directoryReplicaCount = 3
	watchLifetime         = 3*refreshInterval + time.Second
	// recordRetention is how long a dead record remains, so that the next origin exceeds its generation
	// even with a clock that is this far behind.
	recordRetention = time.Hour
)

type watchRequest struct {
	Show    string          `json:"show"`
	Watcher control.RelayID `json:"watcher"`
}

// directory is a relay's share of its region's origin records.
type directory struct {
	members Membership
	mutex   sync.Mutex
	entries map[string]*directoryEntry
}

type directoryEntry struct {
	record        cachedRecord
	watchExpiries map[control.RelayID]time.Time
}

func newDirectory(members Membership) *directory {
	d := &directory{members: members, entries: map[string]*directoryEntry{}}
	handleMessages(members, membership.KindOriginAnnouncement, d.handleAnnouncement)
	handleMessages(members, membership.KindOriginWatch, d.handleWatch)
	return d
}

// sendToReplicas sends message to the relays that hold the record of show.
func (d *directory) sendToReplicas(show string, kind byte, message any) {
	payload := encodeMessage(message)
	for _, replica := range hashShow(show).rankMembers(d.members.GetSnapshot().Members, directoryReplicaCount, isActiveRelay) {
		d.members.SendMessage(replica.ID, kind, payload)
	}
}

func (d *directory) getOrCreateEntry(show string) *directoryEntry {
	entry := d.entries[show]
	if entry == nil {
		entry = &directoryEntry{watchExpiries: map[control.RelayID]time.Time{}}
		entry.record.Show = show
		d.entries[show] = entry
	}
	return entry
}

func (d *directory) handleAnnouncement(now time.Time, received announcement) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.getOrCreateEntry(received.Show)
	if entry.record.mergeAnnouncement(now, received) {
		payload := encodeMessage(entry.record.makeAnnouncement(now))
		for watcher := range entry.watchExpiries {
			d.members.SendMessage(watcher, membership.KindOriginAnswer, payload)
		}
	}
}

func (d *directory) handleWatch(now time.Time, request watchRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.getOrCreateEntry(request.Show)
	entry.watchExpiries[request.Watcher] = now.Add(watchLifetime)
	d.members.SendMessage(request.Watcher, membership.KindOriginAnswer, encodeMessage(entry.record.makeAnnouncement(now)))
}

func (d *directory) removeExpired(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.entries, func(_ string, entry *directoryEntry) bool {
		maps.DeleteFunc(entry.watchExpiries, func(_ control.RelayID, expiry time.Time) bool { return now.After(expiry) })
		return len(entry.watchExpiries) == 0 && now.Sub(entry.record.expiry) > recordRetention
	})
}
