package viewer

import "time"

const (
	// maxBackoffInterval leaves an attempt two repeats within the 3 s in which a relay must answer.
	maxBackoffInterval = time.Second
	// backoffTransportDelay replaces otherTransportDelay while requests back off. A TCP connection costs a busy
	// relay far more than a datagram.
	backoffTransportDelay = 3 * time.Second
)

// IsVideoSuspended reports whether the relay has said that it sends only audio, for lack of capacity.
func (e *Engine) IsVideoSuspended(now time.Time) bool {
	hint, _ := e.playout.OverloadHint(now)
	return hint.IsVideoSuspended
}

// shouldBackOff requires evidence that requests reach a relay that lacks capacity: its hint, or its media beside an
// unanswered restart. Requests into a tunnel cost no relay anything, and keep their rate. A hint counts for the
// whole recovery, because a relay that is too late to renew it needs the backoff most.
func (r *recovery) shouldBackOff(now time.Time) bool {
	_, isHinted := r.engine.playout.OverloadHint(r.startTime)
	return r.engine.events.cause == CauseSilence && (isHinted || now.Sub(r.relayInputTime) < maxBackoffInterval)
}

// estimateRelayDelay returns by how much the hint that applied at instant says that the relay's answers may be late.
func (e *Engine) estimateRelayDelay(instant time.Time) time.Duration {
	hint, _ := e.playout.OverloadHint(instant)
	return hint.GetRelayDelay()
}
