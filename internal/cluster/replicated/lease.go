package replicated

import (
	"cmp"
	"sync/atomic"
	"time"
)

// A member can miss entries at any time, by a pause or a partition. So its set counts as current only for
// leaseDuration after it has last asked for new entries, and WriteToRegion waits that long for a silent member.
const (
	// renewalInterval is the longest time for which a store holds a member's poll.
	renewalInterval = time.Second
	// A member whose stores have not answered for overdueDelay asks other nodes.
	overdueDelay = renewalInterval + 500*time.Millisecond
	// leaseDuration exceeds overdueDelay plus one round, so that the loss of the stores interrupts no admission.
	leaseDuration = 3 * time.Second
	// reconnectionTimeout covers the 5 s in which an rpc.Client replaces a connection that a partition has stalled.
	reconnectionTimeout = 6 * time.Second
)

// IsCurrent reports whether a member holds the entries that the region has confirmed, as far as it can find out.
// It takes no lock.
func (l *Log[K, E]) IsCurrent() bool {
	return l.IsSynchronized() && time.Since(l.renewalTime.load()) < leaseDuration
}

// latestTime holds the latest of the times that it was given.
type latestTime struct{ pointer atomic.Pointer[time.Time] }

func (t *latestTime) load() time.Time {
	if value := t.pointer.Load(); value != nil {
		return *value
	}
	return time.Time{}
}

func (t *latestTime) advanceTo(value time.Time) {
	for {
		previous := t.pointer.Load()
		if previous != nil && !value.After(*previous) || t.pointer.CompareAndSwap(previous, &value) {
			return
		}
	}
}

// outage decides whether a member that has found no current copy renews its lease anyway, because joins must work
// without the stores. It does not while its own connections are the likely cause.
type outage struct {
	// silenceTime is the start of the rounds in which no node has answered, or zero.
	silenceTime   time.Time
	isolationTime time.Time
	// roundEndTime is when the previous round was recorded, or zero.
	roundEndTime time.Time
}

// recordRound takes the numbers of nodes that were asked and that have answered, if only by refusing the connection.
func (o *outage) recordRound(startTime time.Time, askedCount, answerCount int, hasMembers, isIsolated bool) (canRenew bool) {
	switch {
	case answerCount > 0 || !hasMembers:
		o.silenceTime = time.Time{}
	case time.Since(cmp.Or(o.roundEndTime, startTime)) > leaseDuration: // A paused process cannot reconnect.
		o.silenceTime = time.Now()
	case o.silenceTime.IsZero():
		o.silenceTime = startTime
	}
	o.roundEndTime = time.Now()
	if isIsolated {
		o.isolationTime = time.Now()
	}
	return 2*answerCount > askedCount ||
		min(time.Since(o.silenceTime), time.Since(o.isolationTime)) >= reconnectionTimeout
}
