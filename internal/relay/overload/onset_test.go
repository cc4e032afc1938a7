package overload

import (
	"testing"
	"time"
)

func TestSuspensionDeepensWithTheLateness(t *testing.T) {
	for capacityShare, finalLateness := range map[float64]time.Duration{0.9: maxMildLateness, 0.4: maxLateness} {
		var levels []level
		for _, lateness := range []time.Duration{criticalThreshold + latenessResolution, 600 * time.Millisecond, finalLateness} {
			r := newFluidRelay(1, 200, 0)
			r.setCapacityShare(capacityShare)
			r.runFor(2 * sampleInterval)
			r.backlog = lateness.Seconds() * 200 * topLoad
			r.runSample(0)
			levels = append(levels, r.Plan().suspensionLevel)
		}
		isPartial := levels[0] > 0 && float64(levels[0]) < rankCount*(1.3-capacityShare)
		if !isPartial || levels[1] <= levels[0] || levels[2] < rankCount-1 {
			t.Errorf("capacityShare = %v: suspension levels = %v, expected them to rise from a part of the %d ranks to all",
				capacityShare, levels, rankCount)
		}
	}
}

func TestViewersWhoTimeOutFreeNoCapacity(t *testing.T) {
	r := newFluidRelay(1, 200, 0)
	r.setCapacityShare(0.2)
	r.runFor(time.Second)
	expectedLevel := r.Plan().suspensionLevel
	r.viewers = r.viewers[:100]
	for index := range r.viewers {
		r.viewers[index].IsSettled = false
	}
	if r.runSample(0); expectedLevel == 0 || r.Plan().suspensionLevel != expectedLevel {
		t.Errorf("suspension level = %d, expected it to stay at %d", r.Plan().suspensionLevel, expectedLevel)
	}
}

func TestOverloadThatBeginsWithAPauseIsNotExcused(t *testing.T) {
	r := newFluidRelay(1, 200, 0)
	r.setCapacityShare(0.3)
	r.runSample(200 * time.Millisecond)
	if step := r.runFor(400 * time.Millisecond); step != StepSuspension {
		t.Errorf("step = %d after twice the pause, expected suspended video", step)
	}
}
