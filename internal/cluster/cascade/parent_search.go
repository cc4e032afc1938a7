package cascade

import (
	"slices"
	"time"
)

// This file decides when an upstream subscribes to a further candidate, and to which.

// Each further subscription costs its parent a backlog, and may make that parent search too. So in an overload, which makes
// all feeds late at once, a relay's small shows share searchRate a second. searchBurst covers the death of a parent or a link.
const (
	searchRate  = 20
	searchBurst = 1000
)

func (u *upstream) takeSearchBudget(now time.Time) bool {
	return len(u.subscriptions) == 0 || u.candidateInputs.kind == treeLarge || u.manager.searchBudget.AllowN(now, 1)
}

// requestTransitParents does nothing unless this relay is a root of another region than the origin's.
func (u *upstream) requestTransitParents(now time.Time) {
	isRemoteRoot := u.isRoot() && !u.feed.transit && u.route.Origin.Region != u.manager.self.Region
	if isRemoteRoot && !now.Before(u.nextTransitRequestTime) && u.takeSearchBudget(now) {
		u.nextTransitRequestTime = now.Add(transitRequestInterval)
		go u.manager.findTransitParents(&u.route.Route, &u.transitParents)
	}
}

// recoverFeed opens another subscription, unless the newest one may still start to deliver.
func (u *upstream) recoverFeed(now time.Time) {
	silence := now.Sub(u.silenceStart)
	recoveryTimeout := u.feed.extendFrameTimeout(now, parentRecoveryTimeout)
	if silence >= u.feed.extendFrameTimeout(now, transitDelay) {
		u.requestTransitParents(now)
	}
	if len(u.subscriptions) > 0 {
		newest := u.subscriptions[len(u.subscriptions)-1]
		isResponsive := !newest.hasEnded && now.Sub(newest.lastDatagramTime) < newest.getSilenceTimeout(now) &&
			!u.isSuspect(&newest.parent)
		if isResponsive && !newest.isLate() && min(silence, now.Sub(newest.openTime)) < recoveryTimeout {
			return
		}
	}
	isPromising := func(now time.Time, index int) bool {
		return !u.isAvoided(&u.candidates[index]) && u.mayRecoverFrom(now, index)
	}
	if u.openNextSubscription(now, len(u.candidates), &u.nextCandidateIndex, isPromising) == nil {
		u.openNextSubscription(now, len(u.candidates), &u.nextCandidateIndex, u.mayRecoverFrom)
	}
}

// isAvoided reports whether parent is late or a suspect, so that a search tries all other candidates first. Those of a
// silent origin would have to pull from it too.
func (u *upstream) isAvoided(parent *candidate) bool {
	return u.lateParents.contains(parent) || u.isSuspect(parent) && parent.Node != u.route.Origin.NodeID
}

func (u *upstream) isSuspect(parent *candidate) bool {
	return parent.Node.Region == u.manager.self.Region && u.manager.suspects.times.Load().contains(parent.Node.Relay)
}

// confirmTransitParent asks the region of a transit parent for its present choice. Gossip does not cross regions, so
// nothing else tells this relay that the parent drains.
func (u *upstream) confirmTransitParent(now time.Time, parent *candidate) {
	if parent.Transit && parent.Node.Region != u.manager.self.Region && !now.Before(u.nextTransitConfirmationTime) {
		u.nextTransitConfirmationTime = now.Add(transitRequestInterval)
		go u.manager.updateTransitParent(u.route.Show, parent.Node.Region, &u.transitParents)
	}
}

// isTransitParentReplaced reports whether the feed comes from a transit parent that is no longer a candidate.
func (u *upstream) isTransitParentReplaced() bool {
	parent := u.parent.Load()
	return parent != nil && parent.Transit &&
		!slices.ContainsFunc(u.candidates, func(other candidate) bool { return other.Address == parent.Address })
}

// isParentOverdue reports whether the feed has come from no candidate for otherRootDelay. Its parent then drains, and
// the origin is unreachable.
func (u *upstream) isParentOverdue(now time.Time) bool {
	return !u.parentRemovalTime.IsZero() && now.Sub(u.parentRemovalTime) >= otherRootDelay
}

func (u *upstream) probePreferredParents(now time.Time, bestIndex int) {
	if bestIndex < len(u.candidates) {
		u.parentRemovalTime = time.Time{}
	} else if u.parentRemovalTime.IsZero() {
		u.parentRemovalTime = now
	} else if u.isParentOverdue(now) {
		u.requestTransitParents(now)
	}
	if bestIndex == 0 {
		u.nextCandidateIndex = 0
	} else if !now.Before(u.nextProbeTime) &&
		u.openNextSubscription(now, bestIndex, &u.nextCandidateIndex, u.mayProbe) != nil {
		u.nextProbeTime = now.Add(u.feed.extendFrameTimeout(now, parentRecoveryTimeout))
	}
}

func (u *upstream) openComparisonSubscription(now time.Time) {
	if opened := u.openNextSubscription(now, len(u.candidates), &u.nextComparisonIndex, u.mayCompare); opened != nil {
		opened.comparisonEndTime = now.Add(comparisonDuration)
	}
}

// mayRecoverFrom reports whether the feed's silence justifies the candidate at index. Only the last resort has to wait
// when all candidates before it are avoided.
func (u *upstream) mayRecoverFrom(now time.Time, index int) bool {
	minSilence := u.candidates[index].minSilence
	isNotAvoided := func(parent candidate) bool { return !u.isAvoided(&parent) }
	return minSilence == 0 || now.Sub(u.silenceStart) >= u.feed.extendFrameTimeout(now, minSilence) ||
		(minSilence < lastResortDelay && !slices.ContainsFunc(u.candidates[:index], isNotAvoided))
}

// mayProbe reports whether a feed with a timely parent may also subscribe to the candidate at index.
func (u *upstream) mayProbe(now time.Time, index int) bool {
	parent, retryDelay := &u.candidates[index], localRetryDelay
	if parent.Node.Region != u.manager.self.Region {
		retryDelay = backboneRetryDelay
	}
	isNeeded := u.mayRecoverFrom(now, index) || (parent.Transit && (u.isTransitParentReplaced() || u.isParentOverdue(now)))
	// A shortcut is not worth a change of parent, and one that has refused would refuse again.
	return isNeeded && !parent.isShortcut && !u.lateParents.hasReportedSince(parent, now.Add(-retryDelay))
}

// mayCompare also lets a first root without video try the second root, whose link may not be full.
func (u *upstream) mayCompare(now time.Time, index int) bool {
	return u.mayProbe(now, index) || (u.isSuspended.Load() && u.candidates[index].Node.Region == u.manager.self.Region)
}

// openNextSubscription subscribes to the next of the first candidateCount candidates, in round-robin order, that is
// eligible and has no subscription. It returns nil if there is no such candidate.
func (u *upstream) openNextSubscription(
	now time.Time, candidateCount int, nextIndex *int, isEligible func(now time.Time, index int) bool,
) *subscription {
	for offset := range candidateCount {
		index := (min(*nextIndex, candidateCount) + offset) % candidateCount
		parent := u.candidates[index]
		if u.findSubscription(parent.Address) == nil && isEligible(now, index) {
			if !u.takeSearchBudget(now) {
				return nil
			}
			*nextIndex = index + 1
			return u.openSubscription(now, parent)
		}
	}
	return nil
}
