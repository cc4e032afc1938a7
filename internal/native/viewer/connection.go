package viewer

import (
	"crypto/ecdsa"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// checkInterval stays under the protocol's 10 s with jitter.
	checkInterval = 8 * time.Second
	// udpProbeInterval is how often a viewer on TCP tests UDP, after a first test at firstUDPProbeDelay.
	udpProbeInterval   = 10 * time.Second
	firstUDPProbeDelay = time.Second
)

// connection is one epoch at one relay.
type connection struct {
	// subject names the connection in events, and holds the path that the relay last confirmed.
	subject      Event
	firstAttempt int
	relay        control.RelayID
	region       int
	dtls         *dtls13.Conn
	receiver     *srtp.Receiver
	sender       *srtp.Sender
	secret       control.Key
	tokenHash    [32]byte
	challenge    control.Challenge
	// counter is the latest restart counter that was sent, and confirmedCounter the latest that the relay
	// has answered.
	counter, confirmedCounter uint32

	// helloParts is nil once a join is admitted.
	helloParts [][]byte
	// isConfirmed is set once the relay has the client's Finished.
	isConfirmed bool
	// update is the content of the pending check.
	update control.Update
	// checkTime is the next routine check, and zero while a check is pending.
	checkTime time.Time
	inputTime time.Time
	// baseWatchTime and baseFreezeTime are the Engine's totals when the connection began.
	baseWatchTime, baseFreezeTime time.Duration
	awaitsPacket                  bool
}

func (c *connection) deriveKey(counter uint32) control.Key {
	return control.DeriveConnectionKey(c.secret, c.tokenHash, counter)
}

// makeTransaction returns a check or a restart under the latest counter.
func (c *connection) makeTransaction(kind control.Kind, copyCount int) *transaction {
	return &transaction{
		request: control.Request{Kind: kind, Connection: c.subject.Connection, Counter: c.counter, Challenge: c.challenge},
		key:     c.deriveKey(c.counter), subject: c.subject, region: c.region, connection: c, copyCount: copyCount,
	}
}

// openConnection verifies the server flight that answers a join or resume, and derives the keys.
func (e *Engine) openConnection(now time.Time, t *transaction, response *control.Response) (*connection, error) {
	dtls, err := t.handshake.HandleFlight(response.DTLS, func(leaf []byte) (*ecdsa.PublicKey, error) {
		return e.config.Trust.verifyCertificate(now, leaf)
	})
	if err != nil {
		return nil, err
	}
	c := &connection{
		subject: t.subject, firstAttempt: t.subject.Attempt, relay: response.Relay, region: t.region, dtls: dtls,
		challenge: response.Challenge, inputTime: now,
	}
	c.subject.Connection = response.Connection
	c.baseWatchTime, c.baseFreezeTime = e.getPlaybackTimes()
	secret, err := dtls.ExportKeyingMaterial(control.ConnectionSecretLabel, len(c.secret))
	if err != nil {
		return nil, err
	}
	c.secret = control.Key(secret)
	clientKeys, serverKeys, err := srtp.ExportKeys(srtp.ProfileAES128GCM, dtls.ExportKeyingMaterial)
	if err != nil {
		return nil, err
	}
	if c.sender, err = srtp.NewSender(clientKeys); err != nil {
		return nil, err
	}
	if c.receiver, err = srtp.NewReceiver(serverKeys); err != nil {
		return nil, err
	}
	t.isAnswered = true
	if e.config.OnKeys != nil {
		e.config.OnKeys(KeyLog{
			Attempt: c.firstAttempt, Session: c.subject.Session, Epoch: c.subject.Epoch, Connection: response.Connection,
			Path: c.subject.Path, Client: clientKeys, Server: serverKeys,
		})
	}
	return c, nil
}

// adoptConnection makes c the source of media. From here on, packets of the previous connection have no
// key and are dropped (P4).
func (e *Engine) adoptConnection(now time.Time, c *connection) {
	if e.current != nil {
		e.leaveConnection(now, e.current)
	}
	e.current, e.region, e.useTCP, e.udpProbeTime = c, c.region, c.subject.Path.TCP, now.Add(firstUDPProbeDelay)
	c.awaitsPacket = true
	e.endRecovery(now)
	e.playout.StartConnection(now, uint32(c.subject.Connection), e.getRTT())
	e.emitEvent(now, EventConnected, c.subject)
}

func (e *Engine) makeLeave(c *connection) *transaction {
	c.helloParts, c.update.Leave, c.update.RequestTickets = nil, true, false
	t := c.makeTransaction(control.KindCheck, 2)
	t.request.Transaction = control.NewTransactionID(c.subject.Connection)
	return t
}

// leaveConnection replaces the transactions of c with one transmission of Leave.
func (e *Engine) leaveConnection(now time.Time, c *connection) {
	e.removeTransactions(now, func(t *transaction) bool { return t.connection == c })
	t := e.startTransaction(now, e.makeLeave(c))
	t.interval, t.expiry = time.Second, now.Add(time.Second)
}

// pollConnection starts the checks that are due and detects silence.
func (e *Engine) pollConnection(now time.Time) time.Time {
	if e.recovery != nil && e.recovery.needsRestart {
		return time.Time{}
	}
	c := e.current
	deadline := e.playout.GetSilenceDeadline()
	if isDue(now, deadline) {
		e.requireRestart(now, CauseSilence)
		return time.Time{}
	}
	if !c.checkTime.IsZero() {
		e.session.refillTickets(now)
		checkTime := transport.PickEarlier(c.checkTime, e.session.refreshTime)
		if isDue(now, checkTime) {
			e.startCheck(now, c, false)
		} else {
			deadline = transport.PickEarlier(deadline, checkTime)
		}
	}
	if e.useTCP {
		if isDue(now, e.udpProbeTime) {
			e.startProbe(now, target{address: c.subject.Path.Remote, region: c.region}, false)
			e.udpProbeTime = now.Add(udpProbeInterval)
		}
		deadline = transport.PickEarlier(deadline, e.udpProbeTime)
	}
	return deadline
}

// handleNotice authenticates a notice of the current connection and acts on it.
func (e *Engine) handleNotice(now time.Time, notice *control.Response) (isValid bool) {
	c := e.current
	if c == nil || (!notice.VerifyIntegrity(c.deriveKey(c.counter)) && !notice.VerifyIntegrity(c.deriveKey(c.confirmedCounter))) {
		return false
	}
	e.handleConnectionStatus(now, notice)
	return true
}

// handleConnectionStatus acts on a notice, or on an error response to a check or restart.
func (e *Engine) handleConnectionStatus(now time.Time, response *control.Response) {
	c := e.current
	switch {
	case response.Status == control.StatusPathChanged:
		if e.recovery == nil || !e.recovery.needsRestart {
			e.requireRestart(now, CausePathChange)
		}
	case response.Status >= control.StatusUnauthorized || e.config.Node != nil:
		e.stop(StatusError{response.Status})
	case response.Status == control.StatusRedirect:
		e.learnAlternates(response.Alternates)
		e.session.advanceRefresh(now)
		e.requireMove(now, CauseDrain)
	default:
		e.removeTransactions(now, func(t *transaction) bool { return t.connection == c })
		e.requireMove(now, CauseClosed)
		e.current = nil
		relay := e.recovery.relay
		switch response.Status {
		case control.StatusSessionExpired:
			e.session.tickets = control.Tickets{}
			e.startJoin(now, &relay)
		case control.StatusUnknownConnection:
			// This answer has no integrity, so nothing in it is used.
			e.session.addPreviousRelay(c.relay)
			e.recordCandidate(now, relay)
		default:
			e.learnAlternates(response.Alternates)
			e.recovery.recordRefusal(now, relay.address, response)
		}
	}
}
