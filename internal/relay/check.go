package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// handleRequest authenticates a check or a restart. Every key after the first derives from the session
// token (P5), and the counter only rises, so a replay from another address moves nothing.
func (c *connection) handleRequest(now time.Time, request inboundRequest) {
	if request.Counter < c.counter || c.state == stateQueued {
		c.shard.countDrop(dropReplay)
		return
	}
	key := c.key
	if request.Counter > c.counter {
		key = control.DeriveConnectionKey(c.secret, c.identity.TokenHash, request.Counter)
	}
	switch {
	case !request.VerifyIntegrity(key) || request.Counter > 0 && c.state != stateOpen:
		c.shard.countDrop(dropAuthentication)
	case request.Kind == control.KindRestart:
		c.handleRestart(now, request, key)
	default:
		if response := c.handleCheck(now, request, key); response != nil {
			response.Transaction, response.Connection = request.Transaction, c.connectionID
			c.shard.sendResponse(request.path, &key, response)
		}
	}
}

// handleCheck returns the error response, or nil if the check has another answer or none.
func (c *connection) handleCheck(now time.Time, request inboundRequest, key control.Key) *control.Response {
	pathError := c.validatePath(request)
	if pathError == nil {
		c.counter, c.confirmedCounter, c.key = request.Counter, request.Counter, key
	} else if c.state != stateOpen {
		return pathError
	}
	update, isFresh, ok := c.readRecords(now, request.DTLS)
	switch {
	case !ok:
		c.shard.countDrop(dropHandshake)
	case update.Leave:
		c.close(now, control.StatusOK)
	case pathError != nil:
		return pathError
	case c.rejection == control.StatusRetryAfter || isFresh && !c.recordInput(now):
		return c.shard.relay.buildRefusal(c.show, request.Transaction)
	case c.state == stateRejected:
		return &control.Response{Status: c.rejection}
	case c.state != stateOpen || !c.dtls.IsEstablished():
		return &control.Response{Status: control.StatusPending}
	case c.audience == nil: // Only a fresh check regains the slot.
		c.shard.countDrop(dropReplay)
	default:
		c.acceptCheck(request.Transaction, &update)
	}
	return nil
}

// readRecords sets isFresh if datagram has a record that DTLS has not seen, and so is not a replay.
func (c *connection) readRecords(now time.Time, datagram []byte) (update control.Update, isFresh, ok bool) {
	records, err := c.dtls.HandleDatagram(datagram)
	if isFresh = len(records) > 0; isFresh {
		c.consentTime = now
	}
	for _, record := range records {
		switch {
		case len(record) == 0:
		case record[0] == control.RecordHello && c.state == stateAwaitingHello:
			c.handleHello(now, record)
		case record[0] == control.RecordUpdate:
			if update, err = control.ParseUpdate(record); err != nil {
				return update, isFresh, false
			}
			if c.state == stateOpen && c.kind == kindSDK {
				c.recordTicketRequest(&update)
				c.shard.relay.metrics.recordPlayback(&c.reported, &update, c.shard.relay.options.GetWallTime().Sub(c.startTime))
			}
		}
	}
	return update, isFresh, err == nil
}

func (c *connection) acceptCheck(transaction control.TransactionID, update *control.Update) {
	if c.attempt != nil && c.epoch > 0 {
		c.shard.relay.announceEpoch(c.id, c.epoch, epochConfirmed, update.PreviousRelays)
	}
	c.attempt = nil
	if c.tickets.isRequested {
		c.answerTicketRequest(transaction)
	} else {
		c.sendGrant(transaction, control.Tickets{})
	}
	c.requestPoll()
}

func (c *connection) sendGrant(transaction control.TransactionID, tickets control.Tickets) {
	grant := control.Grant{Session: c.id, Epoch: c.epoch, Tickets: tickets}
	c.sendOnPath(&c.key, &control.Response{
		Transaction: transaction, Connection: c.connectionID, Alternates: c.shard.relay.pickAlternates(c.show, c.id[:]),
		DTLS: c.dtls.AppendRecord(c.dtls.AppendAck(nil), grant.Encode()),
	})
}
