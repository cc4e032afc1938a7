package cascade

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// maxPickedRelays is how many relays a gateway is given to try.
const maxPickedRelays = 4

// Placer picks relays on a gateway. It is safe for concurrent use.
type Placer struct {
	members      Membership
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
	record    cachedRecord
}

// NewPlacer returns the Placer of a gateway. members is its *membership.List.
func NewPlacer(members Membership) *Placer {
	p := newPlacer(members)
	handleMessages(members, membership.KindLargeShow, p.markLarge)
	handleMessages(members, membership.KindOriginAnnouncement, func(now time.Time, received announcement) {
		p.updateHint(now, received.Show, func(hint *showHint) { hint.record.mergeAnnouncement(now, received) })
	})
	return p
}

func newPlacer(members Membership) *Placer {
	return &Placer{members: members, hints: map[string]showHint{}}
}

// PickViewerRelays returns up to 4 relays with room for a viewer of show, in the order to try them.
// It returns none if the region is full. previous is the relay of the viewer's last session, which it may
// be unable to reach. That relay yields to the next, unless the next is the origin or at its load limit.
func (p *Placer) PickViewerRelays(show string, seed uint64, previous control.RelayID) []membership.Member {
	request := p.makePlacement(time.Now(), show, seed)
	relays := request.pickTargets(maxPickedRelays)
	if len(relays) > 1 && relays[0].ID == previous && relays[1].ID != request.origin && request.isBelowLimit(relays[1]) {
		relays[0], relays[1] = relays[1], relays[0]
	}
	return copyMembers(relays)
}

// PickOrigins returns up to 4 relays for the host of show, in the order to try them. The order is the
// same on every gateway, so a standby host that starts at the second gets another relay. Origin-only
// relays come first, then the relays that the show's viewers need last.
func (p *Placer) PickOrigins(show string) []membership.Member {
	hash, members := hashShow(show), p.members.GetSnapshot().Members
	origins := hash.rankMembers(members, maxPickedRelays, func(member *membership.Member) bool { return isActiveRelay(member) && member.OriginOnly })
	serving := hash.rankMembers(members, allRanks, isServingRelay)
	slices.Reverse(serving)
	origins = append(origins, serving...)
	return copyMembers(origins[:min(len(origins), maxPickedRelays)])
}

func copyMembers(members []*membership.Member) []membership.Member {
	copies := make([]membership.Member, len(members))
	for index, member := range members {
		copies[index] = *member
	}
	return copies
}

// setViewFrozen keeps the present relays while isFrozen, so that an isolated relay can still name alternates.
func (p *Placer) setViewFrozen(isFrozen bool) {
	p.getView()
	p.isViewFrozen.Store(isFrozen)
}

func (p *Placer) getView() *regionView {
	view, snapshot := p.view.Load(), p.members.GetSnapshot()
	if view == nil || (view.snapshot != snapshot && !p.isViewFrozen.Load()) {
		view = newRegionView(snapshot)
		p.view.Store(view)
	}
	return view
}

func (p *Placer) makePlacement(now time.Time, show string, seed uint64) placement {
	view := p.getView()
	request := placement{view: view, hash: hashShow(show), isConcentrated: p.isConcentrated(now, view, show)}
	request.random.Seed(seed, uint64(request.hash))
	if record := p.getHint(show).record; record.isLive(now) {
		request.origin = record.Origin.Relay
	}
	return request
}

func (p *Placer) isConcentrated(now time.Time, view *regionView, show string) bool {
	return len(view.relays) > smallRegionSize && now.Sub(p.getHint(show).largeTime) >= largeLifetime
}

func (p *Placer) markLarge(now time.Time, notice largeShowNotice) {
	p.updateHint(now, notice.Show, func(hint *showHint) { hint.largeTime = now })
}

func (p *Placer) getHint(show string) showHint {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.hints[show]
}

func (p *Placer) updateHint(now time.Time, show string, update func(*showHint)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.nextSweepTime) {
		p.nextSweepTime = now.Add(largeLifetime)
		maps.DeleteFunc(p.hints, func(_ string, hint showHint) bool {
			return now.Sub(hint.largeTime) >= largeLifetime && now.After(hint.record.expiry)
		})
	}
	hint := p.hints[show]
	update(&hint)
	p.hints[show] = hint
}
