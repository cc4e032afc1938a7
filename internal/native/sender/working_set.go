package sender

import "github.com/liverelay/liverelay/internal/support/prefetch"

// AddPollState adds the memory that the next Poll is likely to use.
func (s *Sender) AddPollState(set *prefetch.WorkingSet) {
	s.addOwnState(set)
	s.packets.AddRange(set, s.packets.Len()-1, 3)
	prefetch.AddSlice(set, s.bundles.frames[:min(len(s.bundles.frames)+8, cap(s.bundles.frames))])
	for kind := range s.queues {
		if transfers := &s.queues[kind].transfers; transfers.Len() > 0 {
			transfers.AddRange(set, 0, min(transfers.Len(), 3))
			transfers.AddRange(set, transfers.Len(), 1)
		}
	}
}

// AddFeedbackState adds the memory that the next HandleRTCP is likely to use.
func (s *Sender) AddFeedbackState(set *prefetch.WorkingSet) {
	// A report covers about a quarter of a second.
	recordCount, transferCount := 24, 8
	if s.bundles.pause > 0 {
		recordCount, transferCount = 6, 3
	}
	s.addOwnState(set)
	s.packets.AddRange(set, 0, recordCount)
	for kind := range s.queues {
		if transfers := &s.queues[kind].transfers; transfers.Len() > 0 {
			transfers.AddRange(set, 0, transferCount)
		}
	}
}

func (s *Sender) addOwnState(set *prefetch.WorkingSet) {
	// The Sender exceeds one region.
	prefetch.AddFields(set, &s.config, &s.path)
	prefetch.AddFields(set, &s.pacer, &s.sentMediaTimes)
	if schedule, isViewer := s.schedule.(*viewerSchedule); isViewer {
		prefetch.AddValue(set, schedule)
	}
}
