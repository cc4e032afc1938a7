package viewer

import (
	"testing"
	"time"
)

func TestResumeAvoidsRelaysWhoseFeedTrailsTheViewer(t *testing.T) {
	for freshIndex := range homeRelayCount {
		s := startPlaying(t)
		for index := 1; index < homeRelayCount; index++ {
			s.relays[index].isCutOff = index != freshIndex
		}
		s.runFor(700 * time.Millisecond)
		s.relays[0].isUnreachable = true
		s.runFor(time.Second)
		// With freshIndex 0 every other relay trails, and the viewer must still resume.
		isAtExpectedRelay := freshIndex == 0 || s.getCurrentRelay() == s.relays[freshIndex]
		if count := s.engine.GetStatistics().ResumeCount; count != 1 || !isAtExpectedRelay {
			t.Errorf("freshIndex %d: %d resumes led to relay %v", freshIndex, count, s.getCurrentRelay().id)
		}
	}
}
