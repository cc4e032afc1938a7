package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// counterLifetime is how long the rounds of a restart share a counter, beyond 2 round trips. A relay
	// accepts a counter from only one address, and the address can change unannounced.
	counterLifetime = 300 * time.Millisecond
	// A relay follows each restart with SRTP. After maxEmptyRestarts without an authentic packet, only new keys
	// help: a viewer who has missed 2^15 packets estimates the wrong rollover counter (RFC 3711, section 3.3.1).
	maxEmptyRestarts = 2
)

// sendRestart sends one round of the current connection's restart.
func (r *recovery) sendRestart(now time.Time) {
	e := r.engine
	previous := r.restart
	address := r.pickRestartAddress()
	isSameAddress := previous != nil && previous.subject.Path.Remote == address
	if isSameAddress && now.Sub(previous.subject.StartTime) < counterLifetime+2*e.network.rtt() {
		previous.sendTime = now
		return
	}
	// The previous transaction stays, because its last copy may still be answered.
	e.transactions.remove(now, func(t *transaction) bool {
		return t.request.Kind == control.KindRestart && t != previous
	})
	copyCount := 1
	if !isSameAddress {
		copyCount = paddedCopyCount
		if e.events.cause == CauseSilence {
			copyCount = 2 // The address is probably still validated, and copies delay the probes.
		}
	}
	c := e.current
	t := c.makeRestart(copyCount)
	t.request.AddressProofs = e.proofs.list
	t.subject.Path = e.network.makePath(address, e.network.useTCP)
	r.restart = e.transactions.start(now, t)
}

func (r *recovery) handleRestartResponse(now time.Time, t *transaction, response *control.Response) {
	e := r.engine
	c := e.current
	if response.Status != control.StatusOK {
		if !t.state.isAnswered() {
			e.transactions.recordAnswer(now, t, response)
		}
		c.handleStatus(now, response)
		return
	}
	t.handleEvent(transactionGotAnswer)
	e.transactions.removeKind(now, control.KindRestart)
	c.confirmRestart(now, t, response.Challenge)
	if c.emptyRestartCount > maxEmptyRestarts && r.state.relay == relayServing {
		r.handleEvent(now, recoveryStalled)
	}
	r.handleEvent(now, recoveryRestartAnswered)
	e.countRestart()
	e.playout.ChangePath(now, e.network.rtt())
	c.startCheck(now, true)
	e.events.emit(now, EventConnected, c.subject)
}
