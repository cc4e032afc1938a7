package virtualtime

import (
	"fmt"
	"testing"
	"time"
)

func TestStepsAndEventsRunInOrderOfTime(t *testing.T) {
	scheduler := New(time.Unix(0, 0))
	var trace string
	record := func(name string) { trace += fmt.Sprint(name, scheduler.Now().UnixNano(), " ") }
	repeatEvery := func(name string, interval time.Duration) Step {
		return func(elapsed time.Duration) time.Duration {
			record(name)
			return elapsed + interval
		}
	}
	scheduler.ScheduleEvent(4, func() { record("event") })
	scheduler.ScheduleEvent(1, func() { record("event") })
	scheduler.RunSteps(6, repeatEvery("a", 3), repeatEvery("b", 2))
	if expected := "a0 b0 event1 b2 a3 event4 b4 "; trace != expected || scheduler.Elapsed() != 6 {
		t.Errorf("trace = %q after %v, expected %q after 6ns", trace, scheduler.Elapsed(), expected)
	}
}

func TestMultiplyingEventsAreAnError(t *testing.T) {
	scheduler := New(time.Time{})
	var multiply func()
	multiply = func() {
		scheduler.ScheduleEvent(1, multiply)
		scheduler.ScheduleEvent(1, multiply)
	}
	multiply()
	scheduler.AdvanceTime(time.Second)
	if scheduler.Err() == nil {
		t.Error("expected an error")
	}
}
