package admission

import (
	"testing"
	"time"
)

func TestOverloadedQueueRefusesOnArrivalAndStaysBusy(t *testing.T) {
	const stepCount, joinsPerStep = 5000, 2
	for _, arrivalsPerStep := range []int{6, 20} {
		var queue HandshakeQueue[int]
		servedCount, overdueCount := 0, 0
		for step := range stepCount {
			now := time.UnixMilli(int64(step))
			for range arrivalsPerStep {
				if queue.IsFull(now, PriorityJoin) {
					queue.RecordJoinRefusal(MinRetryAfter)
				} else {
					queue.Push(now, PriorityJoin, step)
				}
			}
			queue.RemoveOverdue(now, func(int, time.Time) {
				queue.RecordJoinRefusal(MinRetryAfter)
				overdueCount++
			})
			queue.RunNext(now, HandshakeQuota{joinsPerStep, joinsPerStep}, func(int, time.Duration) { servedCount++ })
			if step%100 == 0 {
				queue.DecayOverload(0)
			}
		}
		// At the overload's onset, the longer queue becomes overdue within one step.
		const minServedCount = (stepCount - 1) * joinsPerStep
		if servedCount < minServedCount || overdueCount > stepCount*arrivalsPerStep/20 {
			t.Errorf("%d arrivals per step: %d served and %d overdue, expected %d and under 5%% of the arrivals",
				arrivalsPerStep, servedCount, overdueCount, minServedCount)
		}
	}
}

func TestPauseRefusesNoJoinOfAShortQueue(t *testing.T) {
	var queue HandshakeQueue[int]
	startTime := time.Unix(0, 0)
	queue.Push(startTime, PriorityJoin, 0)
	now := startTime.Add(maxShortQueueDelay)
	for !queue.IsFull(now, PriorityJoin) && !queue.IsSlow(now) {
		queue.Push(now, PriorityJoin, 0)
	}
	for delay, expectedLength := range []int{shortQueueLength, shortQueueLength - 1} {
		queue.RemoveOverdue(now.Add(time.Duration(delay)), func(int, time.Time) {})
		if queue.Len() != expectedLength {
			t.Errorf("length = %d after maxShortQueueDelay and %d ns, expected %d", queue.Len(), delay, expectedLength)
		}
	}
}
