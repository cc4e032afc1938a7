package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// finishingCheck is the check that has finished a connection's handshake. The SDK sends it twice. Answering the first
// copy twice and ignoring the second takes one Grant and one send, and also gives two answers if one copy is lost.
type finishingCheck struct {
	transaction control.TransactionID
	time        time.Time
}

// handleRequest authenticates a check or a restart, and passes it on.
func (c *connection) handleRequest(now time.Time, request inboundRequest) {
	if request.Counter < c.binding.counter || c.handshake.state == handshakeQueued {
		c.handler.shard.CountDrop(shard.DropReplay)
		return
	}
	if request.Transaction == c.finishingCheck.transaction && now.Sub(c.finishingCheck.time) < maxCopyDelay {
		return
	}
	key, isAuthentic := c.binding.verifyRequest(request, c.session.Identity.TokenHash)
	switch {
	case !isAuthentic || request.Counter > 0 && !c.session.isOpen():
		c.handler.shard.CountDrop(shard.DropAuthentication)
	case request.Kind == control.KindRestart:
		c.handleRestart(now, request, key)
	default:
		if response := c.handleCheck(now, request, key); response != nil {
			response.Transaction = request.Transaction
			response.Connection = c.path.connectionID
			c.handler.sendResponse(request.path, &key, response)
		}
	}
}

// handleRestart handles an authenticated restart. key belongs to request.Counter.
func (c *connection) handleRestart(now time.Time, request inboundRequest, key control.Key) {
	isCopy := request.Counter == c.binding.counter
	isReplay := request.Counter == c.binding.confirmedCounter || isCopy && request.path != c.path.address
	if !c.session.isOpen() || isReplay {
		c.handler.shard.CountDrop(shard.DropReplay)
		return
	}
	mayRestart := request.path == c.path.address || c.countRepeatedMedia(now)
	if !mayRestart || !c.session.recordInput(now) {
		c.handler.sendResponse(request.path, &key, c.handler.server.buildRefusal(c.session.Show, request.Transaction))
		return
	}
	if !isCopy {
		c.binding.advanceCounter(request.Counter, key)
		c.session.consentTime = now
	}
	hasMoved := c.path.recordRequest(now, request)
	if hasMoved {
		c.session.RecordRestart()
	}
	c.path.sendResponse(&key, &control.Response{
		Transaction: request.Transaction, Connection: c.path.connectionID, Challenge: c.path.challenge(),
	})
	c.rewindMedia(now, request.Continuation, hasMoved)
}

// handleCheck returns the error response, or nil if the check has another answer or none.
func (c *connection) handleCheck(now time.Time, request inboundRequest, key control.Key) *control.Response {
	pathError := c.path.checkSource(request)
	// A viewer with early media may have changed its address. Its Hello counts, and the path stays unvalidated.
	if pathError != nil && c.session.state == sessionUnauthorized {
		return pathError
	}
	wasFinished := c.handshake.state == handshakeFinished
	update, isFresh, err := c.readRecords(now, request.DTLS)
	lacksFinished := c.session.isOpen() && !c.dtls.IsEstablished()
	if pathError == nil && !lacksFinished {
		if hasMoved := c.path.validate(now, request.path); hasMoved && c.session.state == sessionEarly {
			c.media.sender.Restart(now, c.handshake.early.continuation)
		}
		c.binding.advanceCounter(request.Counter, key)
		c.binding.confirmedCounter = request.Counter
		// A viewer who leaves an unfinished resume may continue its earlier epoch.
		if c.session.isOpen() && c.handshake.isUnfinishedResume() && !update.Leave {
			c.handshake.finish()
			c.session.announceEpoch(now, epochConfirmed, update.PreviousRelays)
		}
	}
	if update.Leave {
		c.handler.leaveTransaction = request.Transaction
	}
	switch {
	case err != nil:
		c.handler.shard.CountDrop(shard.DropHandshake)
		return nil
	case update.Leave && update.IsReplaced:
		c.session.CloseSilently(now, sessionlog.EndMoved)
		return nil
	case update.Leave:
		c.session.CloseSilently(now, sessionlog.EndLeft)
		return nil
	case pathError != nil:
		return pathError
	}
	hasCapacity := c.handshake.rejection() != control.StatusRetryAfter
	if hasCapacity && isFresh {
		hasCapacity = c.session.recordInput(now)
	}
	switch {
	case !hasCapacity:
		return c.handler.server.buildRefusal(c.session.Show, request.Transaction)
	case c.handshake.state == handshakeRejected:
		return &control.Response{Status: c.handshake.rejection()}
	case c.handshake.state != handshakeFinished:
		return &control.Response{Status: control.StatusPending}
	case c.session.State() == shard.StateSilent: // Only a fresh check regains the slot.
		c.handler.shard.CountDrop(shard.DropReplay)
	default:
		if !wasFinished {
			c.finishingCheck = finishingCheck{request.Transaction, now}
		}
		c.session.provideTickets(request.Transaction, c.sendGrant)
		if !wasFinished && c.handshake.kind == handshakeJoin {
			c.pollMedia(now) // A short packet, such as the live edge, shares the Grant's send.
		}
		c.session.RequestPoll()
	}
	return nil
}

// readRecords sets isFresh if datagram has a record that DTLS has not seen, and so is not a replay.
func (c *connection) readRecords(now time.Time, datagram []byte) (update control.Update, isFresh bool, err error) {
	records, dtlsErr := c.dtls.HandleDatagram(datagram)
	isFresh = len(records) > 0
	if isFresh {
		c.session.consentTime = now
	}
	for _, record := range records {
		awaitsHello := c.handshake.kind == handshakeJoin && c.handshake.state == handshakeAnswered
		switch {
		case len(record) == 0:
		case record[0] == control.RecordHello && awaitsHello,
			record[0] == control.RecordPrepare && awaitsHello && c.session.state != sessionEarly:
			c.handleHello(now, record)
		case record[0] == control.RecordUpdate:
			update, err = control.ParseUpdate(record)
			if err != nil {
				return update, isFresh, err
			}
			if c.session.isOpen() {
				c.session.recordUpdate(&update)
				c.forwardCorrections(now, update.Corrections)
			}
		}
	}
	return update, isFresh, dtlsErr
}

// sendGrant answers an accepted check, unless the path has changed while the store was issuing its tickets.
func (c *connection) sendGrant(transaction control.TransactionID, tickets control.Tickets) {
	if c.path.state != pathValidated {
		return
	}
	viewer := &c.session
	grant := control.Grant{
		Session: viewer.ID, Epoch: viewer.Epoch, Tickets: tickets, AddressProof: c.path.issueProof(),
		RelayAddresses: c.handler.server.grantedAddresses,
	}
	response := &control.Response{
		Transaction:       transaction,
		Connection:        c.path.connectionID,
		Alternates:        c.handler.server.group.Admission.PickAlternates(viewer.Show, transaction[:]),
		ShowState:         viewer.Feed().ShowState(),
		WallTime:          c.handler.server.group.Cascade.GetRegionTime(),
		RegionViewerCount: c.handler.server.group.Cascade.Balancer().GetRegionViewerCount(),
		DTLS:              c.dtls.AppendRecord(c.dtls.AppendAck(nil), grant.Encode()),
	}
	c.path.sendResponse(&c.binding.key, response)
	if transaction == c.finishingCheck.transaction {
		c.path.sendResponse(&c.binding.key, response)
	}
}
