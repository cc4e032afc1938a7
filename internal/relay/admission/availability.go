package admission

import (
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/relay/overload"
)

// Availability returns the relay's availability for gossip and operators.
func (c *Controller) Availability() availability.Value {
	value := c.findRelayAvailability(RoleViewer)
	value.CutOffShows = c.options.Cascade.GetCutOffShows()
	return value
}

// ShowAvailability returns the relay's availability for the viewers of show.
func (c *Controller) ShowAvailability(show string) availability.Value {
	return c.findAvailability(RoleViewer, show)
}

// SpareCapacity returns how many more viewers the relay invites.
func (c *Controller) SpareCapacity() int {
	return c.findRelayAvailability(RoleViewer).SpareCapacity(c.options.MaxViewerCount, c.slots[RoleViewer].UsedCount())
}

func (c *Controller) findAvailability(role Role, show string) availability.Value {
	value := c.findRelayAvailability(role)
	switch {
	case value.State == availability.Evacuating:
	case role != RoleHost && c.options.Cascade.IsShowCutOff(show):
		value.State, value.Reason = availability.Evacuating, availability.ReasonShowCutOff
	case value.State < availability.Closed && !c.options.Cascade.HasCapacityForShow(show):
		value.State, value.Reason = availability.Closed, availability.ReasonShowLimit
	}
	return value
}

// findRelayAvailability returns the part that is the same for all shows. The measured limit of the viewers does not apply
// to a host.
func (c *Controller) findRelayAvailability(role Role) (value availability.Value) {
	plan, slots := c.Overload.Plan(), &c.slots[RoleViewer]
	if role == RoleHost {
		slots = &c.slots[RoleHost]
	} else if plan.ViewerCapacity < c.options.MaxViewerCount {
		value.MeasuredCapacity = plan.ViewerCapacity
	}
	switch {
	case c.IsDraining():
		value.State, value.Reason = availability.Evacuating, availability.ReasonDraining
	case c.options.Cascade.IsIsolated():
		value.State, value.Reason = availability.Evacuating, availability.ReasonIsolated
	case role != RoleHost && c.options.IsOriginOnly:
		value.State, value.Reason = availability.Closed, availability.ReasonOriginOnly
	case !c.options.CanCheckAccess():
		value.State, value.Reason = availability.Closed, availability.ReasonAccessUnknown
	case !slots.hasFreeSlot():
		value.State, value.Reason = availability.Closed, availability.ReasonSlots
	case value.MeasuredCapacity > 0 && slots.UsedCount() >= value.MeasuredCapacity:
		value.State, value.Reason = availability.ResumesOnly, plan.Reason
	}
	return value
}

// FindRefusalReason returns why the relay has no capacity for request, or availability.ReasonNone.
func (c *Controller) FindRefusalReason(request Request) availability.Reason {
	switch {
	case request.IsQueueFull:
		return availability.ReasonHandshakeQueue
	case request.HasTooManyJoins:
		return availability.ReasonUnfinishedJoins
	case request.Role == RoleChildRelay:
		return availability.ReasonNone
	case c.lacksSlotForGuest(request):
		return availability.ReasonSlots
	}
	value, plan := c.findAvailability(request.Role, request.Show), c.Overload.Plan()
	switch {
	case value.State >= availability.Closed || value.State == availability.ResumesOnly && request.Need == NeedOptional:
		return value.Reason
	case request.Role == RoleHost && !c.hasRoomForPublisher(request.Need):
		return availability.ReasonPublisherLoad
	case request.Need == NeedOptional && plan.IsShortOfCPU:
		return availability.ReasonCPU
	case request.Need == NeedJoin && request.Role == RoleViewer && plan.Step >= overload.StepRefusals:
		if ladder := overload.NewLadder(c.options.Cascade.FindStream(request.Show)); !plan.CanServe(&ladder) {
			return availability.ReasonCPU
		}
	}
	return availability.ReasonNone
}
