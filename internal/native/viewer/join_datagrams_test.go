package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestOnlyTheFirstAttemptOfARefusedJoinHasPadding(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.Pass = &control.PassDocument{Show: s.config.Show, Sealed: []byte{1}, Secret: make([]byte, len(control.Key{}))}
	for _, relay := range s.relays {
		relay.isFull = true
	}
	paddingCount := 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if isRequest(d.data, control.KindPadding) {
			paddingCount++
			return true // The model relay knows no passes.
		}
		return false
	}
	s.runFor(3 * modelRetryAfter)
	if count := len(s.listEvents(EventAttemptStarted, control.KindJoin)); count < 2 || paddingCount != passPaddingCount {
		s.failf("%d padding requests in %d attempts, expected %d in several", paddingCount, count, passPaddingCount)
	}
}

func TestNoFeedbackFollowsALeaveFromACallback(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.OnFrame = func(now time.Time, _ *media.Frame) { s.engine.Leave(now, s) }
	hasLeft := false
	s.dropDatagram = func(d queuedDatagram) bool {
		hasLeft = hasLeft || s.engine.Err() != nil && isRequest(d.data, control.KindCheck)
		if _, isFeedback := control.GetFeedbackConnection(d.data); isFeedback && hasLeft {
			s.failf("feedback follows the Leave")
		}
		return false
	}
	s.runFor(time.Second)
	if !hasLeft {
		s.failf("no Leave was sent")
	}
}
