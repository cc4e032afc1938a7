package audit

import (
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// checkBinding requires that a request without proof of the session token gets neither an approval
// nor media. A replayed restart proves nothing about its sender, so it must not move the media.
func (s *Safety) checkBinding(input *record.BadInput) {
	for _, request := range input.Requests {
		isAccepted := request.MediaPacketCount > 0
		switch {
		case input.Kind == scenario.WrongSessionToken, input.Kind == scenario.MissingSessionToken, input.Kind == scenario.DamagedRequest:
			isAccepted = isAccepted || request.Outcome == record.Admitted
		case input.Kind == scenario.DuplicateRequest && request.Kind == record.AttemptRestart:
		default:
			continue
		}
		s.unboundAccepted.CheckedCount++
		if isAccepted {
			s.unboundAccepted.addViolations(1, "node %d accepted a %s for %v at %v, and sent %d media packets",
				request.Relay, input.Kind, sessionEpoch{input.Session, input.Epoch}, input.Time, request.MediaPacketCount)
		}
	}
}
