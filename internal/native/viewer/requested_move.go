package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// A relay that evacuates repeats its redirect notice every 100 ms. One that only suggests a move sends a single notice.
const (
	// moveRequestLifetime is how long a notice applies. It covers the wait for the session's first tickets.
	moveRequestLifetime = ticketRetryInterval + 500*time.Millisecond
	// Notices that continue for evacuationDelay make the move mandatory.
	evacuationDelay = 800 * time.Millisecond
	// failedMoveDelay follows a move that has cost a full handshake in vain.
	failedMoveDelay = 2 * time.Second
)

// isConnectionWorking reports whether the viewer can stay at its relay for now.
func (r *recovery) isConnectionWorking() bool {
	return r.engine.current != nil && r.state.path == pathConfirmed
}

// postponeMove forgets the present offers of other relays, and asks for new ones after failedMoveDelay.
func (r *recovery) postponeMove(now time.Time) {
	r.engine.transactions.removeKind(now, control.KindProbe)
	r.candidates, r.decisionTime, r.failoverTime = nil, time.Time{}, time.Time{}
	r.roundTime = now.Add(addJitter(&r.engine.random, failedMoveDelay))
}

// isMoveRequested reports whether the viewer moves only because its working relay has asked for that.
func (r *recovery) isMoveRequested() bool {
	return r.state.isAskedToMove() && r.state.path == pathConfirmed
}

// isMoveOptional reports whether the relay has not yet insisted on a requested move. Such a move needs a target with
// spare capacity, and stays in the region.
func (r *recovery) isMoveOptional() bool {
	return r.state.relay == relaySuggestingMove && r.state.path == pathConfirmed
}

// chooseProbeKind returns control.ProbeForSpareCapacity if the viewer can stay where it is.
func (e *Engine) chooseProbeKind(now time.Time) uint8 {
	canStay := e.IsVideoSuspended(now)
	if e.recovery != nil {
		canStay = e.recovery.isMoveOptional()
	}
	if canStay {
		return control.ProbeForSpareCapacity
	}
	return control.ProbeForResume
}
