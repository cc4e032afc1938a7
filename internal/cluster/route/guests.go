package route

import (
	"cmp"
	"slices"
	"time"
)

// MaxArrivalDelay is how long a request for a guest waits for the guest's route. The list that names the guest travels
// with its parent's frames, which can be faster.
const MaxArrivalDelay = time.Second

// guestIndex holds the routes that name one parent, and have not ended.
type guestIndex struct {
	shows []string
	// changeTime is the AliveTime of the latest route that has entered or left. An empty index stays for Retention.
	changeTime time.Time
}

// indexGuest requires mutex. previous is nil for a show's first route.
func (t *Table) indexGuest(previous, next *Entry) {
	if previous != nil && previous.Parent != "" {
		index := t.guests[previous.Parent]
		index.shows = slices.DeleteFunc(index.shows, func(show string) bool { return show == next.Show })
		index.changeTime = next.AliveTime
	}
	if next.Parent != "" {
		index := cmp.Or(t.guests[next.Parent], &guestIndex{})
		if !next.HasEnded {
			index.shows = append(index.shows, next.Show)
		}
		index.changeTime, t.guests[next.Parent] = next.AliveTime, index
	}
}

// removeExpiredGuests requires mutex, and follows the removal of the expired routes.
func (t *Table) removeExpiredGuests(now time.Time) {
	parents := map[string]bool{}
	for _, entry := range t.entries {
		parents[entry.Parent] = true
	}
	for parent, index := range t.guests {
		index.shows = slices.DeleteFunc(index.shows, func(show string) bool { return t.entries[show] == nil })
		if !parents[parent] && now.Sub(index.changeTime) > Retention {
			delete(t.guests, parent)
		}
	}
}

// ListGuests returns the live routes whose Parent is parent, in the order of their publishers' first offers. hasHadGuests
// is true for at least Retention after the last.
func (t *Table) ListGuests(now time.Time, parent string) (guests []Entry, hasHadGuests bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	index := t.guests[parent]
	if index == nil {
		return nil, false
	}
	for _, show := range index.shows {
		if entry := t.addAliveTime(t.entries[show]); entry.IsLive(now) {
			guests = append(guests, entry)
		}
	}
	slices.SortFunc(guests, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Publisher, b.Publisher), cmp.Compare(a.Show, b.Show))
	})
	return guests, true
}

// FindLiveParent returns "" unless show is a live guest.
func (t *Table) FindLiveParent(show string) string {
	if entry := t.Find(show); entry.Parent != "" && entry.IsLive(time.Now()) {
		return entry.Parent
	}
	return ""
}

// WaitUntilLive returns the route of show as soon as it is live, or after MaxArrivalDelay.
func (t *Table) WaitUntilLive(show string) Entry {
	const pollInterval = 20 * time.Millisecond
	for deadline := time.Now().Add(MaxArrivalDelay); ; time.Sleep(pollInterval) {
		if entry, now := t.Find(show), time.Now(); entry.IsLive(now) || now.After(deadline) {
			return entry
		}
	}
}
