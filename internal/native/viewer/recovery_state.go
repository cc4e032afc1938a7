package viewer

import "time"

// pathState says whether the interrupted connection needs a restart.
type pathState uint8

const (
	pathConfirmed pathState = iota
	pathUnconfirmed
)

// relayState says whether the session has to leave the interrupted connection.
type relayState uint8

const (
	// relayServing has not asked the viewer to leave. It may be dead.
	relayServing relayState = iota
	// relaySuggestingMove still sends media, and has asked the viewer to move.
	relaySuggestingMove
	// relayEvacuating has kept asking for evacuationDelay.
	relayEvacuating
	// relayStalled answers, but its connection brings no media.
	relayStalled
	// relayClosed no longer has the connection.
	relayClosed
)

// recoveryState is why a recovery lasts. It ends at pathConfirmed with relayServing, or with a new connection.
type recoveryState struct {
	path  pathState
	relay relayState
	// A request to move applies from moveRequestTime until moveExpiry, which is zero without one.
	moveRequestTime, moveExpiry time.Time
}

func (s recoveryState) isAskedToMove() bool {
	return s.relay == relaySuggestingMove || s.relay == relayEvacuating
}

// recoveryEvent is an input of recoveryState.applyEvent.
type recoveryEvent uint8

const (
	// recoveryPathLost is a silence, or a change of the address, the link or the transport.
	recoveryPathLost recoveryEvent = iota
	recoveryRestartAnswered
	recoveryMoveRequested
	recoveryMoveExpired
	recoveryStalled
	recoveryStallEnded
	recoveryClosed
)

// applyEvent returns the next state.
func (s recoveryState) applyEvent(now time.Time, event recoveryEvent) recoveryState {
	switch event {
	case recoveryPathLost:
		s.path = pathUnconfirmed
	case recoveryRestartAnswered:
		s.path = pathConfirmed
	case recoveryMoveRequested:
		if s.relay == relayStalled {
			break // The viewer is leaving already, and an optional move would cancel its join.
		}
		if s.moveExpiry.IsZero() {
			s.moveRequestTime = now
		}
		s.relay, s.moveExpiry = relaySuggestingMove, now.Add(moveRequestLifetime)
		if now.Sub(s.moveRequestTime) >= evacuationDelay {
			s.relay = relayEvacuating
		}
	case recoveryMoveExpired:
		if s.moveExpiry = (time.Time{}); s.isAskedToMove() {
			s.relay = relayServing
		}
	case recoveryStalled:
		s.relay = relayStalled
	case recoveryStallEnded:
		if s.relay == relayStalled {
			s.relay = relayServing
		}
	case recoveryClosed:
		s.relay = relayClosed
	}
	return s
}

// handleEvent is the only function that changes r.state. It may end the recovery.
func (r *recovery) handleEvent(now time.Time, event recoveryEvent) {
	e, previous := r.engine, r.state
	r.state = previous.applyEvent(now, event)
	if previous.relay == relayServing && r.state.relay != relayServing {
		r.roundTime = now
	}
	switch {
	case event == recoveryPathLost:
		r.roundTime, r.roundCount = now, 0
		e.current.removeCheck(now)
	case event == recoveryMoveRequested && len(r.candidates) > 0:
		r.decisionTime = now
	case event == recoveryRestartAnswered:
		r.restart = nil
	}
	if r.state.path == pathConfirmed && r.state.relay == relayServing {
		e.endRecovery(now)
		e.resumer.limitLifetimes(now)
	}
}
