package registry

const (
	// maxCallCount is 4 s of the target's 5,000 cues a second.
	maxCallCount = 20_000
	minCallCount = 4
	// A leader is congested if over 1 in congestionRatio of an interval's calls have expired, and at least minCallCount.
	congestionRatio = 5
)

// callWindow limits a client's pending calls while a live leader answers them too late. The queue is then in the network,
// where the leader cannot refuse early, and callers that repeat would keep it full. See journal/registry-at-fleet-size.md.
// An interval lasts from one pong to the next, so a dead leader reduces no limit.
type callWindow struct {
	limit int
	// lastIgnoredID is the latest call from before the latest reduction, whose result says nothing about the present limit.
	lastIgnoredID uint64
	interval      callCounts
}

type callCounts struct {
	finished, expired, refused int
	// maxPending is the most calls that were pending at an admission.
	maxPending int
}

func (w *callWindow) admitCall(pendingCount int) bool {
	if pendingCount >= w.limit {
		w.interval.refused++
		return false
	}
	w.interval.maxPending = max(w.interval.maxPending, pendingCount+1)
	return true
}

// recordResult takes a call that was sent.
func (w *callWindow) recordResult(id uint64, hasExpired bool) {
	if id > w.lastIgnoredID {
		if w.interval.finished++; hasExpired {
			w.interval.expired++
		}
	}
}

// finishInterval adapts the limit. lastID is that of the latest call.
func (w *callWindow) finishInterval(lastID uint64) {
	switch counts := w.interval; {
	case counts.expired >= minCallCount && counts.expired*congestionRatio > counts.finished:
		w.limit, w.lastIgnoredID = max(minCallCount, counts.maxPending/2), lastID
	case counts.expired > 0:
	case counts.refused == 0:
		w.limit = min(2*w.limit, maxCallCount)
	case counts.finished > 0:
		w.limit = min(w.limit+w.limit/8+1, maxCallCount)
	}
	w.interval = callCounts{}
}
