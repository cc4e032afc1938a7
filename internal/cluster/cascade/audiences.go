package cascade

import (
	"slices"
	"sync/atomic"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/cluster/route"
)

// childState is a parent's view of one child relay's subscription.
type childState struct {
	token string
	node  route.NodeID
	// hasOtherParents is false if all higher ranks of the child's region are draining or gone.
	hasOtherParents bool
	isTransit       bool
	// viewerCount is what the child reports. dependentCount is the audience of the children that it makes redundant.
	viewerCount, dependentCount atomic.Int64
	isRedundant                 atomic.Bool
}

// SetViewerCount stores the audience of the child relay that holds the feed, with all relays below it.
func (f *Feed) SetViewerCount(count int) {
	previousCount := f.child.viewerCount.Swap(int64(count))
	// A feed that this child has just started subscribes before the next tick.
	f.state.subtreeViewerCount.Add(max(int64(count)-previousCount, 0))
}

// Demand returns what depends on the feed of a child relay.
func (f *Feed) Demand() relaylink.Demand {
	return relaylink.Demand{
		ViewerCount: int(f.child.viewerCount.Load() + f.child.dependentCount.Load()),
		IsRedundant: f.child.isRedundant.Load(),
	}
}

// IsSuspended reports whether a congested link above this relay keeps the show's video away.
func (f *Feed) IsSuspended() bool { return f.state.isSuspended() }

// isSuspended needs no lock.
func (f *feedState) isSuspended() bool {
	upstream := f.upstream.Load()
	return upstream != nil && upstream.isSuspended.Load()
}

// updateAudiences removes released children, and finds the redundant copies that leave the region.
func (f *feedState) updateAudiences() {
	f.children = slices.DeleteFunc(f.children, func(child *Feed) bool { return child.isReleased })
	f.updateSubtreeViewerCount()
	source := &f.source.Route().Route
	for _, holder := range f.children {
		child := holder.child
		if child.node.Region == f.manager.self.Region {
			continue
		}
		isRedundant := false
		var dependentCount int64
		for _, other := range f.children {
			switch sibling := other.child; {
			case sibling.node.Region != child.node.Region:
			case sibling.canReplace(source, child):
				isRedundant = child.hasOtherParents
			case child.canReplace(source, sibling):
				dependentCount += sibling.viewerCount.Load()
			}
		}
		child.isRedundant.Store(isRedundant)
		child.dependentCount.Store(dependentCount)
	}
}

// canReplace reports whether the audience of other, a copy into the same region, could be served from this copy.
func (c *childState) canReplace(source *route.Route, other *childState) bool {
	return !c.isTransit && (other.isTransit || mayFeed(source, c.node, other.node))
}

// isLocalTransit reports whether the feed is a transit feed that serves no other region.
func (f *feedState) isLocalTransit() bool {
	return f.transit && !slices.ContainsFunc(f.children, func(holder *Feed) bool {
		return holder.child.node.Region != f.manager.self.Region
	})
}

func (f *feedState) updateSubtreeViewerCount() {
	count := int64(f.holderCounts[holderViewer])
	for _, holder := range f.children {
		count += holder.child.viewerCount.Load()
	}
	f.subtreeViewerCount.Store(count)
}
