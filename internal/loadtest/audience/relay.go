package audience

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// Relay is one relay as its viewers see it.
type Relay struct {
	Index   record.NodeIndex
	ID      ids.RelayID
	Region  int
	Address netip.AddrPort
	// Host is the index of the relay's machine.
	Host int
	// IsRandomTarget is true if a fault with a random target is going to hit the relay.
	IsRandomTarget bool
	// UplinkBlockCount is the number of faults that now drop the viewers' packets to the relay.
	UplinkBlockCount atomic.Int32
	// EgressLimit is the queue that the relay's packets to viewers now share, or nil.
	EgressLimit atomic.Pointer[link.Bottleneck]

	mutex        sync.Mutex
	viewerCounts map[int]int // By show.
	resumeTimes  []time.Time
}

// CountViewers returns how many viewers were last admitted by the relay.
func (r *Relay) CountViewers() int { return int(r.SumViewers(func(int) float64 { return 1 })) }

// SumViewers adds up a value of each viewer's show, over the viewers that were last admitted by the relay.
func (r *Relay) SumViewers(getValue func(show int) float64) (sum float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for show, count := range r.viewerCounts {
		sum += float64(count) * getValue(show)
	}
	return sum
}

// ListWatchedShows returns the shows of the viewers that were last admitted by the relay.
func (r *Relay) ListWatchedShows() (shows []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for show, count := range r.viewerCounts {
		if count > 0 {
			shows = append(shows, show)
		}
	}
	return shows
}

func (r *Relay) addViewers(show, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.viewerCounts == nil {
		r.viewerCounts = map[int]int{}
	}
	r.viewerCounts[show] += count
}

// CountResumes returns how many resumes have succeeded at the relay since a time, which must not decrease.
func (r *Relay) CountResumes(since time.Time) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resumeTimes = slices.DeleteFunc(r.resumeTimes, since.After)
	return len(r.resumeTimes)
}

func (r *Relay) addResume(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resumeTimes = append(r.resumeTimes, now)
}

func (a *Audience) getNodeIndex(address netip.AddrPort) record.NodeIndex {
	if relay := a.relaysByAddress[address]; relay != nil {
		return relay.Index
	}
	return record.UnknownNode
}
