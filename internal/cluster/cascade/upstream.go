package cascade

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/route"
)

const (
	// localSilenceTimeout is two missed heartbeats or keepalives.
	localSilenceTimeout = 2 * origin.HeartbeatInterval
	// backboneSilenceTimeout also covers one round trip between any two regions.
	backboneSilenceTimeout = 400 * time.Millisecond
	// parentRecoveryTimeout is how long a parent that answers may have no frames. It covers the parent's
	// own re-parenting, or its cold start across the backbone.
	parentRecoveryTimeout = 600 * time.Millisecond
	// subscriptionRetryInterval is the silence after which a subscription is closed, so that it can be opened again.
	subscriptionRetryInterval = time.Second
	// upstreamPollInterval is the resolution of these timeouts.
	upstreamPollInterval = 20 * time.Millisecond
	// minPause is far above the lateness of a timer in a process that runs.
	minPause = 5 * time.Millisecond
	// steadyPollInterval is shorter than each silence timeout by more than a frame, so the timer does not fire meanwhile.
	steadyPollInterval = 60 * time.Millisecond
	// maxSubscriptionLag is how many frames a subscription may be behind the cache and still count as delivering.
	maxSubscriptionLag = 3
	// maxTrackLag is how far one track of a subscription may be behind the cache while its other tracks count.
	maxTrackLag = 500 * time.Millisecond
	// topologySettleTime exceeds the gaps in which gossip removes relays that died together. Each removal shifts the
	// ranks, and would otherwise move most feeds once more.
	topologySettleTime = 1500 * time.Millisecond
	// transitDelay is the silence after which a root asks other regions for a route to the origin.
	transitDelay           = 500 * time.Millisecond
	transitRequestInterval = 5 * time.Second
)

// upstream pulls one generation of a show into a feed.
//
// While no subscription delivers, it subscribes to one candidate after another and keeps them all, because
// silence does not say which relay above has failed. Once one delivers, it closes the less preferred
// ones and keeps trying the more preferred, so a tree converges without a gap.
//
// The frames of a parent that is slow or reports lateness enter the cache, but count as silence (late_parents.go).
//
// While frames are late or video is suspended, it briefly opens one more subscription. If that one is ahead, the
// late one falls behind the cache and no longer counts as delivering.
type upstream struct {
	manager *Manager
	feed    *feedState
	route   route.Entry

	// parent is the preferred delivering candidate, or nil.
	parent         atomic.Pointer[candidate]
	transitParents atomic.Pointer[[]candidate]
	// isSuspended means that parent sends no video because of congestion.
	isSuspended atomic.Bool
	// isTooLate means that for cutOffSilence only late parents have delivered, and that viewers cannot hide the delay.
	isTooLate atomic.Bool

	// mutex guards the rest, and all methods but run require it. It is taken before Manager.mutex.
	mutex    sync.Mutex
	timer    *time.Timer
	pollTime time.Time

	candidates             []candidate
	candidateInputs        candidateInputs
	subscriptions          []*subscription
	nextCandidateIndex     int
	silenceStart           time.Time
	nextProbeTime          time.Time
	nextTransitRequestTime time.Time
	lateness               latenessDetector
	lateParents            lateParents
	isComparisonDue        bool
	nextComparisonIndex    int

	nextTransitConfirmationTime time.Time
	// parentRemovalTime is when the timely parent ceased to be a candidate, or zero if it is one.
	parentRemovalTime time.Time

	// outdatedSubscriptions date from before keyRevision, and last at most until renewalEndTime.
	outdatedSubscriptions []*subscription
	keyRevision           int
	renewalEndTime        time.Time
}

// candidateInputs identifies all that the candidates of one route depend on.
type candidateInputs struct {
	topologyVersion uint64
	transitParents  *[]candidate
	suspects        *suspicionTimes
	kind            treeKind
}

// newUpstream requires Manager.mutex.
func newUpstream(now time.Time, feed *feedState) *upstream {
	u := &upstream{manager: feed.manager, feed: feed, route: *feed.source.Route(), silenceStart: now}
	score := rendezvous.HashShow(feed.show).Score(u.manager.self.Relay)
	u.lateness.jitter = time.Duration(score % uint64(maxComparisonJitter))
	u.lateParents.reportTimes = map[netip.AddrPort]time.Time{}
	return u
}

// run polls until ctx ends, and then closes all subscriptions. Their events poll too, and postpone the
// timer, so a feed that gets frames never wakes this goroutine.
func (u *upstream) run(ctx context.Context) {
	u.mutex.Lock()
	u.timer = time.NewTimer(0)
	u.mutex.Unlock()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case dueTime := <-u.timer.C:
			// After a pause of this process, the parents' datagrams are still in the socket.
			if overshoot := time.Since(dueTime); overshoot >= minPause {
				time.Sleep(min(overshoot, upstreamPollInterval))
			}
			u.mutex.Lock()
			u.poll(time.Now())
			u.mutex.Unlock()
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.closeSubscriptions(func(*subscription) bool { return true })
	u.closeOutdatedSubscriptions()
}

// isSteady reports whether a recent poll has found only, which still delivers, to be the feed's one subscription and parent.
func (u *upstream) isSteady(now time.Time, only *subscription) bool {
	return now.Sub(u.pollTime) < steadyPollInterval && len(u.subscriptions) == 1 && u.parent.Load() == &only.parent &&
		only.isDelivering(now) && !only.lastSuspensionTime.Equal(now)
}

// poll opens and closes subscriptions, and sets the timer.
func (u *upstream) poll(now time.Time) {
	u.pollTime = now
	for _, subscription := range u.subscriptions {
		if now.Sub(subscription.lastDatagramTime) >= subscription.getSilenceTimeout(now) && !subscription.hasEnded && subscription.isLocal() {
			u.manager.suspects.add(now, subscription.parent.Node.Relay)
		}
	}
	u.updateCandidates(now)
	if u.feed.isNetworkLate(now) {
		clear(u.lateParents.reportTimes)
		u.isComparisonDue = false
	} else {
		u.lateParents.recordSlowRelays(now, u.candidates, u.manager.members.GetSnapshot(), u.route.Origin.NodeID)
	}
	u.renewSubscriptions(now)
	best, bestIndex := u.findBestSubscription(now)
	if best != nil || !now.Before(u.renewalEndTime) {
		u.closeOutdatedSubscriptions()
	}
	isTimely := best != nil && !best.isLate()
	u.closeSubscriptions(func(subscription *subscription) bool {
		return now.Sub(subscription.lastDatagramTime) >= u.feed.extendFrameTimeout(now, subscriptionRetryInterval) ||
			(isTimely && subscription != best && u.isSuperseded(now, subscription, bestIndex))
	})
	u.publishState(now, best)
	if !isTimely {
		u.recoverFeed(now)
		u.timer.Reset(upstreamPollInterval)
		return
	}
	if u.isComparisonDue {
		u.isComparisonDue = false
		u.openComparisonSubscription(now)
	}
	u.confirmTransitParent(now, &best.parent)
	u.probePreferredParents(now, bestIndex)
	u.timer.Reset(best.lastFrameTime.Add(best.getSilenceTimeout(now)).Sub(now))
}

// isSuperseded reports whether the timely delivery of the candidate at bestIndex makes subscription useless.
func (u *upstream) isSuperseded(now time.Time, subscription *subscription, bestIndex int) bool {
	return u.lateParents.hasReportedSince(&subscription.parent, subscription.openTime) ||
		(u.getPreference(subscription) >= bestIndex && now.After(subscription.comparisonEndTime))
}

// publishState stores what other goroutines read. best may be nil.
func (u *upstream) publishState(now time.Time, best *subscription) {
	u.isSuspended.Store(best != nil && now.Sub(best.lastSuspensionTime) < best.getSilenceTimeout(now))
	u.isTooLate.Store(now.Sub(u.silenceStart) > cutOffSilence && u.lateness.isLate(now) && !u.feed.isNetworkLate(now))
	if best == nil {
		u.parent.Store(nil)
	} else {
		u.parent.Store(&best.parent)
	}
}

func (u *upstream) updateCandidates(now time.Time) {
	m := u.manager
	snapshot := m.members.GetSnapshot()
	inputs := candidateInputs{snapshot.TopologyVersion, u.transitParents.Load(), m.suspects.times.Load(), treeKind(u.feed.treeKind.Load())}
	if u.candidates != nil && inputs == u.candidateInputs {
		return
	}
	if inputs.topologyVersion != u.candidateInputs.topologyVersion || inputs.transitParents != u.candidateInputs.transitParents {
		u.deferProbes(now, snapshot)
	}
	u.candidateInputs = inputs
	position := treePosition{
		route: &u.route.Route, self: m.self, zone: m.zone, isLeaf: m.isLeaf,
		fanOut: m.options.FanOut, kind: inputs.kind, suspects: inputs.suspects,
	}
	if !u.feed.transit { // Without members, the origin is the only candidate.
		position.members = snapshot.Members
	}
	u.candidates = position.listCandidates()
	if inputs.transitParents != nil && u.isRoot() {
		u.candidates = append(u.candidates, *inputs.transitParents...)
	}
}

// deferProbes keeps a parent that still serves until the topology has settled.
func (u *upstream) deferProbes(now time.Time, snapshot *membership.Snapshot) {
	u.nextProbeTime = now
	parent := u.parent.Load()
	if parent == nil || parent.Node.Region != u.manager.self.Region {
		return
	}
	if member := snapshot.FindMember(parent.Node.Relay); member != nil && member.IsServingRelay() {
		u.nextProbeTime = now.Add(topologySettleTime)
	}
}

// isRoot reports whether the feed pulls from the origin without a delay.
func (u *upstream) isRoot() bool {
	return slices.ContainsFunc(u.candidates, func(parent candidate) bool {
		return parent.Node == u.route.Origin.NodeID && parent.minSilence == 0
	})
}

// getPreference returns the index of the subscription's parent, or len(candidates) if it is no longer a candidate.
func (u *upstream) getPreference(subscription *subscription) int {
	for index := range u.candidates {
		if u.candidates[index].Address == subscription.parent.Address {
			return index
		}
	}
	return len(u.candidates)
}

// findBestSubscription returns the most preferred one that delivers. It is late only if all of those are.
func (u *upstream) findBestSubscription(now time.Time) (best *subscription, bestIndex int) {
	for _, subscription := range u.subscriptions {
		if !subscription.isDelivering(now) {
			continue
		}
		index, isLate := u.getPreference(subscription), subscription.isLate()
		if best == nil || (best.isLate() && !isLate) || (best.isLate() == isLate && index < bestIndex) {
			best, bestIndex = subscription, index
		}
	}
	return best, bestIndex
}

func (u *upstream) findSubscription(address netip.AddrPort) *subscription {
	for _, subscription := range u.subscriptions {
		if subscription.parent.Address == address {
			return subscription
		}
	}
	return nil
}

func (u *upstream) openSubscription(now time.Time, parent candidate) *subscription {
	opened := &subscription{
		upstream: u, parent: parent, silenceTimeout: localSilenceTimeout, openTime: now, lastDatagramTime: now,
	}
	if parent.Node.Region != u.manager.self.Region {
		opened.silenceTimeout, opened.distance = backboneSilenceTimeout, DistanceOtherRegion
	} else if parent.zone != u.manager.zone {
		opened.distance = DistanceOtherZone
	}
	opened.session = u.manager.network.openSession(relaylink.Request{
		Parent: parent.Address, Show: u.route.Show, Token: u.manager.makeChildToken(now, u, parent),
		Stream: u.feed.source.Stream, Subscriber: opened,
	})
	u.subscriptions = append(u.subscriptions, opened)
	u.manager.openedLinkCount.Add(1)
	return opened
}

func (u *upstream) closeSubscriptions(shouldClose func(*subscription) bool) {
	u.subscriptions = slices.DeleteFunc(u.subscriptions, func(subscription *subscription) bool {
		if !shouldClose(subscription) {
			return false
		}
		subscription.close()
		return true
	})
}
