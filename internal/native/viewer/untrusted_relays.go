package viewer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// maxUntrustedCount is the least number of failed certificates that stops a viewer.
	maxUntrustedCount = 8
	// untrustedMinorityTimeout stops a viewer that cannot refresh its root keys, if only untrusted relays have answered
	// for that long. The silent entries are then more probably stale than in an outage.
	untrustedMinorityTimeout = 2 * time.Minute
)

// untrustedRelays is a join's evidence that Config.Trust is out of date. A stale entry may belong to another
// deployment, so the failures of a minority of the entries do not show that.
type untrustedRelays struct {
	addresses    []netip.AddrPort
	failureCount int
	// firstFailureTime is the first failed certificate, and refusalTime the latest retry-after of another address.
	firstFailureTime, refusalTime time.Time
}

func (u *untrustedRelays) recordFailure(now time.Time, address netip.AddrPort) {
	if u.failureCount == 0 {
		u.firstFailureTime = now
	}
	u.failureCount++
	if !slices.Contains(u.addresses, address) {
		u.addresses = append(u.addresses, address)
	}
}

func (u *untrustedRelays) recordRefusal(now time.Time, address netip.AddrPort, status control.Status) {
	if status == control.StatusRetryAfter && !slices.Contains(u.addresses, address) {
		u.refusalTime = now
	}
}

// countEntries returns how many of entries are in family, and how many of those have failed. The other family may be
// unreachable.
func (u *untrustedRelays) countEntries(entries []netip.AddrPort, family familySet) (entryCount, failedCount int) {
	for _, address := range entries {
		if family.contains(address) {
			entryCount++
			if slices.Contains(u.addresses, address) {
				failedCount++
			}
		}
	}
	return entryCount, failedCount
}

// isMajority reports whether most entries of one region have failed. One is enough only if regions has no other.
func (u *untrustedRelays) isMajority(regions [][]netip.AddrPort, family familySet) bool {
	totalCount, totalFailedCount := u.countEntries(slices.Concat(regions...), family)
	return totalFailedCount >= min(2, totalCount) && slices.ContainsFunc(regions, func(entries []netip.AddrPort) bool {
		entryCount, failedCount := u.countEntries(entries, family)
		return 2*failedCount > entryCount
	})
}

// handleUntrusted ends the attempt t, whose certificate failed with err.
func (j *join) handleUntrusted(now time.Time, t *transaction, err error) {
	e, u, address := j.engine, &j.untrusted, t.subject.Path.Remote
	e.transactions.remove(now, func(other *transaction) bool { return other == t })
	u.recordFailure(now, address)
	e.events.emit(now, EventUntrusted, t.subject)
	// A draining relay may still serve the viewer.
	isPlaying := e.current != nil && e.stalls.stall == nil
	if isPlaying || u.failureCount < maxUntrustedCount || now.Sub(u.firstFailureTime) < e.config.TrustRefreshTimeout {
		return
	}
	hasTimedOut := e.config.TrustRefreshTimeout == 0 &&
		now.Sub(transport.PickLater(u.firstFailureTime, u.refusalTime)) >= untrustedMinorityTimeout
	if hasTimedOut || u.isMajority(e.config.Regions, familyOf(address)) {
		e.stop(err)
	}
}
