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
// A join that the viewer has canceled is exempt from that, but its relay must still reply if the link has delivered it.
type answerTracker struct {
	// startTimes is indexed by the numbers of the pending attempts.
	startTimes                    map[int]time.Time
	attemptCount, unansweredCount int
	// flightAttempt is the number of the latest join that has had its server flight.
	flightAttempt int
	// isConnected is false before the first admission, and during a recovery.
	isConnected bool
	// deliveryTimes has the arrival of each hedge of a keyframe at its relay, and the zero time once that has replied.
	deliveryTimes map[control.TransactionID]time.Time
}

func newAnswerTracker() answerTracker {
	return answerTracker{startTimes: map[int]time.Time{}, deliveryTimes: map[control.TransactionID]time.Time{}}
}

func (a *answerTracker) recordEvent(event viewer.Event) {
	if event.Kind == viewer.EventConnected || event.Kind == viewer.EventInterrupted {
		a.isConnected = event.Kind == viewer.EventConnected
	}
	switch {
	case event.Request == control.KindProbe:
	case event.Kind == viewer.EventAttemptStarted:
		a.attemptCount++
		a.startTimes[event.Attempt] = event.Time
	case event.Kind == viewer.EventHandshake:
		a.flightAttempt = event.Attempt
	case event.Kind == viewer.EventAnswered, event.Kind == viewer.EventConnected:
		a.finishAttempts(event.Time)
	// The viewer has declined an answer, or has canceled the hedge of a keyframe beside its working connection.
	case event.Kind == viewer.EventAbandoned && event.Request == control.KindJoin &&
		(event.Attempt == a.flightAttempt || a.isConnected):
		a.countIfLate(a.startTimes[event.Attempt], event.Time)
		delete(a.startTimes, event.Attempt)
	}
}

// recordDelivery takes each datagram that reaches a relay.
func (a *answerTracker) recordDelivery(now time.Time, data []byte) {
	var request control.Request
	if !control.IsControl(data) || request.Parse(data) != nil || request.Kind != control.KindJoin || request.Hedge != control.HedgeOfKeyframe {
		return
	}
	if _, isCopy := a.deliveryTimes[request.Transaction]; !isCopy {
		a.deliveryTimes[request.Transaction] = now
	}
}

// recordReply takes each datagram that a relay sends to the viewer.
func (a *answerTracker) recordReply(now time.Time, data []byte) {
	var response control.Response
	if len(a.deliveryTimes) > 0 && control.IsControl(data) && response.Parse(data) == nil {
		if deliveryTime, isHedge := a.deliveryTimes[response.Transaction]; isHedge {
			a.countIfLate(deliveryTime, now)
			a.deliveryTimes[response.Transaction] = time.Time{}
		}
	}
}

func (a *answerTracker) countIfLate(startTime, now time.Time) {
	if !startTime.IsZero() && now.Sub(startTime) > answerTimeout {
		a.unansweredCount++
	}
}

func (a *answerTracker) finishAttempts(now time.Time) {
	for _, startTime := range a.startTimes {
		a.countIfLate(startTime, now)
	}
	clear(a.startTimes)
}

func (a *answerTracker) recordLeave(now time.Time) {
	a.finishAttempts(now)
	for _, deliveryTime := range a.deliveryTimes {
		a.countIfLate(deliveryTime, now)
	}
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

func TestAnswerTrackerCountsACanceledHedgeWithoutAReply(t *testing.T) {
	for hasReply, expectedCount := range map[bool]int{false: 1, true: 0} {
		tracker, now := newAnswerTracker(), time.Unix(1, 0)
		hedge := control.Request{Kind: control.KindJoin, Show: "demo", Hedge: control.HedgeOfKeyframe, Transaction: control.NewTransactionID(0)}
		for _, kind := range []viewer.EventKind{viewer.EventConnected, viewer.EventAttemptStarted, viewer.EventAbandoned} {
			tracker.recordEvent(viewer.Event{Kind: kind, Request: control.KindJoin, Attempt: 2, Time: now})
		}
		tracker.recordDelivery(now, hedge.Encode(control.Key{}, control.MinJoinSize))
		if hasReply {
			tracker.recordReply(now, (&control.Response{Transaction: hedge.Transaction}).Encode(nil))
		}
		if tracker.recordLeave(now.Add(2 * answerTimeout)); tracker.unansweredCount != expectedCount {
			t.Errorf("hasReply = %t: unansweredCount = %d, expected %d", hasReply, tracker.unansweredCount, expectedCount)
		}
	}
}
