package viewer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// paddedSize is the size of a resume or restart. Each copy lets the relay send 3 packets before the
	// address is validated.
	paddedSize = 1200
	// retransmitInterval bounds how long a link that returns unannounced stays unused.
	retransmitInterval = 120 * time.Millisecond
	// minRetransmitInterval applies on links with a short round trip, and to a child relay's join.
	minRetransmitInterval = 30 * time.Millisecond
	// initialRTT is assumed until the first answer.
	initialRTT = 60 * time.Millisecond
	// tcpRetransmitInterval only covers a failed dial, because TCP repairs loss.
	tcpRetransmitInterval = 500 * time.Millisecond
	// After longOutage without an answer, requests repeat every longOutageInterval to save battery.
	longOutage         = 5 * time.Minute
	longOutageInterval = 2 * time.Second
	// timestampOffset is where a check, restart or probe writes its send time into the transaction ID, so
	// that every answer gives an unambiguous round-trip sample.
	timestampOffset = 10
)

// transaction is one request together with its retransmissions.
type transaction struct {
	request control.Request
	key     control.Key
	// subject holds the fields that the transaction's events share, including its path.
	subject    Event
	region     int
	handshake  *dtls13.Client // Join and resume.
	connection *connection    // Check and restart.

	// copyCount is how many copies the next transmission has.
	copyCount int
	interval  time.Duration
	// sendTime is the next transmission, and zero while the transaction only waits for an answer.
	sendTime time.Time
	// expiry is zero for a transaction that lasts until it is answered or removed.
	expiry     time.Time
	isAnswered bool
}

func (t *transaction) hasTimestamp() bool { return t.handshake == nil }

// startTransaction registers t for transmission at the next Poll.
func (e *Engine) startTransaction(now time.Time, t *transaction) *transaction {
	t.request.Transaction = control.NewTransactionID(t.request.Connection)
	t.sendTime = now
	if t.interval == 0 {
		t.interval = min(max(e.getRTT()*5/4, minRetransmitInterval), retransmitInterval)
	}
	e.transactions = append(e.transactions, t)
	if t.request.Kind != control.KindCheck {
		e.attemptCount++
		t.subject.Attempt, t.subject.Request, t.subject.StartTime = e.attemptCount, t.request.Kind, now
		e.emitEvent(now, EventAttemptStarted, t.subject)
	}
	return t
}

func (e *Engine) findTransaction(matches func(*transaction) bool) *transaction {
	if index := slices.IndexFunc(e.transactions, matches); index >= 0 {
		return e.transactions[index]
	}
	return nil
}

func (e *Engine) removeTransactions(now time.Time, matches func(*transaction) bool) {
	e.transactions = slices.DeleteFunc(e.transactions, func(t *transaction) bool {
		if !matches(t) {
			return false
		}
		if !t.isAnswered && t.request.Kind != control.KindCheck {
			e.emitEvent(now, EventAbandoned, t.subject)
		}
		return true
	})
}

func (e *Engine) removeKind(now time.Time, kind control.Kind) {
	e.removeTransactions(now, func(t *transaction) bool { return t.request.Kind == kind })
}

// recordAnswer stops the retransmissions of t and reports whether response is its first answer.
func (e *Engine) recordAnswer(now time.Time, t *transaction, response *control.Response) bool {
	if t.isAnswered {
		return false
	}
	t.isAnswered, t.sendTime = true, time.Time{}
	event := t.subject
	event.Status, event.RetryAfter = response.Status, response.RetryAfter
	e.emitEvent(now, EventAnswered, event)
	return true
}

// pollTransactions sends the requests that are due and returns the next deadline.
func (e *Engine) pollTransactions(now time.Time, output udpio.Output) (deadline time.Time) {
	e.removeTransactions(now, func(t *transaction) bool { return isDue(now, t.expiry) })
	for _, t := range e.transactions {
		if isDue(now, t.sendTime) {
			e.transmitRequest(now, output, t)
		}
		deadline = transport.PickEarlier(transport.PickEarlier(deadline, t.sendTime), t.expiry)
	}
	return deadline
}

func (e *Engine) transmitRequest(now time.Time, output udpio.Output, t *transaction) {
	minimumSize := control.MinJoinSize
	switch t.request.Kind {
	case control.KindResume, control.KindRestart:
		minimumSize = paddedSize
		t.request.Continuation = e.playout.AppendContinuation(now, t.request.Continuation[:0])
	case control.KindCheck:
		minimumSize = 0
	default:
	}
	if t.hasTimestamp() {
		binary.BigEndian.PutUint16(t.request.Transaction[timestampOffset:], e.getTimestamp(now))
	}
	if t.subject.Path.TCP {
		t.interval = max(t.interval, tcpRetransmitInterval)
	}
	payloads := [][]byte{t.request.DTLS}
	if t.request.Kind == control.KindCheck {
		payloads = e.sealCheck(t.connection)
	}
	for _, t.request.DTLS = range payloads {
		datagram := t.request.Encode(t.key, minimumSize)
		for range max(t.copyCount, 1) {
			udpio.WriteDatagram(output, t.subject.Path, datagram)
		}
	}

	t.copyCount, t.sendTime = 1, now.Add(e.stretchInterval(now, t.interval))
	t.interval = max(t.interval, min(t.interval*3/2, retransmitInterval))
	if t.request.Kind == control.KindProbe || t.request.Kind == control.KindRestart {
		t.sendTime = time.Time{} // The recovery sends these together, in rounds.
	}
}

// stretchInterval returns interval, or longOutageInterval during a long outage.
func (e *Engine) stretchInterval(now time.Time, interval time.Duration) time.Duration {
	if now.Sub(e.activityTime) > longOutage {
		return max(interval, longOutageInterval)
	}
	return interval
}

func (e *Engine) getTimestamp(now time.Time) uint16 {
	return uint16(now.Sub(e.startTime).Milliseconds())
}

// handleResponse authenticates a STUN message and passes it to the logic of its transaction.
func (e *Engine) handleResponse(now time.Time, path udpio.Path, response *control.Response) (isValid bool) {
	if response.Notice {
		return e.handleNotice(now, response)
	}
	t := e.findTransaction(func(t *transaction) bool {
		return [timestampOffset]byte(t.request.Transaction[:]) == [timestampOffset]byte(response.Transaction[:])
	})
	if t == nil {
		return true // The answer to a redundant copy.
	}
	isHint := response.Status == control.StatusUnknownConnection && t.connection != nil
	if !isHint && !response.VerifyIntegrity(t.key) {
		return false
	}
	e.activityTime = now
	waitsForStore := t.request.Kind == control.KindCheck && t.connection.update.RequestTickets
	if t.hasTimestamp() && !waitsForStore && t.region == e.region && path.Link == e.link && path.TCP == e.useTCP {
		elapsed := e.getTimestamp(now) - binary.BigEndian.Uint16(response.Transaction[timestampOffset:])
		e.recordRTT(time.Duration(elapsed) * time.Millisecond)
	}
	switch t.request.Kind {
	case control.KindJoin:
		e.handleJoinResponse(now, t, response)
	case control.KindProbe:
		e.handleProbeResponse(now, t, response)
	case control.KindResume:
		e.handleResumeResponse(now, t, response)
	case control.KindCheck:
		e.handleCheckResponse(now, t, response)
	case control.KindRestart:
		e.handleRestartResponse(now, t, response)
	}
	return true
}

// recordRTT follows a lower sample at once and a higher one gradually: a stall inflates single samples.
func (e *Engine) recordRTT(sample time.Duration) {
	if sample = max(sample, time.Millisecond); e.isRTTCurrent && sample > e.rtt {
		sample = (3*e.rtt + min(sample, 3*e.rtt)) / 4
	}
	e.rtt, e.isRTTCurrent = sample, true
}

func (e *Engine) getRTT() time.Duration {
	if e.rtt == 0 {
		return initialRTT
	}
	return e.rtt
}

// addJitter returns a random duration from 7/8 to 9/8 of interval.
func (e *Engine) addJitter(interval time.Duration) time.Duration {
	return interval*7/8 + time.Duration(e.random.Uint64()%uint64(interval/4+1))
}

func isDue(now, deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

func pickLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
