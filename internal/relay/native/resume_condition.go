package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/transport"
)

// pollCondition queues a held resume once the viewer's relay has stayed silent for the hold, or declines it. It returns
// the next deadline. See journal/conditional-resume.md.
func (c *connection) pollCondition(now time.Time) time.Time {
	server, resume := c.handler.server, c.handshake.resume
	holdEndTime := resume.arrivalTime.Add(min(resume.condition.Hold, control.MaxResumeHold))
	state, deadline := server.liveness.queryRelay(now, resume.arrivalTime, resume.condition.SilentRelay)
	switch {
	case state == livenessAlive, state == livenessLagging:
		c.declineResume(now)
	case state == livenessUnknown || now.Before(holdEndTime):
		if state == livenessSilent {
			deadline = transport.PickEarlier(deadline, holdEndTime)
		}
		c.session.RequestPreciseWake(now, deadline)
		return deadline
	case control.IsFeedTrailing(server.group.Cascade.NewestVideoTime(c.session.Show), resume.condition.NewestVideoTime, 0):
		c.declineResume(now)
	default:
		server.group.Cascade.SuspectRelay(now, resume.condition.SilentRelay)
		c.handshake.state = handshakeQueued
		c.handler.handshakes.Push(now, admission.PriorityResume, c)
	}
	return time.Time{}
}

// declineResume tells the viewer to restart at its relay, and keeps no state.
func (c *connection) declineResume(now time.Time) {
	c.handshake.answerCopies(&c.path, &control.Response{Transaction: c.handshake.transaction, Status: control.StatusPathChanged})
	c.session.Close(now, control.StatusOK)
}
