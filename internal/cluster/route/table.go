package route

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// Table holds the newest known route of every show. It is safe for concurrent use.
type Table struct {
	// self is nil on a node that is no relay.
	self *Origin

	mutex sync.RWMutex
	// entries has the AliveTime only of a route that has ended. That of any other is its origin's.
	entries     map[string]*Entry
	origins     map[OriginID]*originState
	guests      map[string]*guestIndex
	peers       map[*peer]struct{}
	subscribers []func(shows []string)
}

// originState says that the table has each change of the origin up to sequence, or a route that supersedes it.
type originState struct {
	*Origin
	sequence  uint64
	aliveTime time.Time
	// delay is the origin's own network delay at its latest heartbeat.
	delay time.Duration
	// openRouteCount counts the origin's routes in the table that have not ended.
	openRouteCount int
}

// NewTable returns the empty table of the node self.
func NewTable(self membership.Member) *Table {
	t := &Table{entries: map[string]*Entry{}, origins: map[OriginID]*originState{}, peers: map[*peer]struct{}{}}
	t.guests = map[string]*guestIndex{}
	if len(self.MediaAddresses) > 0 {
		t.self = &Origin{
			NodeID: NodeID{self.Region, self.ID}, ID: OriginID(rand.Uint64()), Name: self.Name, Zone: self.Zone,
			MediaAddress: self.PickInternalAddress(), BackboneAddress: self.PickBackboneAddress(),
		}
	}
	return t
}

// Subscribe calls notify with the shows whose routes have changed, other than by their expiry or by Publish. It is called
// concurrently, without the table's lock, and must not block.
func (t *Table) Subscribe(notify func(shows []string)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers = append(t.subscribers, notify)
}

// Find returns the route of show, which has generation 0 if there is none.
func (t *Table) Find(show string) Entry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if entry := t.entries[show]; entry != nil {
		return t.addAliveTime(entry)
	}
	return Entry{Route: Route{Show: show}}
}

func (t *Table) addAliveTime(stored *Entry) Entry {
	entry := *stored
	if !entry.HasEnded {
		origin := t.origins[entry.Origin.ID]
		entry.AliveTime, entry.OriginDelay = origin.aliveTime, origin.delay
	}
	return entry
}

// ListLive returns the live routes in no order.
func (t *Table) ListLive(now time.Time) (live []Entry) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, stored := range t.entries {
		if entry := t.addAliveTime(stored); entry.IsLive(now) {
			live = append(live, entry)
		}
	}
	return live
}

// CountLiveShows returns the number of live routes of each origin that has one. Its cost does not grow with the routes.
func (t *Table) CountLiveShows(now time.Time) map[*Origin]int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	counts := map[*Origin]int{}
	for _, origin := range t.origins {
		if origin.openRouteCount > 0 && now.Sub(origin.aliveTime) < Lifetime {
			counts[origin.Origin] = origin.openRouteCount
		}
	}
	return counts
}

// CountRoutes includes the dead ones.
func (t *Table) CountRoutes() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.entries)
}

// Publish makes this relay the origin of entry, and returns it with its Origin, Sequence and AliveTime. It has no
// effect on a table that holds a higher generation.
func (t *Table) Publish(now time.Time, entry Entry) Entry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	self := t.origins[t.self.ID]
	if self == nil {
		self = &originState{Origin: t.self}
		t.origins[self.ID] = self
	}
	t.advanceOrigin(self, self.sequence+1, now)
	entry.Origin, entry.Sequence, entry.AliveTime = t.self, self.sequence, now
	t.mergeEntry(entry)
	return entry
}

// recordHeartbeat does nothing before the first Publish. The heartbeat leaves with each link's next keepalive.
func (t *Table) recordHeartbeat(now time.Time, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.self != nil && t.origins[t.self.ID] != nil {
		self := t.origins[t.self.ID]
		self.delay = delay
		t.advanceOrigin(self, self.sequence+1, now)
	}
}

// advanceOrigin requires mutex.
func (t *Table) advanceOrigin(origin *originState, sequence uint64, aliveTime time.Time) {
	origin.sequence, origin.aliveTime = sequence, aliveTime
	for peer := range t.peers {
		peer.changedOrigins[origin.ID] = struct{}{}
	}
}

// mergeEntry requires mutex, and reports whether entry is new.
func (t *Table) mergeEntry(entry Entry) bool {
	present := t.entries[entry.Show]
	if present != nil && !entry.Supersedes(&present.Route) {
		return false
	}
	if present != nil && !present.HasEnded {
		t.origins[present.Origin.ID].openRouteCount--
	}
	if !entry.HasEnded {
		t.origins[entry.Origin.ID].openRouteCount++
	}
	t.indexGuest(present, &entry)
	t.entries[entry.Show] = &entry
	for peer := range t.peers {
		peer.addChange(&entry)
	}
	return true
}

// removeExpired forgets the routes that have been dead for Retention. An origin goes together with all its routes, so a
// later link brings them all back.
func (t *Table) removeExpired(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isExpired := func(origin *originState) bool {
		return now.Sub(origin.aliveTime) > Retention && origin.Origin != t.self
	}
	for show, entry := range t.entries {
		if isExpired(t.origins[entry.Origin.ID]) || entry.HasEnded && now.Sub(entry.AliveTime) > Retention {
			delete(t.entries, show)
		}
	}
	t.removeExpiredGuests(now)
	for id, origin := range t.origins {
		if isExpired(origin) {
			delete(t.origins, id)
			for peer := range t.peers {
				delete(peer.sequences, id)
			}
		}
	}
}
