package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// handleCheck returns the error response, or nil if the check has another answer or none.
func (c *connection) handleCheck(now time.Time, request inboundRequest, key control.Key) *control.Response {
	pathError := c.checkPath(request)
	// A viewer with early media may have changed its address. Its Hello counts, and the path stays unvalidated.
	if pathError != nil && !c.isAdmitted() && c.state != stateSendingEarly {
		return pathError
	}
	update, isFresh, err := c.readRecords(now, request.DTLS)
	lacksFinished := c.state == stateOpen && !c.dtls.IsEstablished()
	if pathError == nil && !lacksFinished {
		c.validatePath(now, request.path)
		c.binding.advanceCounter(request.Counter, key)
		c.binding.confirmedCounter = request.Counter
		// A viewer who leaves an unfinished resume may continue its earlier epoch.
		if c.state == stateOpen && c.isUnfinishedResume() && !update.Leave {
			c.confirmResume(now, update.PreviousRelays)
		}
	}
	switch {
	case err != nil:
		c.Shard().CountDrop(shard.DropHandshake)
		return nil
	case update.Leave:
		c.Close(now, control.StatusOK)
		return nil
	case pathError != nil:
		return pathError
	}
	hasCapacity := c.rejection != control.StatusRetryAfter
	if hasCapacity && isFresh {
		hasCapacity = c.recordInput(now)
	}
	switch {
	case !hasCapacity:
		return c.server.buildRefusal(c.Show, request.Transaction)
	case c.state == stateRejected:
		return &control.Response{Status: c.rejection}
	case !c.isAdmitted() || !c.dtls.IsEstablished():
		return &control.Response{Status: control.StatusPending}
	case c.State() == shard.StateSilent: // Only a fresh check regains the slot.
		c.Shard().CountDrop(shard.DropReplay)
	default:
		c.acceptCheck(request.Transaction)
	}
	return nil
}

// readRecords sets isFresh if datagram has a record that DTLS has not seen, and so is not a replay.
func (c *connection) readRecords(now time.Time, datagram []byte) (update control.Update, isFresh bool, err error) {
	records, dtlsErr := c.dtls.HandleDatagram(datagram)
	isFresh = len(records) > 0
	if isFresh {
		c.consentTime = now
	}
	for _, record := range records {
		switch {
		case len(record) == 0:
		case record[0] == control.RecordHello && (c.state == stateAwaitingHello || c.state == stateSendingEarly):
			c.handleHello(now, record)
		case record[0] == control.RecordPrepare && c.state == stateAwaitingHello && c.Kind == shard.KindSDK:
			c.handleHello(now, record)
		case record[0] == control.RecordUpdate:
			update, err = control.ParseUpdate(record)
			if err != nil {
				return update, isFresh, err
			}
			if c.state == stateOpen && c.Kind == shard.KindSDK {
				c.recordTicketRequest(&update)
				c.server.metrics.recordPlayback(&c.reported, &update, c.server.group.GetWallTime().Sub(c.StartTime))
			}
		}
	}
	return update, isFresh, dtlsErr
}

func (c *connection) acceptCheck(transaction control.TransactionID) {
	c.attempt = nil
	if c.tickets.isRequested {
		c.answerTicketRequest(transaction)
	} else {
		c.sendGrant(transaction, control.Tickets{})
	}
	c.RequestPoll()
}

func (c *connection) sendGrant(transaction control.TransactionID, tickets control.Tickets) {
	grant := control.Grant{Session: c.ID, Epoch: c.Epoch, Tickets: tickets, AddressProof: c.issueProof()}
	c.sendOnPath(&c.binding.key, &control.Response{
		Transaction: transaction,
		Connection:  c.connectionID,
		Alternates:  c.server.group.Admission.PickAlternates(c.Show, c.ID[:]),
		ShowState:   c.Feed().ShowState(),
		DTLS:        c.dtls.AppendRecord(c.dtls.AppendAck(nil), grant.Encode()),
	})
}
