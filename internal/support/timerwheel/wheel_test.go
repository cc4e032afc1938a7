package timerwheel

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestWheelMatchesDeadlineMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	now := time.Unix(1000, 0)
	wheel := New[int](now)
	timers := make([]Timer[int], 50)
	deadlines := map[int]time.Time{}
	for range 20_000 {
		index := random.IntN(len(timers))
		timer := &timers[index]
		timer.Value = index
		switch random.IntN(8) {
		case 0:
			wheel.Schedule(timer, time.Time{})
			delete(deadlines, index)
		case 1:
			wheel.Expire(timer)
			deadlines[index] = now.Add(-Resolution)
		default:
			deadlines[index] = now.Add(time.Duration(random.Int64N(1<<random.IntN(35))) - Resolution)
			wheel.Schedule(timer, deadlines[index])
		}
		now = now.Add(time.Duration(random.Int64N(1 << random.IntN(33))))
		for expired := wheel.PopExpired(now); expired != nil; expired = wheel.PopExpired(now) {
			if deadline, ok := deadlines[expired.Value]; !ok || deadline.After(now) {
				t.Fatalf("timer %d expired at %v, deadline %v", expired.Value, now, deadline)
			}
			delete(deadlines, expired.Value)
		}
		next := wheel.GetNextDeadline()
		if next.IsZero() != (len(deadlines) == 0) {
			t.Fatalf("next deadline = %v with %d timers", next, len(deadlines))
		}
		for index, deadline := range deadlines {
			if !next.After(now) || next.Sub(deadline) >= Resolution {
				t.Fatalf("at %v the next deadline is %v, but timer %d has deadline %v", now, next, index, deadline)
			}
		}
	}
}

func TestExpireKeepsOrderOfDueTimers(t *testing.T) {
	now := time.Unix(1000, 0)
	wheel := New[int](now)
	var first, second Timer[int]
	wheel.Expire(&first)
	wheel.Expire(&second)
	wheel.Expire(&first)
	if wheel.PopExpired(now) != &first || wheel.PopExpired(now) != &second || wheel.PopExpired(now) != nil {
		t.Fatal("expected first, second, and then no timer")
	}
}
