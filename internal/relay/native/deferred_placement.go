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

// checkPlacement reports whether the viewer should now be asked to resume at a relay that suits its show better.
func (s *session) checkPlacement(now time.Time) bool {
	if s.placement.remainingCheckCount == 0 || now.Before(s.placement.nextCheckTime) {
		return false
	}
	s.placement.remainingCheckCount--
	s.placement.nextCheckTime = now.Add(placement.DeferralTime)
	_, shouldMove := s.server.group.Admission.PlaceViewer(s.Show, s.ID[:])
	if !shouldMove {
		s.placement = deferredPlacement{}
	}
	return shouldMove && s.tickets.stored != nil
}
