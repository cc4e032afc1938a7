package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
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
