package viewer

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// preparedSilenceTimeout is how long after the relay's latest packet the held keyframe may be shown. It bounds
	// the effect of a lost notice of revocation.
	preparedSilenceTimeout = 2 * time.Second
	// preparedJoinTimeout ends a preparation that relays refuse.
	preparedJoinTimeout      = 3 * time.Second
	maxPreparedReconnections = 2
)

// ErrPreparationEnded is the result of Err when an Engine with Config.IsPreparation has reached one of its limits.
var ErrPreparationEnded = errors.New("the preparation has ended")

// preparation holds a show's newest keyframe. It replaces the recovery, the stall detection and the routine checks:
// there is no session to keep, so every interruption leads to a new join.
type preparation struct {
	engine   *Engine
	keyframe *media.Frame
	// joinDeadline applies while there is no connection.
	endTime, joinDeadline time.Time
	reconnectionCount     int
}

func newPreparation(now time.Time, e *Engine) *preparation {
	return &preparation{
		engine: e, endTime: now.Add(control.PreparedLifetime), joinDeadline: now.Add(preparedJoinTimeout),
	}
}

// HeldKeyframe returns the newest keyframe of an Engine with Config.IsPreparation. It returns nil unless a relay
// still serves the connection.
func (e *Engine) HeldKeyframe(now time.Time) *media.Frame {
	if e.preparation == nil || e.err != nil || e.current == nil || isDue(now, e.preparation.silenceDeadline()) {
		return nil
	}
	return e.preparation.keyframe
}

func (p *preparation) silenceDeadline() time.Time {
	return p.engine.current.inputTime.Add(preparedSilenceTimeout)
}

func (p *preparation) holdKeyframe(now time.Time, keyframe *media.Frame) {
	isFirst := p.keyframe == nil
	p.keyframe = keyframe
	if isFirst {
		p.engine.events.emit(now, EventPrepared, Event{})
	}
}

// poll returns the next deadline. It may stop the Engine.
func (p *preparation) poll(now time.Time, output udpio.Output) time.Time {
	e := p.engine
	if e.current != nil && isDue(now, p.silenceDeadline()) {
		p.reconnect(now)
	}
	deadline := p.joinDeadline
	if e.current != nil {
		deadline = p.silenceDeadline()
	}
	deadline = transport.PickEarlier(deadline, p.endTime)
	isOverBudget := e.playout.Statistics().ByteCount >= control.MaxPreparedByteCount
	if isDue(now, deadline) || isOverBudget || p.reconnectionCount > maxPreparedReconnections {
		e.leaveWithError(now, output, ErrPreparationEnded)
		p.keyframe = nil
	}
	return deadline
}

func (p *preparation) reconnect(now time.Time) {
	e := p.engine
	e.current.leave(now)
	e.dropConnection()
	p.reconnectionCount++
	p.joinDeadline = now.Add(preparedJoinTimeout)
	e.startJoin(now, nil)
}

// flushLeaves sends the Leave of each earlier connection, which no Poll may have sent yet.
func (p *preparation) flushLeaves(now time.Time, output udpio.Output) {
	table := &p.engine.transactions
	for _, t := range table.pending {
		if t.connection != nil && t.connection.state == connectionLeft {
			table.transmit(now, output, t)
		}
	}
}

// handleStatus acts on a notice or an error response of the current connection.
func (p *preparation) handleStatus(now time.Time, status control.Status) {
	switch {
	case status >= control.StatusUnauthorized:
		p.keyframe = nil
		p.engine.stop(StatusError{status})
	case status == control.StatusSessionExpired:
		p.endTime = now
	default:
		p.reconnect(now)
	}
}
