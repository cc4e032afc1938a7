package viewer

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// retransmitInterval bounds how long a link that returns unannounced stays unused.
	retransmitInterval = 120 * time.Millisecond
	// minRetransmitInterval applies on links with a short round trip.
	minRetransmitInterval = 30 * time.Millisecond
	// tcpRetransmitInterval only covers a failed dial, because TCP repairs loss.
	tcpRetransmitInterval = 500 * time.Millisecond
)

// transaction is one request together with its retransmissions.
type transaction struct {
	state   transactionState
	request control.Request
	key     control.Key
	// subject holds the fields that the transaction's events share, including its path.
	subject    Event
	region     int
	handshake  *dtls13.Client // Join and resume.
	connection *connection    // Check and restart.
	// isSurvey marks a probe of the regionSurvey.
	isSurvey bool
	// earlyPackets have arrived before the server flight.
	earlyPackets []udpio.Datagram

	// copyCount is how many copies the next transmission has. paddingCount datagrams of padding follow them.
	copyCount, paddingCount int
	interval                time.Duration
	// sendTime is the next transmission, and zero while the transaction only waits for an answer.
	sendTime time.Time
	// expiry is zero for a transaction that lasts until it is answered or removed.
	expiry time.Time
	// flight is the server flight of a join in transactionSuperseded, once it has arrived.
	flight *control.Response
	// ticketUse belongs to a resume.
	ticketUse ticketUse
	// extendedDeadline is zero unless the link has returned while a resume was pending.
	extendedDeadline time.Time
}

func (t *transaction) hasTimestamp() bool { return t.handshake == nil }

// isAttempt reports whether events report the start and the end of t.
func (t *transaction) isAttempt() bool { return t.request.Kind != control.KindCheck && !t.isSurvey }

// measuresRTT reports whether the relay answers t at once, with a timestamp.
func (t *transaction) measuresRTT() bool {
	waitsForStore := t.request.Kind == control.KindCheck && t.connection.update.RequestTickets
	return t.hasTimestamp() && !waitsForStore
}

// transactionTable holds the pending requests, retransmits them and reports each attempt's start and end.
type transactionTable struct {
	events    *eventEmitter
	network   *network
	playout   *receiver.Receiver
	startTime time.Time

	pending      []*transaction
	attemptCount int
}

// start registers t for transmission at the next poll.
func (table *transactionTable) start(now time.Time, t *transaction) *transaction {
	t.request.Transaction = control.NewTransactionID(t.request.Connection)
	t.sendTime = now
	if t.interval == 0 {
		t.interval = table.network.answerTimeout(minRetransmitInterval, retransmitInterval)
	}
	table.pending = append(table.pending, t)
	if t.isAttempt() {
		table.attemptCount++
		t.subject.Attempt = table.attemptCount
		t.subject.Request = t.request.Kind
		t.subject.StartTime = now
		table.events.emit(now, EventAttemptStarted, t.subject)
	}
	return t
}

func (table *transactionTable) find(matches func(*transaction) bool) *transaction {
	if index := slices.IndexFunc(table.pending, matches); index >= 0 {
		return table.pending[index]
	}
	return nil
}

func (table *transactionTable) findByID(id control.TransactionID) *transaction {
	return table.find(func(t *transaction) bool {
		return [control.TransactionPrefixSize]byte(t.request.Transaction[:]) == [control.TransactionPrefixSize]byte(id[:])
	})
}

func (table *transactionTable) remove(now time.Time, matches func(*transaction) bool) {
	table.pending = slices.DeleteFunc(table.pending, func(t *transaction) bool {
		if !matches(t) {
			return false
		}
		if !t.state.isAnswered() && t.isAttempt() {
			table.events.emit(now, EventAbandoned, t.subject)
		}
		return true
	})
}

func (table *transactionTable) removeKind(now time.Time, kind control.Kind) {
	table.remove(now, func(t *transaction) bool { return t.request.Kind == kind })
}

// recordAnswer stops the retransmissions of t, whose first answer is response.
func (table *transactionTable) recordAnswer(now time.Time, t *transaction, response *control.Response) {
	t.handleEvent(transactionGotAnswer)
	t.sendTime = time.Time{}
	event := t.subject
	event.Status = response.Status
	event.RetryAfter = response.RetryAfter
	table.events.emit(now, EventAnswered, event)
}

// poll sends the requests that are due and returns the next deadline.
func (table *transactionTable) poll(now time.Time, output udpio.Output) (deadline time.Time) {
	table.remove(now, func(t *transaction) bool { return isDue(now, t.expiry) })
	for _, t := range table.pending {
		if isDue(now, t.sendTime) {
			table.transmit(now, output, t)
		}
		deadline = transport.PickEarlier(transport.PickEarlier(deadline, t.sendTime), t.expiry)
	}
	return deadline
}

func (table *transactionTable) transmit(now time.Time, output udpio.Output, t *transaction) {
	minimumSize := control.MinJoinSize
	payloads := [][]byte{t.request.DTLS}
	switch t.request.Kind {
	case control.KindResume, control.KindRestart:
		minimumSize = control.PaddedRequestSize
		t.request.Continuation = table.playout.AppendContinuation(now, t.request.Continuation[:0])
	case control.KindJoin:
		t.request.Continuation = table.playout.AppendContinuation(now, t.request.Continuation[:0])
	case control.KindCheck:
		minimumSize = 0
		payloads = t.connection.sealCheck()
	default:
	}
	t.request.MaxBitrate = uint32(min(table.playout.GetMaxBitrate(), math.MaxInt32))
	if t.request.Kind == control.KindRestart {
		t.connection.repeatHello(output, t.subject.Path)
	}
	if t.hasTimestamp() {
		binary.BigEndian.PutUint16(t.request.Transaction[control.TransactionPrefixSize:], table.timestamp(now))
	}
	var buffer [udpio.MaxDatagramSize]byte
	for _, payload := range payloads {
		t.request.DTLS = payload
		datagram := t.request.EncodeInto(buffer[:], t.key, minimumSize)
		table.writeCopies(now, output, t.subject.Path, datagram, max(t.copyCount, 1))
	}
	if t.paddingCount > 0 {
		padding := control.Request{Kind: control.KindPadding, Transaction: t.request.Transaction}
		datagram := padding.EncodeInto(buffer[:], t.key, control.PaddedRequestSize)
		table.writeCopies(now, output, t.subject.Path, datagram, t.paddingCount)
	}

	if t.subject.Path.TCP {
		t.interval = max(t.interval, tcpRetransmitInterval)
	}
	t.copyCount = 1
	t.paddingCount = 0
	t.sendTime = now.Add(table.network.stretchInterval(now, t.interval))
	t.interval = max(t.interval, min(t.interval*3/2, retransmitInterval))
	if t.request.Kind == control.KindProbe || t.request.Kind == control.KindRestart || t.state.isSpeculative() {
		t.sendTime = time.Time{} // The recovery decides when to repeat these.
	}
}

func (table *transactionTable) writeCopies(
	now time.Time, output udpio.Output, path udpio.Path, datagram []byte, count int,
) {
	table.network.uplink.recordRequest(now, count*len(datagram))
	for range count {
		udpio.WriteDatagram(output, path, datagram)
	}
}

func (table *transactionTable) timestamp(now time.Time) uint16 {
	return uint16(now.Sub(table.startTime).Milliseconds())
}

// measureRTT returns the time since the transmission whose timestamp is in id.
func (table *transactionTable) measureRTT(now time.Time, id control.TransactionID) time.Duration {
	return time.Duration(table.timestamp(now)-binary.BigEndian.Uint16(id[control.TransactionPrefixSize:])) * time.Millisecond
}
