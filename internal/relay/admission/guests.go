package admission

import (
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

// A guest's joins leave one in reservedSlotDivisor of the viewer slots to ordinary joins and resumes.
const reservedSlotDivisor = 10

// lacksSlotForGuest reports whether request is a viewer's join of a guest, and only reserved slots are free.
func (c *Controller) lacksSlotForGuest(request Request) bool {
	return request.Identity != nil && request.Identity.Link.IsSet() && !request.Identity.Link.IsConversation() &&
		request.Need != NeedResume && c.slots[RoleViewer].FreeCount() <= c.options.MaxViewerCount/reservedSlotDivisor
}

// checkLink returns StatusOK unless the request is for a guest that this relay does not know as one of the token's parent.
// A gateway may have admitted a join by a newer route, and a relay that has just started has none.
func (c *Controller) checkLink(request Request) control.Status {
	link := &request.Identity.Link
	if request.Role != RoleViewer || !link.RequiresGuest(request.Show) {
		return control.StatusOK
	}
	routes := c.options.Cascade.Routes()
	switch {
	case auth.HashClaim(routes.FindLiveParent(request.Show)) == link.Parent:
		return control.StatusOK
	case request.Need == NeedResume && routes.Find(request.Show).Generation != 0:
		return control.StatusGuestLeft
	default:
		return control.StatusRetryAfter
	}
}
