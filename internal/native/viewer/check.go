package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// checkInterval stays under the protocol's 10 s with jitter.
const checkInterval = 8 * time.Second

// pollCheck starts the routine check if it is due, and otherwise returns its time.
func (c *connection) pollCheck(now time.Time) time.Time {
	if c.checkTime.IsZero() {
		return time.Time{}
	}
	c.engine.session.refillTickets(now)
	checkTime := transport.PickEarlier(c.checkTime, c.engine.session.refreshTime)
	if !isDue(now, checkTime) {
		return checkTime
	}
	c.startCheck(now, false)
	return time.Time{}
}

// startCheck replaces the pending check of c. Media waits for an urgent check, so it is sent twice and
// repeated before a round trip has passed.
func (c *connection) startCheck(now time.Time, isUrgent bool) {
	e := c.engine
	c.removeCheck(now)
	c.checkTime = time.Time{}
	c.update.RequestTickets = c == e.current && isDue(now, e.session.refreshTime)
	c.update.NextEpoch = e.session.nextEpoch
	t := c.makeTransaction(control.KindCheck, 1)
	switch {
	case isUrgent:
		t.copyCount = 2
		t.interval = e.network.answerTimeout(minRetransmitInterval, retransmitInterval*2/3)
	case c.update.RequestTickets && !e.session.canResume(now):
		// Until the answer, a relay crash costs a full handshake.
		t.interval = retransmitInterval + e.network.rtt()/4
	default:
		t.interval = 2*e.network.rtt() + retransmitInterval
	}
	t.interval += e.estimateRelayDelay(now)
	e.transactions.start(now, t)
}

func (c *connection) removeCheck(now time.Time) {
	c.engine.transactions.remove(now, func(t *transaction) bool {
		return t.connection == c && t.request.Kind == control.KindCheck
	})
}

// sealCheck returns the DTLS datagrams of one transmission of a check, under new record numbers.
func (c *connection) sealCheck() [][]byte {
	records := c.helloParts
	if c.state != connectionAwaitingAdmission {
		c.updatePlaybackTotals()
		c.update.PriorAge = c.engine.session.priorAge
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

func (c *connection) handleCheckResponse(now time.Time, t *transaction, response *control.Response) {
	switch {
	case c.state == connectionLeft:
	case response.Status == control.StatusOK:
		c.finishCheck(now, t, response)
	case response.Status == control.StatusChallenge:
		if c.challenge != response.Challenge {
			c.challenge = response.Challenge
			c.startCheck(now, true)
		}
	case c.state == connectionAwaitingAdmission:
		c.engine.join.handleAdmissionStatus(now, t, response)
	case response.Status != control.StatusPending:
		c.handleStatus(now, response)
	}
}

func (c *connection) finishCheck(now time.Time, t *transaction, response *control.Response) {
	e := c.engine
	records, err := c.dtls.HandleDatagram(response.DTLS)
	if err != nil || len(records) == 0 {
		return
	}
	grant, err := control.ParseGrant(records[0])
	if err != nil {
		return
	}
	if c.state == connectionAwaitingAdmission {
		e.join.finish(now)
	}
	c.removeCheck(now)
	if c.update.PreviousRelays != nil && !e.resumer.isActive() {
		e.session.clearPreviousRelays()
	}
	if c == e.current {
		e.reporter.confirmReport()
	}
	c.isConfirmed = true
	c.helloParts = nil
	c.relayAddresses = grant.RelayAddresses
	c.confirmedCounter = t.request.Counter
	c.update.PreviousRelays = nil
	c.checkTime = now.Add(addJitter(&e.random, checkInterval))
	c.recordShowState(now, response.ShowState)
	e.playout.AddClockSample(now, response.WallTime, e.transactions.measureRTT(now, response.Transaction))
	c.clockSampleTime = now
	e.directory.learnAlternates(response.Alternates)
	e.survey.recordCrowdSize(now, response.RegionViewerCount)
	e.proofs.record(grant.AddressProof, c.subject.Path)
	e.saveHistory(now)
	c.recordSessionID(now, grant.Session)
	c.recordTickets(now, grant.Tickets)
}

func (c *connection) recordSessionID(now time.Time, id ids.SessionID) {
	e := c.engine
	previousID := e.session.replaceID(id)
	c.subject.Session = id
	switch previousID {
	case id:
	case ids.SessionID{}:
		event := c.subject
		event.Attempt = c.firstAttempt
		event.Request = control.KindJoin
		e.events.emit(now, EventSession, event)
	default:
		e.session.discardTickets()
		e.session.scheduleRefresh(now)
		e.transactions.removeKind(now, control.KindResume)
		e.events.emit(now, EventSessionRotated, c.subject)
	}
}

func (c *connection) recordTickets(now time.Time, tickets control.Tickets) {
	e := c.engine
	s := &e.session
	if tickets.Sealed == nil {
		if c.update.RequestTickets {
			s.scheduleRefresh(now.Add(addJitter(&e.random, ticketRetryInterval)))
		}
		return
	}
	s.storeTickets(now, tickets)
	// With jitter, the refresh comes before half of the lifetime.
	s.scheduleRefresh(now.Add(addJitter(&e.random, max(tickets.Lifetime*4/9, ticketRetryInterval))))
	event := c.subject
	event.FirstEpoch = tickets.FirstEpoch
	event.LastEpoch = tickets.LastEpoch
	event.Expiry = s.expiry
	event.SealedTickets = tickets.Sealed
	e.events.emit(now, EventTickets, event)
}
