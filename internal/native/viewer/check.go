package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// storeDeadline is how long a relay may wait for the ticket store before it answers.
const storeDeadline = 300 * time.Millisecond

// startCheck replaces the pending check of c. Media waits for an urgent check, so it is sent twice and
// repeated before a round trip has passed.
func (e *Engine) startCheck(now time.Time, c *connection, isUrgent bool) {
	e.removeCheck(now, c)
	c.checkTime = time.Time{}
	c.update.RequestTickets = c == e.current && isDue(now, e.session.refreshTime)
	c.update.NextEpoch = e.session.nextEpoch
	t := c.makeTransaction(control.KindCheck, 1)
	t.interval = 2*e.getRTT() + retransmitInterval
	if isUrgent {
		t.copyCount, t.interval = 2, min(max(e.getRTT()*5/4, minRetransmitInterval), retransmitInterval*2/3)
	} else if c.update.RequestTickets && !e.session.canResume(now) {
		// Until the answer, a relay crash costs a full handshake.
		t.interval = retransmitInterval + e.getRTT()/4
	}
	e.startTransaction(now, t)
}

func (e *Engine) removeCheck(now time.Time, c *connection) {
	e.removeTransactions(now, func(t *transaction) bool { return t.connection == c && t.request.Kind == control.KindCheck })
}

// sealCheck returns the DTLS datagrams of one transmission of a check, under new record numbers.
func (e *Engine) sealCheck(c *connection) [][]byte {
	records := c.helloParts
	if records == nil {
		watchTime, freezeTime := e.getPlaybackTimes()
		c.update.WatchTime, c.update.FreezeTime = watchTime-c.baseWatchTime, freezeTime-c.baseFreezeTime
		records = [][]byte{c.update.Encode()}
	}
	datagrams := make([][]byte, len(records))
	for index, record := range records {
		if !c.isConfirmed {
			datagrams[index] = c.dtls.AppendFinished(nil)
		}
		datagrams[index] = c.dtls.AppendRecord(datagrams[index], record)
	}
	return datagrams
}

func (e *Engine) handleCheckResponse(now time.Time, t *transaction, response *control.Response) {
	c := t.connection
	switch {
	case c.update.Leave:
	case response.Status == control.StatusOK:
		e.finishCheck(now, t, response)
	case response.Status == control.StatusChallenge:
		if c.challenge != response.Challenge {
			c.challenge = response.Challenge
			e.startCheck(now, c, true)
		}
	case response.Status == control.StatusPending:
		if c != e.current {
			e.join.attemptTime = now.Add(e.getAdmissionTimeout())
		}
	case c == e.current:
		e.handleConnectionStatus(now, response)
	default:
		e.join.pending = nil
		e.removeCheck(now, c)
		if response.Status == control.StatusUnknownConnection {
			response = &control.Response{Status: response.Status} // The other fields have no integrity.
		}
		e.handleJoinRefusal(now, t, response)
	}
}

func (e *Engine) finishCheck(now time.Time, t *transaction, response *control.Response) {
	c := t.connection
	records, err := c.dtls.HandleDatagram(response.DTLS)
	if err != nil || len(records) == 0 {
		return
	}
	grant, err := control.ParseGrant(records[0])
	if err != nil {
		return
	}
	if c != e.current {
		e.finishJoin(now)
	}
	e.removeCheck(now, c)
	if c.update.PreviousRelays != nil && e.findTransaction(isResume) == nil {
		e.session.previousRelays = nil
	}
	c.isConfirmed, c.confirmedCounter, c.update.PreviousRelays = true, t.request.Counter, nil
	c.checkTime = now.Add(e.addJitter(checkInterval))
	e.learnAlternates(response.Alternates)
	e.handleGrant(now, &grant)
}
