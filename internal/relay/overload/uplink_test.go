package overload

import (
	"cmp"
	"math"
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

// reportLoss runs for duration, in which the first lossyCount viewers lose lossShare of 2 Mbit/s. It returns the lowest
// MaxSpeed, or +Inf.
func (r *fluidRelay) reportLoss(duration time.Duration, lossyCount int, lossShare float64) float64 {
	lowestSpeed, byteCount := math.Inf(1), 250_000*sampleInterval.Seconds()
	for range duration / sampleInterval {
		for index := range r.viewers {
			delivery, lostByteCount := &r.viewers[index].Delivery, 0.0
			if index < lossyCount {
				lostByteCount = lossShare * byteCount
			}
			delivery.ArrivedByteCount += uint64(byteCount - lostByteCount)
			delivery.LostByteCount += uint64(lostByteCount)
		}
		r.runSample(0)
		lowestSpeed = min(lowestSpeed, cmp.Or(r.Plan().Limits(0).MaxSpeed, lowestSpeed))
	}
	return lowestSpeed
}

func TestOnlyAnOverflowingUplinkLimitsTheSpeed(t *testing.T) {
	const viewerCount = 200
	for name, test := range map[string]struct {
		congestedCount, lossyCount int
		lossShare                  float64
		expectsLimit               bool
	}{
		"overflow":                   {40, 120, 0.4, true},
		"outage without congestion":  {14, viewerCount, 0.9, false},
		"one congested carrier":      {50, 50, 0.6, false},
		"slow cells and random loss": {50, viewerCount, 0.05, false},
	} {
		r := newFluidRelay(1, viewerCount, 1)
		for index := range test.congestedCount {
			r.viewers[index].IsCongested = true
		}
		speed := r.reportLoss(300*time.Millisecond, test.lossyCount, test.lossShare)
		if hasLimit := !math.IsInf(speed, 1); hasLimit != test.expectsLimit || hasLimit != (r.Plan().MoveShare > 0) {
			t.Errorf("%s: plan = %+v, expected a limit and moves: %v", name, r.Plan(), test.expectsLimit)
		}
		if test.expectsLimit && (speed < 0.6 || speed > 0.76) {
			t.Errorf("%s: MaxSpeed = %.2f, expected 0.6 to 0.76, the share that arrives", name, speed)
		}
		if r.reportLoss(10*time.Second, 0, 0); r.Plan().IsActive() {
			t.Errorf("%s: plan = %+v 10 s after the loss, expected no limit", name, r.Plan())
		}
	}
}

func TestHeavyLossCorrectsTheLimitAfterTheOnset(t *testing.T) {
	const viewerCount = 200
	for lossShare, expectsCorrection := range map[float64]bool{0.1: false, 0.2: true} {
		r := newFluidRelay(1, viewerCount, 1)
		for index := range r.viewers {
			r.viewers[index].IsCongested = true
		}
		r.reportLoss(300*time.Millisecond, viewerCount, 0.2)
		r.reportLoss(onsetDuration, 0, 0)
		if speed := r.reportLoss(time.Second, viewerCount, lossShare); (speed < 0.8) != expectsCorrection {
			t.Errorf("lossShare %v: MaxSpeed = %.2f, expected one below 0.8: %v", lossShare, speed, expectsCorrection)
		}
	}
}
