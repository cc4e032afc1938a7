// Package virtualtime is the clock of every single-threaded simulation. link.Pipe is their network. Simulations
// of code that has goroutines take their clock from testing/synctest instead.
package virtualtime

import (
	"container/heap"
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is later than any time of a simulation.
const Never = time.Duration(math.MaxInt64)

// maxPendingEventCount is reached only by messages that multiply without bound.
const maxPendingEventCount = 100_000

// Scheduler runs events in order of time. Events of one instant run in an arbitrary but repeatable order.
type Scheduler struct {
	startTime time.Time
	elapsed   time.Duration
	events    eventQueue
	err       error
}

type event struct {
	dueTime time.Duration
	run     func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(a, b int) bool { return q[a].dueTime < q[b].dueTime }
func (q eventQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *eventQueue) Push(value any)    { *q = append(*q, value.(event)) }

// Pop returns nothing, which saves an allocation. The caller has read the first event.
func (q *eventQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

// New returns a Scheduler whose clock shows startTime.
func New(startTime time.Time) *Scheduler { return &Scheduler{startTime: startTime} }

// Now returns the virtual time.
func (s *Scheduler) Now() time.Time { return s.startTime.Add(s.elapsed) }

// Elapsed returns the virtual time since the start.
func (s *Scheduler) Elapsed() time.Duration { return s.elapsed }

// Err reports that the Scheduler has discarded its events because there were too many.
func (s *Scheduler) Err() error { return s.err }

// ScheduleEvent calls run after delay.
func (s *Scheduler) ScheduleEvent(delay time.Duration, run func()) {
	heap.Push(&s.events, event{s.elapsed + delay, run})
}

// AdvanceTime runs the events of the next duration.
func (s *Scheduler) AdvanceTime(duration time.Duration) {
	end := s.elapsed + duration
	for len(s.events) > 0 && s.events[0].dueTime <= end {
		if len(s.events) > maxPendingEventCount {
			s.err = fmt.Errorf("over %d events are pending at %v", maxPendingEventCount, s.elapsed)
			s.events = nil
			break
		}
		next := s.events[0]
		heap.Pop(&s.events)
		s.elapsed = next.dueTime
		next.run()
	}
	s.elapsed = end
}

// Step polls one state machine, and returns the Elapsed time of its next poll, or Never.
type Step func(elapsed time.Duration) (next time.Duration)

// RunSteps calls each step now and at the times that it returns, in argument order within an instant. It ends
// when all have returned Never, or at the first such time at which duration has passed.
func (s *Scheduler) RunSteps(duration time.Duration, steps ...Step) {
	start := s.elapsed
	deadlines := make([]time.Duration, len(steps))
	for s.elapsed-start < duration {
		for index, deadline := range deadlines {
			if deadline <= s.elapsed {
				deadlines[index] = steps[index](s.elapsed)
			}
		}
		next := slices.Min(deadlines)
		if next == Never {
			return
		}
		s.AdvanceTime(next - s.elapsed)
	}
}
