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
	classServing
	classBusyServing
	// classFull would refuse the publisher, unless the gossip is outdated.
	classFull
)

// PickOrigins returns up to 4 relays for a publisher of show, in the order to try them. Within a class, the order depends
// only on the show, so gateways agree, and a burst of starts spreads evenly before any load is gossiped. Serving relays
// are in the reverse of the order in which the show's viewers need them.
func (p *Placer) PickOrigins(show string) []membership.Member {
	hash, view := rendezvous.HashShow(show), p.loadView()
	present := p.routes.Find(show)
	type rankedOrigin struct {
		relay *membership.Member
		class originClass
		score uint64
	}
	var picked []rankedOrigin
	for index := range view.snapshot.Members {
		relay := &view.snapshot.Members[index]
		if !relay.IsActiveRelay() {
			continue
		}
		added := rankedOrigin{relay, view.classifyOrigin(relay), hash.Score(relay.ID)}
		if present.Generation != 0 && present.Origin.Relay == relay.ID && present.Origin.Region == relay.Region &&
			!present.IsStandby && present.IsLive(time.Now()) {
			added.class = classPresentOrigin
		}
		rank, _ := slices.BinarySearchFunc(picked, added, func(a, b rankedOrigin) int {
			return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.score, b.score))
		})
		picked = slices.Insert(picked, rank, added)[:min(len(picked)+1, maxPickedRelays)]
	}
	origins := make([]membership.Member, len(picked))
	for index := range picked {
		origins[index] = *picked[index].relay
	}
	return origins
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
	case float64(relay.PublisherCount) >= max(share*maxLoadRatio, share+minPublisherSlack),
		relay.Availability.Reason == availability.ReasonCPU:
		return class + 1
	default:
		return class
	}
}
