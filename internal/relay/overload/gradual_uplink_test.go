package overload

import "testing"

func TestUplinkThatFillsGraduallyMovesViewers(t *testing.T) {
	const viewerCount, stepCount = 200, 10
	r := newFluidRelay(1, viewerCount, 1)
	for step := 1; step <= stepCount; step++ {
		for index := range step * viewerCount / stepCount {
			r.viewers[index].IsCongested = true
		}
		r.runFor(proofLifetime / 2)
	}
	if plan := r.Plan(); plan.MoveShare == 0 {
		t.Errorf("plan = %+v while all viewers are congested, expected moves", plan)
	}
}
