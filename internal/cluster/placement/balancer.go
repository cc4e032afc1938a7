package placement

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// TickInterval is the time between two calls of SmoothViewerCount, and of UpdateDemand for one show.
const TickInterval = 100 * time.Millisecond

// DeferralTime is how long a viewer plays at its entry relay before it may be moved. By then it has its tickets
// and the backlog. See journal/placement.md.
const DeferralTime = 2 * time.Second

// Feeds is what a Balancer needs from the shows of its relay.
type Feeds interface {
	// PullAhead starts to pull a show ahead of its viewers.
	PullAhead(show string)
	// CountViewers returns the audience of show on this relay.
	CountViewers(show string) int
}

// Balancer decides on a relay which viewers go to other relays. It is safe for concurrent use.
type Balancer struct {
	placer *Placer
	self   ids.RelayID
	// ownZone has one element.
	ownZone []string
	feeds   Feeds

	unreachable unreachableRelays

	viewerCount atomic.Int64
	// earlierViewerCount lags viewerCount by about a second, as the gossiped counts of other relays do.
	earlierViewerCount atomic.Int64
	// smoothedViewerCount is earlierViewerCount before rounding. Only SmoothViewerCount uses it.
	smoothedViewerCount float64
}

// NewBalancer returns the Balancer of the local relay of members.
func NewBalancer(members membership.Region, routes *route.Table, feeds Feeds) *Balancer {
	self := members.GetSelf()
	b := &Balancer{placer: newPlacer(members, routes), self: self.ID, ownZone: []string{self.Zone}, feeds: feeds}
	membership.HandleJSON(members, membership.KindLargeShow, b.handleLargeShow)
	membership.HandleJSON(members, membership.KindUnreachableRelays, func(now time.Time, report unreachableReport) {
		b.unreachable.mergeReport(now, report, b.placer.loadView().gateways)
	})
	membership.HandleJSON(members, membership.KindWarmAlternate, func(_ time.Time, notice showNotice) { feeds.PullAhead(notice.Show) })
	return b
}

// AddViewers changes the relay's viewer count by delta.
func (b *Balancer) AddViewers(delta int) { b.viewerCount.Add(int64(delta)) }

// ViewerCount returns the sum of all calls of AddViewers.
func (b *Balancer) ViewerCount() int { return int(b.viewerCount.Load()) }

// SmoothViewerCount must be called by one goroutine, every TickInterval.
func (b *Balancer) SmoothViewerCount() {
	b.smoothedViewerCount += smoothingGain * (float64(b.ViewerCount()) - b.smoothedViewerCount)
	b.earlierViewerCount.Store(int64(b.smoothedViewerCount))
}

// PlaceViewer decides whether a joining viewer should go to another relay. It keeps state only for shows
// that have a route, so it may run before authentication. If no other relay is open, it does not redirect.
func (b *Balancer) PlaceViewer(show string, seed uint64) (target control.Relay, redirect bool) {
	request := b.makeDecision(show, seed)
	request.isConcentrated = request.isConcentrated && len(request.view.relays) > smallRegionSize
	if b.placer.routes.Find(show).Generation != 0 {
		b.placer.recordPick(show, &request)
	}
	request.showViewerCount = b.feeds.CountViewers(show)
	if member := request.pickRedirect(); member != nil {
		return describeRelay(member), true
	}
	return control.Relay{}, false
}

// IsSlowLag reports whether lag is far above that of the region. It applies to a measurement that is not gossiped yet.
func (b *Balancer) IsSlowLag(lag time.Duration) bool {
	return lag >= membership.ComputeSlowLag(b.placer.loadView().snapshot.Members)
}

// CanDeferPlacement reports whether the relay may admit a viewer now, and call PlaceViewer after DeferralTime. That
// keeps a redirect's round trip out of the first frame. A small region redirects only from an overloaded relay.
func (b *Balancer) CanDeferPlacement() bool {
	view := b.placer.loadView()
	self := view.findRelay(b.self)
	if len(view.relays) <= smallRegionSize || self == nil || self.IsSlow {
		return false
	}
	capacity := usableCapacity(self)
	return b.ViewerCount() < capacity-capacity/resumeReserveDivisor
}

// PickAlternates returns up to count other relays that take resumes: the open ones first, those of other zones before
// the rest, and otherwise in an order that depends on seed. A small show's ranks are the same in every list, so its last
// alternate is drawn from the whole region. A viewer keeps those of its earlier lists, and thus outlasts the loss of all
// its ranks and entries.
func (b *Balancer) PickAlternates(show string, seed uint64, count int) []control.Relay {
	request := b.makeAlternateDecision(show, seed)
	picked := request.pickRelays(count, availability.ResumesOnly)
	if last := count - 1; request.isConcentrated && last >= keptRankCount && len(picked) == count {
		picked[last] = cmp.Or(request.drawRelay(availability.Open, picked[:last]), picked[last])
	}
	return describeRelays(picked)
}

// PickOpenRelays returns up to count other relays with spare capacity, in the order for a viewer that has to leave.
func (b *Balancer) PickOpenRelays(show string, seed uint64, count int) []control.Relay {
	request := b.makeDecision(show, seed)
	return describeRelays(request.pickRelays(count, availability.Open))
}

// CountOpenRelays returns how many other relays have spare capacity and are not slow.
func (b *Balancer) CountOpenRelays() (count int) {
	request := b.makeDecision("", 0)
	for _, relay := range request.view.relays {
		if relay.ID != b.self && request.findState(relay) == availability.Open {
			count++
		}
	}
	return count
}

// CountFreeSlots returns how many more viewers of show the other relays take before they are beyond worstState.
func (b *Balancer) CountFreeSlots(show string, worstState availability.State) (count int) {
	request := b.makeDecision(show, 0)
	for _, relay := range request.view.relays {
		switch {
		case relay.ID == b.self || request.findState(relay) > worstState:
		case worstState == availability.Open:
			count += usableCapacity(relay) - relay.ViewerCount
		default:
			count += relay.Capacity - relay.ViewerCount
		}
	}
	return count
}

func describeRelays(members []*membership.Member) []control.Relay {
	relays := make([]control.Relay, 0, len(members))
	for _, member := range members {
		relays = append(relays, describeRelay(member))
	}
	return relays
}

// SetViewFrozen keeps the present relays while isFrozen, so that an isolated relay can still name alternates.
func (b *Balancer) SetViewFrozen(isFrozen bool) {
	b.placer.loadView()
	b.placer.isViewFrozen.Store(isFrozen)
}

func (b *Balancer) makeDecision(show string, seed uint64) decision {
	now := time.Now()
	request := b.placer.makeDecision(now, show, seed)
	request.unreachable = b.unreachable.listRelays(now)
	request.self = b.self
	request.viewerCount = b.ViewerCount()
	request.earlierViewerCount = int(b.earlierViewerCount.Load())
	return request
}

// makeAlternateDecision is makeDecision for relays that have to outlast this one.
func (b *Balancer) makeAlternateDecision(show string, seed uint64) decision {
	request := b.makeDecision(show, seed)
	request.avoidedZones = b.ownZone
	return request
}

func describeRelay(member *membership.Member) control.Relay {
	return control.Relay{ID: member.ID, Addresses: member.MediaAddresses}
}
