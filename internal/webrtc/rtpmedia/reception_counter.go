package rtpmedia

import (
	"time"

	"github.com/pion/rtcp"
)

// maxTotalLost is the largest positive value of the 24-bit cumulative loss field.
const maxTotalLost = 1<<23 - 1

type senderReport struct {
	ntpTime     uint64
	timestamp   uint32
	arrivalTime time.Duration
}

// receptionCounter computes a report block as in RFC 3550, appendices A.3 and A.8. It excludes RTX, so
// that the sender sees the loss before repair.
type receptionCounter struct {
	firstSequence, highestSequence     int64
	receivedCount                      int64
	reportedExpected, reportedReceived int64
	lastTransit                        uint32
	jitter                             float64
	senderReport                       senderReport
}

// addPacket takes transit, the arrival time minus the timestamp, in timestamp units.
func (c *receptionCounter) addPacket(sequence int64, transit uint32) {
	if c.receivedCount == 0 {
		c.firstSequence, c.highestSequence, c.lastTransit = sequence, sequence, transit
	}
	difference := float64(int32(transit - c.lastTransit))
	c.jitter += (max(difference, -difference) - c.jitter) / 16
	c.highestSequence, c.lastTransit = max(c.highestSequence, sequence), transit
	c.receivedCount++
}

func (c *receptionCounter) takeReport(now time.Duration, ssrc uint32) rtcp.ReceptionReport {
	expectedCount := c.highestSequence - c.firstSequence + 1
	report := rtcp.ReceptionReport{
		SSRC: ssrc, LastSequenceNumber: uint32(c.highestSequence), Jitter: uint32(c.jitter),
		TotalLost: uint32(min(max(expectedCount-c.receivedCount, 0), maxTotalLost)),
	}
	if expected, received := expectedCount-c.reportedExpected, c.receivedCount-c.reportedReceived; expected > received {
		report.FractionLost = uint8(min((expected-received)*256/expected, 255))
	}
	if c.senderReport.ntpTime != 0 {
		report.LastSenderReport = compactNTP(c.senderReport.ntpTime)
		report.Delay = uint32((now - c.senderReport.arrivalTime).Seconds() * compactNTPRate)
	}
	c.reportedExpected, c.reportedReceived = expectedCount, c.receivedCount
	return report
}
