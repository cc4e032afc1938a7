package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
)

// maxHedgeQueueDelay is exceeded long before the queue makes viewers hedge.
const maxHedgeQueueDelay = admission.RedirectQueueDelay / 4

// declinesHedge reports whether request is a hedge for which the relay has no idle time. Late answers cause hedges, so
// their work would otherwise deepen an overload.
func (h *Handler) declinesHedge(now time.Time, request inboundRequest) bool {
	if request.Hedge == control.HedgeNone {
		return false
	}
	isBusy := h.handshakes.Delay(now, admission.PriorityJoin) > maxHedgeQueueDelay || h.handshakes.IsOverloaded() ||
		h.isQueueFull(now, admission.PriorityJoin) || h.server.group.IsUDPLate(now) ||
		h.server.group.Lag.GetLag(now) >= availability.MinSlowLag
	return h.server.group.Admission.FindRefusalReason(admission.Request{
		Role: admission.RoleViewer, Need: admission.NeedOptional, Show: request.Show, IsQueueFull: isBusy,
	}) != availability.ReasonNone
}

// queueOrHoldJoin holds a join whose early media could duplicate that of lateRelay, and queues any other.
func (c *connection) queueOrHoldJoin(now time.Time, lateRelay ids.RelayID) {
	if lateRelay == 0 || c.handshake.early == nil {
		c.handler.handshakes.Push(now, c.handshake.priority, c)
		return
	}
	c.handshake.state, c.handshake.early.lateRelay = handshakeHeld, lateRelay
	c.session.RequestPoll()
}

// pollHedge queues a held join once the late relay's liveness is known. If that relay runs without a lag, its keyframe is
// on a long path, where a second one would delay the frames that follow. The join then gets no early media. pollHedge
// returns the next deadline. See journal/slow-machines.md.
func (c *connection) pollHedge(now time.Time) time.Time {
	arrivalTime := c.handshake.deadline.Add(-handshakeTimeout)
	switch state, deadline := c.handler.server.liveness.queryRelay(now, arrivalTime, c.handshake.early.lateRelay); state {
	case livenessUnknown:
		c.session.RequestPreciseWake(now, deadline)
		return deadline
	case livenessAlive:
		c.handshake.early = nil
	case livenessLagging, livenessSilent:
	}
	c.handshake.state = handshakeQueued
	c.handler.handshakes.Push(now, c.handshake.priority, c)
	return time.Time{}
}
