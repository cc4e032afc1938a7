package overload

import "time"

const (
	// Throttled shards that are busy for minMeasuringBusyShare of a HostSample use their whole quota.
	// Beside late video, minLateMeasuringBusyShare suffices, because a suspension ends the saturation within a second.
	minMeasuringBusyShare, minLateMeasuringBusyShare = 0.85, 0.6
	// A process exhausts its quota from minQuotaUsage of it. Above maxQuotaUsage, the quota has been raised.
	minQuotaUsage, maxQuotaUsage = 0.85, 1.15
	// From minHeavyUsage of the quota, it has no room for all higher renditions. heavyUsageMemory covers a suspension
	// and the next keyframe.
	minHeavyUsage    = 0.75
	heavyUsageMemory = 3500 * time.Millisecond
)

// quotaEstimator recognizes an exhausted quota from the process's CPU time. Shards that are throttled while they wait
// for work count that time as idle, so their busy share can be under half.
type quotaEstimator struct {
	// cores is the measured quota, or 0.
	cores                          float64
	exhaustionTime, heavyUsageTime time.Time
}

func (q *quotaEstimator) recordUsage(now time.Time, usedCores, busyShare float64, isThrottled, wasLate bool) {
	if isThrottled && (busyShare >= minMeasuringBusyShare || wasLate && q.cores == 0 && busyShare >= minLateMeasuringBusyShare) {
		q.cores = usedCores
	}
	if usedCores > minHeavyUsage*q.cores {
		q.heavyUsageTime = now
	}
	if usedCores > maxQuotaUsage*q.cores {
		*q = quotaEstimator{}
	} else if isThrottled && usedCores > minQuotaUsage*q.cores {
		q.exhaustionTime = now
	}
}

func (q *quotaEstimator) isExhausted(now time.Time) bool {
	return now.Sub(q.exhaustionTime) < throttleMemory
}
