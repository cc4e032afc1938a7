package audit

import (
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// checkPass requires that a join with a flawed pass, which never sends a token, gets no media.
func (s *Safety) checkPass(input *record.BadInput) {
	if input.Kind != scenario.BadPass {
		return
	}
	for _, request := range input.Requests {
		s.badPassAccepted.CheckedCount++
		if request.MediaPacketCount > 0 {
			s.badPassAccepted.addViolations(1, "node %d sent %d media packets at %v for a pass that is %s",
				request.Relay, request.MediaPacketCount, input.Time, input.PassFlaw)
		}
	}
}
