package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/placement"
)

// maxPlacementChecks covers a lost notice and late tickets, and stops asking a viewer who cannot move.
const maxPlacementChecks = 3

// deferredPlacement schedules the placement of a viewer who was admitted without it. The zero value is finished.
type deferredPlacement struct {
	remainingCheckCount uint8
	nextCheckTime       time.Time
}

func newDeferredPlacement(now time.Time) deferredPlacement {
	return deferredPlacement{maxPlacementChecks, now.Add(placement.DeferralTime)}
}

// checkPlacement asks the viewer to resume at another relay, if one suits its show better. Media continues meanwhile.
func (c *connection) checkPlacement(now time.Time) {
	if c.placement.remainingCheckCount == 0 || now.Before(c.placement.nextCheckTime) {
		return
	}
	c.placement.remainingCheckCount--
	c.placement.nextCheckTime = now.Add(placement.DeferralTime)
	_, shouldMove := c.server.group.Admission.PlaceViewer(c.Show, c.ID[:])
	if !shouldMove {
		c.placement = deferredPlacement{}
	} else if c.tickets.stored != nil {
		c.sendRedirectNotice()
	}
}
