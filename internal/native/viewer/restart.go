package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// counterLifetime is how long the rounds of a restart share a counter, beyond 2 round trips. A relay
// accepts a counter from only one address, and the address can change unannounced.
const counterLifetime = 300 * time.Millisecond

// sendRestart sends one round of the current connection's restart.
func (e *Engine) sendRestart(now time.Time) {
	r, c := e.recovery, e.current
	previous := r.restart
	if previous != nil && now.Sub(previous.subject.StartTime) < counterLifetime+2*e.getRTT() {
		previous.sendTime = now
		return
	}
	// The previous transaction stays, because its last copy may still be answered.
	e.removeTransactions(now, func(t *transaction) bool { return t.request.Kind == control.KindRestart && t != previous })
	copyCount := 1
	if previous == nil {
		copyCount = paddedCopyCount
		if e.cause == CauseSilence {
			copyCount = 2 // The address is probably still validated, and copies delay the probes.
		}
	}
	c.counter++
	t := c.makeTransaction(control.KindRestart, copyCount)
	t.subject.Path = e.makePath(c.subject.Path.Remote, e.useTCP)
	r.restart = e.startTransaction(now, t)
}

func (e *Engine) handleRestartResponse(now time.Time, t *transaction, response *control.Response) {
	if response.Status != control.StatusOK {
		e.recordAnswer(now, t, response)
		e.handleConnectionStatus(now, response)
		return
	}
	r, c := e.recovery, e.current
	t.isAnswered = true
	e.removeKind(now, control.KindRestart)
	c.subject, c.challenge, c.confirmedCounter = t.subject, response.Challenge, t.request.Counter
	c.inputTime, c.awaitsPacket = now, true
	r.needsRestart, r.restart = false, nil
	if !r.needsMove {
		e.endRecovery(now)
		e.limitResumes(now)
	}
	e.statistics.RestartCount++
	e.playout.ChangePath(now, e.getRTT())
	e.startCheck(now, c, true)
	e.emitEvent(now, EventConnected, c.subject)
}
