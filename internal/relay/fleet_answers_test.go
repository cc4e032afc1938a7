package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

const deepOverloadDuration = 15 * time.Second

// answerTracker counts one viewer's joins, restarts and resumes after which no relay answered any of them in time (P7).
type answerTracker struct {
	startTimes                    []time.Time
	attemptCount, unansweredCount int
	// flightAttempt is the number of the latest join that has had its server flight.
	flightAttempt int
	// isConnected is false before the first admission, and during a recovery.
	isConnected bool
}

func (a *answerTracker) recordEvent(event viewer.Event) {
	if event.Kind == viewer.EventConnected || event.Kind == viewer.EventInterrupted {
		a.isConnected = event.Kind == viewer.EventConnected
	}
	switch {
	case event.Request == control.KindProbe:
	case event.Kind == viewer.EventAttemptStarted:
		a.attemptCount++
		a.startTimes = append(a.startTimes, event.Time)
	case event.Kind == viewer.EventHandshake:
		a.flightAttempt = event.Attempt
	case event.Kind == viewer.EventAnswered, event.Kind == viewer.EventConnected:
		a.finishAttempts(event.Time)
	// The viewer has declined an answer, or has canceled the hedge of a keyframe beside its working connection.
	case event.Kind == viewer.EventAbandoned && event.Request == control.KindJoin &&
		(event.Attempt == a.flightAttempt || a.isConnected):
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

// findViolation returns the first error of runCase on brownoutFleet. It tries several seeds, because a seed does not
// determine a run, and a few runs do not show an open bug.
func findViolation(t *testing.T, runCase func(*fleet) error) (err error) {
	const seedCount = 4
	for seed := *firstSeed; seed < *firstSeed+seedCount && err == nil; seed++ {
		runFleet(t, seed, brownoutFleet, func(_ *testing.T, f *fleet) { err = runCase(f) })
	}
	return err
}

// findUnansweredAttempts applies scheduleFault to every serving relay.
func findUnansweredAttempts(t *testing.T, scheduleFault func(f *fleet, relay *fleetRelay, usedCores float64)) error {
	return findViolation(t, func(f *fleet) error {
		usedCores := f.measureUsedCores()
		for _, relay := range f.regions[0].servingRelays {
			scheduleFault(f, relay, usedCores)
		}
		f.runFor(deepOverloadDuration)
		for _, v := range f.viewers {
			v.leave()
		}
		return f.checkAnswers()
	})
}

// With 20% of its CPU time, a relay cannot even send all sound.
func TestFleetAnswersEveryAttemptInADeepOverload(t *testing.T) {
	t.Parallel()
	err := findUnansweredAttempts(t, func(f *fleet, relay *fleetRelay, usedCores float64) {
		f.scheduleLimit(&relay.cpu.quota, 0.2*usedCores, 0, deepOverloadDuration)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestFleetAnswersEveryAttemptUnderLongPauses(t *testing.T) {
	t.Parallel()
	const pause, period = 850 * time.Millisecond, time.Second
	err := findUnansweredAttempts(t, func(f *fleet, relay *fleetRelay, _ float64) {
		for start := f.drawDuration(0, pause/2); start < deepOverloadDuration; start += period {
			f.schedulePause(relay, start, start+pause)
		}
	})
	if err != nil {
		t.Error(err)
	}
}
