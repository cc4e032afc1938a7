package sender

import (
	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/support/prefetch"
)

// AddPollState adds the memory that the next Poll is likely to use.
func (s *Sender) AddPollState(set *prefetch.WorkingSet) {
	set.Add(s)
	set.Add(s.schedule)
	s.packets.AddRange(set, s.packets.Len(), congestion.MaxBurstPackets)
	for kind := range s.queues {
		transfers := &s.queues[kind].transfers
		transfers.AddRange(set, 0, 1)
		transfers.AddRange(set, transfers.Len(), 2)
	}
}

// AddFeedbackState adds the memory that the next HandleRTCP is likely to use, beyond that of AddPollState.
func (s *Sender) AddFeedbackState(set *prefetch.WorkingSet) {
	// A report covers about a quarter of a second.
	const packetCount, frameCount = 56, 8
	s.packets.AddRange(set, 0, packetCount)
	for kind := range s.queues {
		s.queues[kind].transfers.AddRange(set, 0, frameCount)
	}
}
