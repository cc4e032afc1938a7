package native

import (
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/support/expiring"
)

const (
	// quotaSize covers a viewer who swipes back and forth, or whose first attempts fail.
	quotaSize = 4
	// quotaInterval is the least time after a key's first use until its quota is whole again.
	quotaInterval = 20 * time.Second
)

// keyframeQuota limits the connections that get keyframes without a session, which the session limit cannot see.
// It is safe for concurrent use, and its zero value is ready.
type keyframeQuota struct {
	useCounts expiring.Table[*atomic.Int64]
}

// acquire counts one use of key, or returns false if it has had maxCount. A full table limits no further keys.
func (q *keyframeQuota) acquire(now time.Time, key string, maxCount int) bool {
	q.useCounts.Add(now, key, new(atomic.Int64), now.Add(quotaInterval))
	count := q.useCounts.Lookup(key)
	if count != nil && count.Add(1) > int64(maxCount) {
		count.Add(-1)
		return false
	}
	return true
}

// release reverses one acquire.
func (q *keyframeQuota) release(key string) {
	if count := q.useCounts.Lookup(key); count != nil && count.Add(-1) <= 0 {
		q.useCounts.Remove(key)
	}
}

// acquireForSubject counts one use by identity's subject for show, if a sessionLimit applies to it.
func (q *keyframeQuota) acquireForSubject(now time.Time, identity auth.Identity, show string, sessionLimit int) bool {
	if sessionLimit == 0 || identity.SubjectHash == [16]byte{} {
		return true
	}
	return q.acquire(now, string(identity.SubjectHash[:])+show, quotaSize*sessionLimit)
}
