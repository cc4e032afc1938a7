package overload

import (
	"testing"
	"time"
)

func TestFullUplinkMovesViewersOnlyUntilItsCongestionEnds(t *testing.T) {
	const viewerCount = 200
	r := newFluidRelay(1, viewerCount, 1)
	setCongestion := func(isCongested bool) {
		for index := range r.viewers {
			r.viewers[index].IsCongested = isCongested
		}
	}
	setCongestion(true)
	r.runFor(time.Second)
	plan := r.Plan()
	if plan.ViewerCapacity >= viewerCount || plan.MoveShare < 0.05 || plan.MoveShare > 0.2 {
		t.Fatalf("plan = %+v, expected no spare capacity and a MoveShare from 0.05 to 0.2", plan)
	}
	r.viewers = r.viewers[:plan.ViewerCapacity]
	setCongestion(false)
	r.runFor(10 * time.Second)
	if plan = r.Plan(); plan.Step != StepNone || plan.ViewerCapacity <= len(r.viewers) {
		t.Errorf("plan = %+v with %d viewers 10 s after the congestion, expected spare capacity", plan, len(r.viewers))
	}
}
