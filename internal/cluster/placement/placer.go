// Package placement picks the relay for each viewer and publisher: a Placer on a gateway, and a Balancer on a relay.
// Both keep a small show on as few relays as its audience needs, and spread a large one over all in proportion to their
// spare capacity.
package placement

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// maxPickedRelays is how many relays a gateway is given to try.
	maxPickedRelays = 4
	// A node gives a small show one more primary for each picksPerPrimary viewers that it has placed in about
	// LargeLifetime. No relay's load shows a burst yet, or the viewers whose passes were fetched ahead of their taps.
	picksPerPrimary = 16
)

// Placer picks relays on a gateway. It is safe for concurrent use.
type Placer struct {
	members      membership.Region
	routes       *route.Table
	view         atomic.Pointer[regionView]
	isViewFrozen atomic.Bool

	mutex         sync.RWMutex
	hints         map[string]showHint
	nextSweepTime time.Time
}

// showHint is what a node has recently learned of a show's audience.
type showHint struct {
	// largeTime is when a relay last said that the show is large.
	largeTime time.Time
	// pickCount counts the calls of recordPick up to pickTime, each with a weight that decays with its age.
	pickCount float64
	pickTime  time.Time
}

func (h *showHint) computePickCount(now time.Time) float64 {
	return h.pickCount * math.Exp(-now.Sub(h.pickTime).Seconds()/LargeLifetime.Seconds())
}

// NewPlacer returns the Placer of a gateway. members is its *membership.List.
func NewPlacer(members membership.Region, routes *route.Table) *Placer {
	p := newPlacer(members, routes)
	membership.HandleJSON(members, membership.KindLargeShow, p.markLarge)
	return p
}

func newPlacer(members membership.Region, routes *route.Table) *Placer {
	return &Placer{members: members, routes: routes, hints: map[string]showHint{}}
}

// PickViewerRelays returns up to 4 relays with a free slot for a viewer of show, in the order to try them.
// It returns none if the region is full. previous is the relay of the viewer's last session, which it may
// be unable to reach. That relay yields to the next, unless the next is the origin or at its load limit.
func (p *Placer) PickViewerRelays(show string, seed uint64, previous ids.RelayID) []membership.Member {
	request := p.makeDecision(time.Now(), show, seed)
	p.recordPick(show, &request)
	relays := request.pickTargets(maxPickedRelays, availability.ResumesOnly)
	if len(relays) == 0 {
		// The gossip may be outdated. The relays then decide.
		relays = slices.DeleteFunc(request.pickTargets(maxPickedRelays, availability.Evacuating),
			func(relay *membership.Member) bool { return relay.ViewerCount >= relay.Capacity })
	}
	if len(relays) > 1 && relays[0].ID == previous && relays[1].ID != request.origin &&
		request.isBelowLimit(relays[1]) {
		relays[0], relays[1] = relays[1], relays[0]
	}
	copies := make([]membership.Member, len(relays))
	for index, relay := range relays {
		copies[index] = *relay
	}
	return copies
}

// recordPick counts one more new viewer, and gives request the primaries for all recent ones.
func (p *Placer) recordPick(show string, request *decision) {
	if !request.isConcentrated {
		return
	}
	now := time.Now()
	p.updateHint(now, show, func(hint *showHint) {
		hint.pickCount, hint.pickTime = hint.computePickCount(now)+1, now
		request.primaryCount += int(hint.pickCount / picksPerPrimary)
	})
	request.isConcentrated = request.primaryCount < len(request.view.relays)
}

func (p *Placer) loadView() *regionView {
	view, snapshot := p.view.Load(), p.members.GetSnapshot()
	if view == nil || (view.snapshot != snapshot && !p.isViewFrozen.Load()) {
		view = newRegionView(snapshot)
		p.view.Store(view)
	}
	return view
}

func (p *Placer) makeDecision(now time.Time, show string, seed uint64) decision {
	request := decision{
		view: p.loadView(), hash: rendezvous.HashShow(show), show: availability.NewShowKey(show),
		isConcentrated: !p.isLarge(now, show), primaryCount: 1,
	}
	request.random.Seed(seed, uint64(request.hash))
	if entry := p.routes.Find(show); entry.IsLive(now) {
		if relay := request.view.snapshot.FindMember(entry.Origin.Relay); relay != nil && relay.Region == entry.Origin.Region {
			request.origin = relay.ID
		}
	}
	return request
}

func (p *Placer) isLarge(now time.Time, show string) bool {
	return now.Sub(p.findHint(show).largeTime) < LargeLifetime
}

func (p *Placer) markLarge(now time.Time, notice showNotice) {
	p.updateHint(now, notice.Show, func(hint *showHint) { hint.largeTime = now })
}

func (p *Placer) findHint(show string) showHint {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.hints[show]
}

func (p *Placer) updateHint(now time.Time, show string, update func(*showHint)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.nextSweepTime) {
		p.nextSweepTime = now.Add(LargeLifetime)
		maps.DeleteFunc(p.hints, func(_ string, hint showHint) bool {
			return now.Sub(hint.largeTime) >= LargeLifetime && hint.computePickCount(now) < 1
		})
	}
	hint := p.hints[show]
	update(&hint)
	p.hints[show] = hint
}
