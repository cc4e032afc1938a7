package relay

import (
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	dishonestClientRTT           = 10 * time.Millisecond
	dishonestClientCheckInterval = 500 * time.Millisecond
	// The documented limits: how long an unfinished resume lasts, and the longest interval between epoch reports.
	unfinishedResumeLimit = 5 * time.Second
	epochReportLimit      = 16 * time.Second
	// epochAnnouncementLimit covers the messages from a resumed connection to the relay of a lower epoch.
	epochAnnouncementLimit = 100 * time.Millisecond
)

// dishonestAddress has one dishonestClient per port.
var dishonestAddress = netip.MustParseAddr("198.51.100.3")

// dishonestClient redeems a ticket of a viewer's session beside that viewer, names no previous relay, and tries to
// keep its connection until endTime.
type dishonestClient struct {
	*simulation
	relay         *simulatedRelay
	source        udpio.Path
	token         string
	sendsFinished bool
	endTime       time.Time
	resume        forge.Request
	connection    *forge.Connection
}

// shareSession gives three of the viewer's tickets to dishonest clients, one after another.
func (v *simulatedViewer) shareSession(sendsFinished bool) {
	duration := v.registerFault(v.drawMilliseconds(4000, 9000))
	endTime := v.GetTime().Add(duration)
	if v.random.IntN(2) == 0 {
		v.dropTraffic(duration) // Otherwise the viewer soon takes its session back with a higher epoch.
	}
	for range 3 {
		v.ScheduleEvent(v.drawMilliseconds(0, 1000), func() {
			ticket, ok := v.engine.TakeTicket()
			if !ok {
				return
			}
			client := &dishonestClient{
				simulation: v.simulation, relay: v.pickRelay(), token: v.tokens[v.index],
				sendsFinished: sendsFinished, endTime: endTime,
			}
			client.source.Remote = netip.AddrPortFrom(dishonestAddress, uint16(len(v.dishonestClients)))
			client.resume = forge.BuildResume(ticket, client.relay.member.ID, client.token)
			v.dishonestClients = append(v.dishonestClients, client)
			client.sendRequests()
		})
	}
}

func (c *dishonestClient) sendRequests() {
	if c.hasPassed(c.endTime) {
		return
	}
	if c.connection == nil {
		c.relay.receiveDatagram(c.source, c.resume.Datagram)
	} else {
		// A restart adds to the budget, and brings media without any feedback.
		c.relay.receiveDatagram(c.source, c.connection.BuildRestart().Datagram)
		c.sendCheck()
	}
	c.ScheduleEvent(dishonestClientCheckInterval, c.sendRequests)
}

func (c *dishonestClient) sendCheck() {
	buildCheck := c.connection.BuildCheckWithoutFinished
	if c.sendsFinished || c.defect == defectIgnoresMissingFinished {
		buildCheck = c.connection.BuildCheck
	}
	c.relay.receiveDatagram(c.source, buildCheck().Datagram)
}

func (c *dishonestClient) receiveDatagram(datagram []byte) {
	if !control.IsControl(datagram) {
		age := c.GetTime().Sub(c.audit.getConnection(c.relay, getPacketConnection(datagram)).approvalTime)
		if !c.sendsFinished && age > unfinishedResumeLimit {
			c.reportViolation(errUnfinishedResume, "relay %d sends %v after the approval", c.relay.index, age)
		}
		return
	}
	response := c.resume.ParseResponse(datagram)
	if c.connection == nil && response != nil && response.Status == control.StatusOK {
		c.audit.counts["dishonest resumes"]++
		c.connection = must(c.resume.OpenConnection(response, c.token))
		c.ScheduleEvent(dishonestClientRTT, c.sendCheck)
	}
}

// checkConcurrentEpochs runs at each packet of sender. It requires that no lower epoch keeps sending beside a
// finished higher one.
func (a *audit) checkConcurrentEpochs(sender *connectionRecord) {
	for _, other := range a.connections {
		lower, higher := sender, other
		if lower.epoch > higher.epoch {
			lower, higher = higher, lower
		}
		isPair := lower.epoch < higher.epoch && lower.getLatestSession() == higher.getLatestSession()
		if isPair && !higher.grantTime.IsZero() && other.lastPacketTime.After(a.computeEpochDeadline(lower, higher)) {
			a.reportViolation(errConcurrentEpochs, "%v sends beside epoch %d", lower.sessionEpoch, higher.epoch)
		}
	}
}

// computeEpochDeadline returns when the relay of lower must know of higher. A fault between relays can have lost the
// reports of either connection, whose interval is about the connection's age.
func (a *audit) computeEpochDeadline(lower, higher *connectionRecord) time.Time {
	deadline := pickLater(higher.grantTime, lower.activeTime, higher.activeTime)
	for _, relay := range a.relays {
		faultEnd := pickLater(relay.gossipEnd, relay.pauseEnd, relay.downtimeEnd)
		if age := faultEnd.Sub(lower.requestTime); age > 0 {
			deadline = pickLater(deadline, faultEnd.Add(min(age+time.Second, epochReportLimit)))
		}
	}
	return deadline.Add(epochAnnouncementLimit)
}
