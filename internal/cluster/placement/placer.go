// Package placement picks the relay for each viewer and host: a Placer on a gateway, and a Balancer on a relay.
// Both keep a small show on a few relays, and spread a large one over all in proportion to their spare capacity.
package placement

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/ids"
)

// maxPickedRelays is how many relays a gateway is given to try.
const maxPickedRelays = 4

// Placer picks relays on a gateway. It is safe for concurrent use.
type Placer struct {
	members      membership.Region
	view         atomic.Pointer[regionView]
	isViewFrozen atomic.Bool

	mutex         sync.RWMutex
	hints         map[string]showHint
	nextSweepTime time.Time
}

// showHint is what the region's relays have said about a show.
type showHint struct {
	// largeTime is when a relay last said that the show is large.
	largeTime time.Time
	record    origin.CachedRecord
}

// NewPlacer returns the Placer of a gateway. members is its *membership.List.
func NewPlacer(members membership.Region) *Placer {
	p := newPlacer(members)
	membership.HandleJSON(members, membership.KindLargeShow, p.markLarge)
	membership.HandleJSON(
		members, membership.KindOriginAnnouncement, func(now time.Time, received origin.Announcement) {
			p.updateHint(now, received.Show, func(hint *showHint) { hint.record.MergeAnnouncement(now, received) })
		})
	return p
}

func newPlacer(members membership.Region) *Placer {
	return &Placer{members: members, hints: map[string]showHint{}}
}

// PickViewerRelays returns up to 4 relays with a free slot for a viewer of show, in the order to try them.
// It returns none if the region is full. previous is the relay of the viewer's last session, which it may
// be unable to reach. That relay yields to the next, unless the next is the origin or at its load limit.
func (p *Placer) PickViewerRelays(show string, seed uint64, previous ids.RelayID) []membership.Member {
	request := p.makeDecision(time.Now(), show, seed)
	relays := request.pickTargets(maxPickedRelays, availability.ResumesOnly)
	if len(relays) == 0 {
		// The gossip may be outdated, or a filter may hold another show. The relays then decide.
		relays = slices.DeleteFunc(request.pickTargets(maxPickedRelays, availability.Evacuating),
			func(relay *membership.Member) bool { return relay.ViewerCount >= relay.Capacity })
	}
	if len(relays) > 1 && relays[0].ID == previous && relays[1].ID != request.origin &&
		request.isBelowLimit(relays[1]) {
		relays[0], relays[1] = relays[1], relays[0]
	}
	return copyMembers(relays)
}

// PickOrigins returns up to 4 relays for the host of show, in the order to try them. The order is the
// same on every gateway, so a standby host that starts at the second gets another relay. The origin of the
// show's regular host comes first, then origin-only relays, then the relays that the show's viewers need last.
func (p *Placer) PickOrigins(show string) []membership.Member {
	hash := rendezvous.HashShow(show)
	members := p.members.GetSnapshot().Members
	origins := hash.RankMembers(members, maxPickedRelays, func(member *membership.Member) bool {
		return member.IsActiveRelay() && member.OriginOnly
	})
	serving := hash.RankMembers(members, rendezvous.AllRanks, (*membership.Member).IsServingRelay)
	slices.Reverse(serving)
	origins = append(origins, serving...)
	if record := p.findHint(show).record; record.IsLive(time.Now()) && !record.Standby {
		// The host is at a later relay if the first was slow to answer.
		isOrigin := func(relay *membership.Member) bool { return relay.ID == record.Origin.Relay }
		if index := slices.IndexFunc(origins, isOrigin); index > 0 {
			origins = slices.Concat(origins[index:index+1], origins[:index], origins[index+1:])
		}
	}
	return copyMembers(origins[:min(len(origins), maxPickedRelays)])
}

func copyMembers(members []*membership.Member) []membership.Member {
	copies := make([]membership.Member, len(members))
	for index, member := range members {
		copies[index] = *member
	}
	return copies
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
	view := p.loadView()
	request := decision{
		view: view, hash: rendezvous.HashShow(show), show: availability.NewShowFilter(show),
		isConcentrated: p.isConcentrated(now, view, show),
	}
	request.random.Seed(seed, uint64(request.hash))
	if record := p.findHint(show).record; record.IsLive(now) {
		request.origin = record.Origin.Relay
	}
	return request
}

func (p *Placer) isConcentrated(now time.Time, view *regionView, show string) bool {
	return len(view.relays) > smallRegionSize && now.Sub(p.findHint(show).largeTime) >= LargeLifetime
}

func (p *Placer) markLarge(now time.Time, notice largeShowNotice) {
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
			return now.Sub(hint.largeTime) >= LargeLifetime && now.After(hint.record.Expiry)
		})
	}
	hint := p.hints[show]
	update(&hint)
	p.hints[show] = hint
}
