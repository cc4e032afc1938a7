package publisher

import "time"

const (
	// Keepalives excuse missing feedback until media has been sent at minUnansweredCount times that are sendSpacing
	// apart. A host of 1 frame a second thus survives a few lost packets.
	minUnansweredCount = 5
	sendSpacing        = 50 * time.Millisecond
	// On TCP they do so for tcpRepairTimeout, because a lost segment blocks all later media until its retransmission.
	tcpRepairTimeout = 5 * time.Second
	// maxPollDelay is the lateness of a poll that counts as a pause of this process.
	maxPollDelay = 250 * time.Millisecond
)

// silenceDetector tells whether a server has stopped receiving its host's media.
type silenceDetector struct {
	// deadline is zero while no packet awaits an answer.
	deadline time.Time
	// These describe the time since the first unanswered packet.
	hasInput, isTCP             bool
	unansweredCount             int
	firstSendTime, lastSendTime time.Time
}

// recordSend notes a packet that the server must answer within timeout.
func (d *silenceDetector) recordSend(now time.Time, timeout time.Duration) {
	if d.deadline.IsZero() {
		d.deadline, d.firstSendTime = now.Add(timeout), now
	}
	if now.Sub(d.lastSendTime) >= sendSpacing {
		d.lastSendTime = now
		d.unansweredCount++
	}
}

func (d *silenceDetector) recordAnswer() { *d = silenceDetector{} }

// recordInput notes a datagram that is no answer. It shows only that the path from the server works.
func (d *silenceDetector) recordInput() { d.hasInput = !d.deadline.IsZero() }

// hasExpired must be called at each poll. A late poll extends the deadline, because the answer may be unread.
func (d *silenceDetector) hasExpired(now, scheduledTime time.Time) bool {
	switch {
	case d.deadline.IsZero() || now.Before(d.deadline):
		return false
	case !scheduledTime.IsZero() && now.Sub(scheduledTime) > maxPollDelay:
		d.deadline = now.Add(maxPollDelay)
		return false
	case d.hasInput && d.unansweredCount < minUnansweredCount,
		d.hasInput && d.isTCP && now.Sub(d.firstSendTime) < tcpRepairTimeout:
		d.deadline, d.hasInput = now.Add(defaultSilenceTimeout), false
		return false
	default:
		return true
	}
}
