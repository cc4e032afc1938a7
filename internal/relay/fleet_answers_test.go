package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// answerTracker counts one viewer's joins, restarts and resumes after which no relay answered any of them in time (P7).
type answerTracker struct {
	startTimes                    []time.Time
	attemptCount, unansweredCount int
}

func (a *answerTracker) recordEvent(event viewer.Event) {
	switch {
	case event.Request == control.KindProbe:
	case event.Kind == viewer.EventAttemptStarted:
		a.attemptCount++
		a.startTimes = append(a.startTimes, event.Time)
	case event.Kind == viewer.EventAnswered, event.Kind == viewer.EventConnected:
		a.finishAttempts(event.Time)
	}
}

func (a *answerTracker) finishAttempts(now time.Time) {
	for _, startTime := range a.startTimes {
		if now.Sub(startTime) > answerTimeout {
			a.unansweredCount++
		}
	}
	a.startTimes = nil
}

// checkAnswers requires that all viewers have left.
func (f *fleet) checkAnswers() error {
	attemptCount, unansweredCount := 0, 0
	for _, v := range f.viewers {
		attemptCount += v.answers.attemptCount
		unansweredCount += v.answers.unansweredCount
	}
	if unansweredCount > 0 {
		return fmt.Errorf("%d of %d attempts had no answer in %v", unansweredCount, attemptCount, answerTimeout)
	}
	return nil
}

// With 10% of its CPU time, a relay cannot read all of its viewers' requests.
func TestKnownIssueUnansweredAttemptsInADeepOverload(t *testing.T) {
	t.Parallel()
	const duration = 12 * time.Second
	runFleet(t, *firstSeed, brownoutFleet, func(t *testing.T, f *fleet) {
		usedCores := f.measureUsedCores()
		for _, relay := range f.regions[0].servingRelays {
			f.scheduleLimit(&relay.cpu.quota, 0.1*usedCores, 0, duration)
		}
		f.runFor(duration)
		for _, v := range f.viewers {
			v.leave()
		}
		testtool.ExpectFailure(t, "unanswered attempts in a deep overload", f.checkAnswers())
	})
}
