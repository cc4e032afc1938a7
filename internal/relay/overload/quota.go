package overload

import "time"

const (
	// minMeasuringDuration is two periods of a usual quota, less the error of the samples' times.
	minMeasuringDuration = 190 * time.Millisecond
	// A process exhausts its quota from minQuotaUsage of it. Above maxQuotaUsage, the quota has been raised.
	minQuotaUsage, maxQuotaUsage = 0.85, 1.15
	// fittingQuotaUsage leaves the rest of the quota for the backlog of each keyframe.
	fittingQuotaUsage = 0.8
)

// quotaEstimator recognizes an exhausted quota from the process's CPU time. Shards that are throttled while they wait
// for work count that time as idle, so their busy share can be under half.
type quotaEstimator struct {
	// cores is the measured quota, or 0.
	cores                           float64
	measurementTime, exhaustionTime time.Time
	// saturationStartTime is the first of the consecutive saturated samples, or zero.
	saturationStartTime    time.Time
	saturationStartCPUTime time.Duration
	// meanCores is smoothed like cpuEstimator.meanLoad, and loadPerCore is their ratio at the latest HostSample.
	meanCores, loadPerCore float64
}

// recordSample measures the quota as the CPU use of shardCount throttled shards without idle time. A suspension can end
// that state within half of a HostSample.
func (q *quotaEstimator) recordSample(now time.Time, total *Sample, shardCount int) {
	switch duration := now.Sub(q.saturationStartTime); {
	case !total.IsSaturated || total.Pause >= minPause:
		q.saturationStartTime = time.Time{}
	case q.saturationStartTime.IsZero():
		q.saturationStartTime, q.saturationStartCPUTime = now, total.CPUTime
	case duration >= minMeasuringDuration:
		cores := float64(total.CPUTime-q.saturationStartCPUTime) / float64(duration)
		if throttledBusyRatio*cores < float64(shardCount) {
			q.cores, q.measurementTime = cores, now
		}
	}
}

// recordUsage takes the process's CPU use in the latest duration.
func (q *quotaEstimator) recordUsage(now time.Time, usedCores float64, duration time.Duration, meanLoad float64, isThrottled bool) {
	if q.meanCores += computeSmoothingWeight(duration) * (usedCores - q.meanCores); q.meanCores > 0 {
		q.loadPerCore = meanLoad / q.meanCores
	}
	// A HostSample that began before the measurement can have the use from before the quota.
	if usedCores > maxQuotaUsage*q.cores && now.Sub(q.measurementTime) >= duration {
		q.cores, q.exhaustionTime = 0, time.Time{}
	} else if isThrottled && q.cores > 0 && usedCores > minQuotaUsage*q.cores {
		q.exhaustionTime = now
	}
}

// computeFittingLoad returns the load that would use fittingQuotaUsage of the quota.
func (q *quotaEstimator) computeFittingLoad() float64 {
	return fittingQuotaUsage * q.cores * q.loadPerCore
}

func (q *quotaEstimator) isExhausted(now time.Time) bool {
	return now.Sub(q.exhaustionTime) < throttleMemory
}
