package processors

import "math"

const (
	// targetUtilization is the share of each processor that the mean load may use.
	targetUtilization = 0.6
	// saturatedUtilization is the share of the processors above which one sample counts as a lag.
	saturatedUtilization = 0.9
	// decreaseMargin keeps a load near a threshold from changing the count back and forth.
	decreaseMargin = 1.2
	// A load that needs more than maxReducedCount processors gets all. It would save little, and each change stops
	// the world and first waits for a running garbage collection.
	maxReducedCount = 2
	// windowSampleCount covers one GOP of 2 s, so that keyframes do not move the mean.
	windowSampleCount = 20
	// lagSampleCount is the number of samples for which a lag keeps all processors.
	lagSampleCount = 3
)

func isSaturated(usedCores float64, processorCount int) bool {
	return usedCores > saturatedUtilization*float64(processorCount)
}

// policy chooses the processor count.
type policy struct {
	maxCount int
	// baseCount is what meanUsedCores needs.
	baseCount     int
	meanUsedCores float64
	// holdSampleCount is the number of samples for which maxCount still applies.
	holdSampleCount int
	// doubledCount is the minimum for doubledSampleCount more samples.
	doubledCount, doubledSampleCount int
}

func newPolicy(maxCount int) *policy { return &policy{maxCount: maxCount, baseCount: maxCount} }

// limitCount ignores a count of 0.
func (p *policy) limitCount(count int) {
	if count > 0 {
		p.maxCount, p.baseCount = min(p.maxCount, count), min(p.baseCount, count)
	}
}

func (p *policy) processorCount() int {
	if p.holdSampleCount > 0 {
		return p.maxCount
	}
	if p.doubledSampleCount > 0 {
		return min(max(p.baseCount, p.doubledCount), p.maxCount)
	}
	return p.baseCount
}

// doubleProcessors answers a long run queue. Its machine may be full, and there each idle processor takes CPU time from
// the other processes. See journal/stolen-time.md.
func (p *policy) doubleProcessors() {
	p.doubledCount, p.doubledSampleCount = 2*p.processorCount(), windowSampleCount
}

func (p *policy) useAllProcessors() { p.holdSampleCount = lagSampleCount }

func (p *policy) addSample(usedCores float64, hasLagged bool) {
	p.meanUsedCores += (usedCores - p.meanUsedCores) / windowSampleCount
	p.baseCount = min(p.baseCount, p.countProcessors(decreaseMargin*p.meanUsedCores))
	p.baseCount = max(p.baseCount, p.countProcessors(p.meanUsedCores))
	p.holdSampleCount, p.doubledSampleCount = max(p.holdSampleCount-1, 0), max(p.doubledSampleCount-1, 0)
	if hasLagged || isSaturated(usedCores, p.baseCount) {
		p.useAllProcessors()
	}
}

func (p *policy) countProcessors(usedCores float64) int {
	if count := max(int(math.Ceil(usedCores/targetUtilization)), 1); count <= maxReducedCount {
		return min(count, p.maxCount)
	}
	return p.maxCount
}
