package processors

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	policy := newPolicy(8)
	for _, step := range []struct {
		name                       string
		usedCores                  float64
		sampleCount, expectedCount int
	}{
		{"start", 0, 0, 8},
		{"light load", 0.1, 1, 1},
		{"keyframe", 0.8, 1, 1},
		{"above the target", 0.62, 200, 2},
		{"just below the target", 0.58, 200, 2},
		{"saturation", 1.9, 1, 8},
		{"end of the saturation", 0.58, lagSampleCount, 2},
		{"heavy load", 1.3, 200, 8},
		{"medium load", 0.9, 200, 2},
	} {
		for range step.sampleCount {
			policy.addSample(step.usedCores, false)
		}
		if count := policy.processorCount(); count != step.expectedCount {
			t.Errorf("%s: count = %d, expected %d", step.name, count, step.expectedCount)
		}
	}
}

func TestLagRestoresAllProcessorsBeforeTheNextSample(t *testing.T) {
	const maxCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxCount))
	synctest.Test(t, func(t *testing.T) {
		lagSignal = make(chan struct{}, 1) // Virtual time waits only on the channels of its bubble.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go ScaleWithLoad(ctx)
		time.Sleep(time.Minute + sampleInterval/2)
		synctest.Wait()
		idleCount := runtime.GOMAXPROCS(0)
		ReportLag()
		synctest.Wait()
		if count := runtime.GOMAXPROCS(0); idleCount != 1 || count != maxCount {
			t.Errorf("GOMAXPROCS went from %d to %d, expected 1 to %d", idleCount, count, maxCount)
		}
	})
}

func TestOnlyAFullyUsedIntervalIsASaturation(t *testing.T) {
	const elapsed = time.Hour
	for utilization, expected := range map[float64]bool{0.5: false, 1: true} {
		lagSignal = make(chan struct{}, 1)
		isReduced.Store(true)
		usedTime := time.Duration(utilization * float64(runtime.GOMAXPROCS(0)) * float64(elapsed))
		saturationCheck.sampleTime, saturationCheck.cpuTime = time.Now().Add(-elapsed), ReadCPUTime()-usedTime
		CheckSaturation()
		if actual := len(lagSignal) > 0; actual != expected {
			t.Errorf("lag signalled at a utilization of %v = %t, expected %t", utilization, actual, expected)
		}
	}
}
