package processors

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// maxHeapHeadroom covers the allocations of about 2,000 resumes. It decays to 0 over headroomSampleCount samples, so
	// that the next collection starts at its usual distance from the heap goal.
	maxHeapHeadroom     = 256 << 20
	headroomSampleCount = 100
	// The heap goal covers the allocations of collectionSampleCount samples, up to maxRecentSize.
	collectionSampleCount = 30
	maxRecentSize         = 96 << 20
	// minLiveHeapSize is the smallest size to which the runtime applies GOGC.
	minLiveHeapSize = 4 << 20
)

var getStaticHeapSize, getCacheHeapSize atomic.Pointer[func() int]

// HalveHeadroomFor applies GOGC to half of getSize bytes of cached frames, or to the rest of the heap if that is larger.
// Frames have few pointers for their size, so more frequent collections cost little. See journal/cache-memory.md.
func HalveHeadroomFor(getSize func() int) { getCacheHeapSize.Store(&getSize) }

func readSize(getSize *atomic.Pointer[func() int]) int {
	if get := getSize.Load(); get != nil {
		return (*get)()
	}
	return 0
}

// ExcludeFromHeapGoal keeps GOGC from applying to getSize bytes of long-lived data without pointers. A collection does
// not scan such data, so headroom for it would only double its memory. See journal/end-archive.md.
func ExcludeFromHeapGoal(getSize func() int) { getStaticHeapSize.Store(&getSize) }

// heapHeadroom raises the garbage collector's heap goal during a herd or a storm of joins. A small heap would otherwise
// be collected many times a second, and each collection stops all shards until the kernel has run every preempted
// thread. GOMEMLIMIT still applies. See journal/crash-herd.md and journal/stolen-time.md.
type heapHeadroom struct {
	// basePercent is the process's GOGC, which is negative if collection is off.
	basePercent, appliedPercent int
	remainingSampleCount        int
	// allocatedSize is the process's total at the latest sample. recentSize covers about collectionSampleCount samples.
	allocatedSize, recentSize uint64
}

func newHeapHeadroom() *heapHeadroom {
	percent := int(readRuntimeMetric("/gc/gogc:percent"))
	return &heapHeadroom{basePercent: percent, appliedPercent: percent, allocatedSize: readAllocatedSize()}
}

func readAllocatedSize() uint64 { return readRuntimeMetric("/gc/heap/allocs:bytes") }

func (h *heapHeadroom) raiseToMax() { h.setSampleCount(headroomSampleCount) }

// decayByOneSample also follows the live heap and the allocation rate.
func (h *heapHeadroom) decayByOneSample() {
	previousSize := h.allocatedSize
	h.allocatedSize = readAllocatedSize()
	h.recentSize = min(h.recentSize-h.recentSize/collectionSampleCount+h.allocatedSize-previousSize, maxRecentSize)
	h.setSampleCount(max(h.remainingSampleCount-1, 0))
}

func (h *heapHeadroom) setSampleCount(sampleCount int) {
	if h.basePercent < 0 {
		return
	}
	h.remainingSampleCount = sampleCount
	size := maxHeapHeadroom * uint64(sampleCount) / headroomSampleCount
	liveSize := max(readRuntimeMetric("/gc/heap/live:bytes"), minLiveHeapSize)
	dynamicSize, cacheSize := int(liveSize)-readSize(&getStaticHeapSize), readSize(&getCacheHeapSize)
	// The cache may have grown since the collection that has measured liveSize.
	dynamicSize = max(dynamicSize-cacheSize, min(cacheSize, dynamicSize)/2, minLiveHeapSize)
	// A cache turns over in about collectionSampleCount samples.
	recentSize := max(int(h.recentSize)-cacheSize, 0)
	percent := max(h.basePercent*dynamicSize/int(liveSize)+int(100*size/liveSize), 100*recentSize/int(liveSize))
	// Each change stops the world, so a small one is left out.
	change := max(percent-h.appliedPercent, h.appliedPercent-percent)
	if change > percent/4 || change > 0 && percent == h.basePercent {
		h.appliedPercent = percent
		debug.SetGCPercent(percent)
	}
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
