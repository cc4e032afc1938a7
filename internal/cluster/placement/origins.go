package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
)

// A relay may always exceed its share of the publishers by minPublisherSlack, which covers random variation.
const minPublisherSlack = 4

// originClass orders the relays for a new publisher. A lower class comes first.
type originClass uint8

const (
	// classPresentOrigin has the show's regular publisher, whose reconnection then changes no tree.
	classPresentOrigin originClass = iota
	classOriginOnly
	classBusyOriginOnly
	classSlowOriginOnly
	classServing
	classBusyServing
	classSlowServing
	// classFull would refuse the publisher, unless the gossip is outdated.
	classFull
)

// PickOrigins returns up to 4 relays for a publisher of show, in the order to try them. Within a class, the order depends
// only on the show, so gateways agree, and a burst of starts spreads evenly before any load is gossiped. Serving relays
// are in the reverse of the order in which the show's viewers need them.
//
// Relays of further zones follow the first, for a standby and for the loss of its zone.
func (p *Placer) PickOrigins(show string) []membership.Member {
	ranked := p.rankOrigins(show)
	if len(ranked) == 0 {
		return nil
	}
	// Only the last choice leaves the origin-only relays for the sake of its zone.
	firstServingIndex := 1
	for firstServingIndex < len(ranked) && ranked[firstServingIndex].OriginOnly {
		firstServingIndex++
	}
	membership.SpreadZones(ranked[1:firstServingIndex], ranked[0].Zone)
	membership.SpreadZones(ranked[firstServingIndex:], ranked[0].Zone)
	if last := maxPickedRelays - 1; len(ranked) > last && ranked[1].Zone == ranked[0].Zone {
		membership.SpreadZones(ranked[last:], ranked[0].Zone)
	}
	origins := make([]membership.Member, min(len(ranked), maxPickedRelays))
	for index := range origins {
		origins[index] = *ranked[index]
	}
	return origins
}

// rankOrigins returns the active relays, best first. It has full ones only if there are few others.
func (p *Placer) rankOrigins(show string) (ranked []*membership.Member) {
	hash, view := rendezvous.HashShow(show), p.loadView()
	present := p.routes.Find(show)
	isPresentLive := present.IsLive(time.Now())
	type rankedOrigin struct {
		relay *membership.Member
		class originClass
		// zoneCost is 1 in the zone of a standby that is on air.
		zoneCost int
		score    uint64
	}
	origins := make([]rankedOrigin, 0, len(view.snapshot.Members))
	for index := range view.snapshot.Members {
		relay := &view.snapshot.Members[index]
		if !relay.IsActiveRelay() {
			continue
		}
		added := rankedOrigin{relay: relay, class: view.classifyOrigin(relay), score: hash.Score(relay.ID)}
		if isPresentLive && present.Origin.Region == relay.Region {
			if !present.IsStandby && present.Origin.Relay == relay.ID {
				added.class = classPresentOrigin
			} else if present.IsStandby && present.Origin.Zone == relay.Zone {
				added.zoneCost = 1
			}
		}
		origins = append(origins, added)
	}
	slices.SortFunc(origins, func(a, b rankedOrigin) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.zoneCost, b.zoneCost), cmp.Compare(a.score, b.score))
	})
	for index, origin := range origins {
		if origin.class != classFull || index < maxPickedRelays {
			ranked = append(ranked, origin.relay)
		}
	}
	return ranked
}

// publisherTotals are the sums over the origin-only relays of a region, or over its serving ones.
type publisherTotals struct{ count, capacity int }

func (t *publisherTotals) add(relay *membership.Member) {
	t.count += relay.PublisherCount
	t.capacity += relay.PublisherCapacity
}

func (v *regionView) classifyOrigin(relay *membership.Member) originClass {
	class, totals := classServing, v.servingPublishers
	if relay.OriginOnly {
		class, totals = classOriginOnly, v.originOnlyPublishers
	}
	share := float64(totals.count) * float64(relay.PublisherCapacity) / float64(max(1, totals.capacity))
	switch {
	case relay.PublisherCapacity == 0: // Its load has not arrived yet.
		return class
	case relay.PublisherCount >= relay.PublisherCapacity:
		return classFull
	case relay.IsSlow:
		return class + 2
	case float64(relay.PublisherCount) >= max(share*maxLoadRatio, share+minPublisherSlack),
		relay.Availability.Reason == availability.ReasonCPU:
		return class + 1
	default:
		return class
	}
}
