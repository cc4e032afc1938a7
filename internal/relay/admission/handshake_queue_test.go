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
				queue.DecayOverload()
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
