package processors

import (
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxHeapHeadroom covers the allocations of about 2,000 resumes. It decays to 0 over headroomSampleCount samples, so
	// that the next collection starts at its usual distance from the heap goal.
	maxHeapHeadroom     = 256 << 20
	headroomSampleCount = 100
	// minLiveHeapSize is the smallest size to which the runtime applies GOGC.
	minLiveHeapSize = 4 << 20
)

// heapHeadroom raises the garbage collector's heap goal during a herd. A small heap would otherwise be collected many
// times a second, and each collection stops all shards until the kernel has run every preempted thread. GOMEMLIMIT
// still applies. See journal/crash-herd.md.
type heapHeadroom struct {
	// basePercent is the process's GOGC, which is negative if collection is off.
	basePercent          int
	remainingSampleCount int
}

func newHeapHeadroom() *heapHeadroom {
	return &heapHeadroom{basePercent: int(readRuntimeMetric("/gc/gogc:percent"))}
}

func (h *heapHeadroom) raiseToMax() { h.setSampleCount(headroomSampleCount) }

// decayByOneSample also follows the live heap, if a collection has changed it.
func (h *heapHeadroom) decayByOneSample() {
	if h.remainingSampleCount > 0 {
		h.setSampleCount(h.remainingSampleCount - 1)
	}
}

func (h *heapHeadroom) setSampleCount(sampleCount int) {
	if h.basePercent < 0 {
		return
	}
	h.remainingSampleCount = sampleCount
	size := maxHeapHeadroom * uint64(sampleCount) / headroomSampleCount
	liveSize := max(readRuntimeMetric("/gc/heap/live:bytes"), minLiveHeapSize)
	debug.SetGCPercent(h.basePercent + int(100*size/liveSize))
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
