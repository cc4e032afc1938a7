package processors

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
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
		// Virtual time waits only on the channels of its bubble.
		lagSignal, herdSignal = make(chan struct{}, 1), make(chan struct{}, 1)
		queueSignal = make(chan struct{}, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go ScaleWithLoad(ctx)
		time.Sleep(time.Minute + sampleInterval/2)
		synctest.Wait()
		idleCount := runtime.GOMAXPROCS(0)
		ReportLag(2 * maxPreemptionLag)
		synctest.Wait()
		if count := runtime.GOMAXPROCS(0); idleCount != 1 || count != maxCount {
			t.Errorf("GOMAXPROCS went from %d to %d, expected 1 to %d", idleCount, count, maxCount)
		}
	})
}

func TestShortPreemptionIsNoLagFromWork(t *testing.T) {
	const millisecond = time.Millisecond
	sample := loadSample{time: time.Now(), cpuTime: time.Minute, meanUsedCores: 0.2}
	for _, test := range []struct {
		name          string
		lag, usedTime time.Duration
		expected      bool
	}{
		{"preemption", 40 * millisecond, 12 * millisecond, false},
		{"burst of work", 21 * millisecond, 27 * millisecond, true},
		{"lasting starvation", 150 * millisecond, 10 * millisecond, true},
	} {
		if actual := sample.isLagFromWork(test.lag, sample.time.Add(50*millisecond), sample.cpuTime+test.usedTime); actual != test.expected {
			t.Errorf("%s: isLagFromWork = %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestOnlyAFullyUsedIntervalIsASaturation(t *testing.T) {
	const elapsed = time.Hour
	for utilization, expected := range map[float64]bool{0.5: false, 1: true} {
		lagSignal = make(chan struct{}, 1)
		queueSignal = make(chan struct{}, 1)
		isReduced.Store(true)
		usedTime := time.Duration(utilization * float64(runtime.GOMAXPROCS(0)) * float64(elapsed))
		saturationCheck.sampleTime, saturationCheck.cpuTime = time.Now().Add(-elapsed), ReadCPUTime()-usedTime
		CheckSaturation()
		if actual := len(lagSignal) > 0; actual != expected {
			t.Errorf("lag signalled at a utilization of %v = %t, expected %t", utilization, actual, expected)
		}
	}
}

func TestOnlyABurstOfRecoveryRequestsRaisesTheHeapGoal(t *testing.T) {
	const basePercent = 150
	defer debug.SetGCPercent(debug.SetGCPercent(basePercent))
	synctest.Test(t, func(t *testing.T) {
		lagSignal, herdSignal = make(chan struct{}, 1), make(chan struct{}, 1)
		queueSignal = make(chan struct{}, 1)
		go ScaleWithLoad(t.Context())
		time.Sleep(sampleInterval / 2)
		for _, requestCount := range []int{herdRequestCount - 1, herdRequestCount - 1, herdRequestCount} {
			for range requestCount {
				CountRecoveryRequest()
			}
			time.Sleep(sampleInterval)
			heapGoal := readRuntimeMetric("/gc/heap/goal:bytes")
			if isRaised := heapGoal > maxHeapHeadroom*9/10; isRaised != (requestCount == herdRequestCount) {
				t.Errorf("heap goal = %d after %d requests in one sample", heapGoal, requestCount)
			}
		}
		time.Sleep(headroomSampleCount * sampleInterval)
		if percent := readRuntimeMetric("/gc/gogc:percent"); percent != basePercent {
			t.Errorf("GOGC = %d after the decay, expected %d", percent, basePercent)
		}
	})
}

func TestHeadroomDoesNotGrowWithTheLiveHeap(t *testing.T) {
	const liveSize = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	headroom := newHeapHeadroom()
	headroom.raiseToMax()
	liveData := make([]byte, liveSize)
	runtime.GC()
	headroom.decayByOneSample()
	if heapGoal := readRuntimeMetric("/gc/heap/goal:bytes"); heapGoal > 3*liveSize+maxHeapHeadroom {
		t.Errorf("heap goal = %d, expected about %d", heapGoal, 2*liveSize+maxHeapHeadroom)
	}
	runtime.KeepAlive(liveData)
}

func TestStaticDataGetsNoHeadroom(t *testing.T) {
	const staticSize = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer getStaticHeapSize.Store(nil)
	ExcludeFromHeapGoal(func() int { return staticSize })
	staticData := make([]byte, staticSize)
	runtime.GC()
	newHeapHeadroom().decayByOneSample()
	if heapGoal := readRuntimeMetric("/gc/heap/goal:bytes"); heapGoal > staticSize*5/4 {
		t.Errorf("heap goal = %d, expected little more than %d", heapGoal, staticSize)
	}
	runtime.KeepAlive(staticData)
}

func TestHeapGoalFollowsTheAllocationRate(t *testing.T) {
	const basePercent, sampleSize = 100, 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(basePercent))
	headroom := newHeapHeadroom()
	runtime.KeepAlive(make([]byte, sampleSize))
	runtime.GC()
	headroom.decayByOneSample()
	if heapGoal := readRuntimeMetric("/gc/heap/goal:bytes"); heapGoal < sampleSize*9/10 {
		t.Errorf("heap goal = %d after allocating %d bytes in one sample, expected about as much", heapGoal, sampleSize)
	}
	for range headroomSampleCount {
		headroom.decayByOneSample()
	}
	if percent := readRuntimeMetric("/gc/gogc:percent"); percent != basePercent {
		t.Errorf("GOGC = %d without allocations, expected %d", percent, basePercent)
	}
}

func TestLagUsesOnlyTheUsefulProcessors(t *testing.T) {
	policy := newPolicy(32)
	for _, step := range []struct{ limit, expectedCount int }{{0, 32}, {64, 32}, {5, 5}} {
		policy.limitCount(step.limit)
		if policy.addSample(4, true); policy.processorCount() != step.expectedCount || policy.baseCount > step.expectedCount {
			t.Errorf("count = %d and baseCount = %d, expected %+v", policy.processorCount(), policy.baseCount, step)
		}
	}
}

func TestLongRunQueueIsASaturation(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	queueSignal = make(chan struct{}, 1)
	isReduced.Store(true)
	var isStopped atomic.Bool
	var tasks sync.WaitGroup
	for range 2 * maxRunnableCount {
		tasks.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	saturationCheck.sampleTime, saturationCheck.cpuTime = time.Now().Add(-time.Hour), ReadCPUTime()
	CheckSaturation()
	isStopped.Store(true)
	tasks.Wait()
	if len(queueSignal) == 0 {
		t.Errorf("no queue signalled with %d runnable goroutines", 2*maxRunnableCount)
	}
}

func TestLongRunQueueDoublesTheProcessorsForAWindow(t *testing.T) {
	p := newPolicy(6)
	p.addSample(0.1, false)
	for _, expectedCount := range []int{2, 4, 6, 6} {
		if p.doubleProcessors(); p.processorCount() != expectedCount {
			t.Fatalf("%d processors, expected %d", p.processorCount(), expectedCount)
		}
	}
	for sampleIndex := range windowSampleCount {
		if p.processorCount() != 6 {
			t.Fatalf("%d processors after %d samples, expected 6", p.processorCount(), sampleIndex)
		}
		p.addSample(0.1, false)
	}
	if p.processorCount() != 1 {
		t.Errorf("%d processors after the window, expected 1", p.processorCount())
	}
}

func TestCachedFramesGetHalfTheHeadroom(t *testing.T) {
	const cacheSize = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer getCacheHeapSize.Store(nil)
	HalveHeadroomFor(func() int { return cacheSize })
	cachedData := make([]byte, cacheSize)
	runtime.GC()
	newHeapHeadroom().decayByOneSample()
	if heapGoal := readRuntimeMetric("/gc/heap/goal:bytes"); heapGoal < cacheSize*7/5 || heapGoal > cacheSize*7/4 {
		t.Errorf("heap goal = %d, expected about 1.5 times %d", heapGoal, cacheSize)
	}
	runtime.KeepAlive(cachedData)
}
