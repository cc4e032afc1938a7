package overload

import (
	"cmp"
	"math"
	"time"
)

const (
	// Video is late from lateThreshold, which exceeds a large batch and a keyframe's transfer. From criticalThreshold,
	// a playout buffer of 800 ms does not last until a lower rendition's keyframe.
	lateThreshold     = 260 * time.Millisecond
	criticalThreshold = 420 * time.Millisecond
	// From fittingLateness to maxLateness, the video that may continue falls from all that fits to none. If
	// mildOverloadShare of the load fits, the lateness grows slowly: maxMildLateness applies instead, and the suspension
	// before fittingLateness is gradual too.
	fittingLateness   = 540 * time.Millisecond
	maxLateness       = 720 * time.Millisecond
	maxMildLateness   = time.Second
	mildOverloadShare = 0.5
	// Without a quota, a keyframe saturates a relay for fewer than sustainedSampleCount samples.
	sustainedSampleCount = 4
	// Under a quota with spare capacity, a keyframe can take keyframeSampleCount samples, and cause keyframeLateness.
	keyframeSampleCount = 6
	keyframeLateness    = 360 * time.Millisecond
	// minSampleCount samples cover two large batches, so their mean load is a measurement.
	minSampleCount = 3

	// A pause is at least minPause. Its backlog is no overload, unless the relay was already saturated, or the
	// previous pause was within pauseMemory.
	minPause    = 150 * time.Millisecond
	pauseMemory = 2 * time.Second

	// An episode of overload ends after episodeGap without late video.
	episodeGap = time.Second
	// While herdShare of the viewers are starting, their handshakes and backlogs hide the capacity. The playout buffers
	// absorb that, so the first herdDuration of such an episode degrades nobody.
	herdShare    = 0.3
	herdDuration = 2 * time.Second
	// Joins and outages leave less than timeoutShare of the viewers without recent feedback.
	timeoutShare = 0.15

	// smoothingDuration averages over the keyframes of a usual GOP.
	smoothingDuration = 1500 * time.Millisecond
	// saturatedLoadGain averages the load over about a second of saturation.
	saturatedLoadGain = 0.1
	// usableShare of the load at saturation is the capacity. The rest clears the backlog, and each keyframe's.
	usableShare = 0.85
	// Hints and a backlog of feedback displace video at the onset of an overload. So while the mean load is still higher,
	// the capacity is up to maxOnsetGain times the measured one.
	maxOnsetGain = 1.3
	// Video is suspended only beyond suspensionShare of that load.
	suspensionShare = 0.9
	// backlogClearingTime is the shortest time in which lower renditions need to clear a backlog that is not critical.
	backlogClearingTime = 1200 * time.Millisecond
	// If video is still late renditionDelay after a decrease, the capacity falls to persistentDecrease of the load.
	// A suspension waits for no keyframe, so suspensionDelay applies to critical lateness beside one.
	renditionDelay     = 3 * time.Second
	suspensionDelay    = time.Second
	persistentDecrease = 0.9

	// The capacity grows after an episode, by slowProbeRate a second. Idle time raises
	// that rate, up to fastProbeRate. Under a CPU quota it proves little, and throttledProbeRate is the limit.
	slowProbeRate      = 0.015
	throttledProbeRate = 0.06
	fastProbeRate      = 0.7
	// unsaturatedProbeRate applies under a quota once no keyframe saturates the relay for minSampleCount samples.
	unsaturatedProbeRate = 0.2
	// Once video has waited for nearlyLateThreshold, a tenth more load would make it late.
	nearlyLateThreshold = 180 * time.Millisecond
	// Above maxProbingBusyShare, more load would only make video late again.
	maxProbingBusyShare = 0.93
	// throttleMemory spans the time between two keyframes, at which a generous quota still throttles.
	throttleMemory = 2200 * time.Millisecond
	// A quota that has stopped throttling may still exist. For quotaMemory, the capacity grows fast only to
	// quotaHeadroom times the demand, so that the relay restores its viewers but is not refilled.
	quotaMemory   = time.Minute
	quotaHeadroom = 1.1
	// A relay has spare CPU time after spareDuration without minSampleCount consecutive saturated samples, if its mean
	// busy share is below batchingBusyShare. Below idleBusyShare, throttleMemory suffices. A wait from minThrottleWait
	// to maxThrottleWait, a little over a quota's usual period, suggests an exhausted quota, under which idle time
	// proves little.
	spareDuration   = 3 * time.Second
	idleBusyShare   = 0.6
	minThrottleWait = 40 * time.Millisecond
	maxThrottleWait = 110 * time.Millisecond
	// Short pauses cause the same waits, so those delay a restoration only until throttledSpareDuration.
	throttledSpareDuration = 4 * time.Second
	// maxCapacity exceeds the load of any relay. An estimate that reaches it is forgotten.
	maxCapacity = 1e12
)

// growCapacity returns 0, which is no limit, from maxCapacity on.
func growCapacity(capacity, ratePerSecond float64, elapsed time.Duration) float64 {
	if capacity *= math.Exp(ratePerSecond * min(elapsed, time.Minute).Seconds()); capacity >= maxCapacity {
		return 0
	}
	return capacity
}

// computeSmoothingWeight returns the weight of a sample of duration in a mean over smoothingDuration.
func computeSmoothingWeight(duration time.Duration) float64 {
	return 1 - math.Exp(-float64(duration)/float64(smoothingDuration))
}

// severity says which steps the latest sample justifies.
type severity uint8

const (
	severityNone severity = iota
	// severityLate justifies lower renditions.
	severityLate
	// severityCritical means that those come too late or do not suffice.
	severityCritical
)

// cpuEstimator measures the load that the relay's CPU time allows: what it carried when video last ran late, raised by
// probing.
type cpuEstimator struct {
	// capacity is a load, or 0 until video has run late.
	capacity                float64
	meanBusyShare, meanLoad float64

	// saturatedCount is the number of consecutive saturated samples. It last had minSampleCount at sustainedTime.
	saturatedCount int
	sustainedTime  time.Time
	// saturatedLoad is the smoothed load of loadSampleCount saturated samples, the latest at saturationTime.
	saturatedLoad   float64
	loadSampleCount int
	saturationTime  time.Time
	// lateness is 0 unless the relay is saturated and its video is late.
	lateness time.Duration
	severity severity
	// nearlyLateTime is when the video of the saturated relay last waited for nearlyLateThreshold.
	nearlyLateTime time.Time

	// maxEpisodeCapacity bounds the capacity from episodeStartTime to lateTime. It was set at decreaseTime.
	maxEpisodeCapacity                       float64
	episodeStartTime, decreaseTime, lateTime time.Time
	// throttleTime is when the shards last waited for a CPU, as under a quota.
	throttleTime               time.Time
	pauseTime, pauseExcuseTime time.Time
	pauseLateness              time.Duration
	// throttleWaitTime is when a Sample last had a Pause from minThrottleWait to maxThrottleWait.
	throttleWaitTime time.Time
	// isSlow means that all work takes longer than its CPU time, so that one step can last as long as a quota's wait.
	isSlow bool
	quota  quotaEstimator
}

func (e *cpuEstimator) update(now time.Time, total *Sample) {
	e.severity = severityNone
	weight := computeSmoothingWeight(total.Duration)
	e.meanLoad += weight * (total.carriedLoad() - e.meanLoad)
	if total.Pause > maxThrottleWait {
		e.throttleWaitTime = time.Time{} // The shorter waits were probably the ends of such pauses.
	} else if total.Pause >= minThrottleWait {
		e.throttleWaitTime = now
	}
	if e.isAfterSinglePause(now, total) {
		e.saturatedCount, e.lateness = 0, 0
		return
	}
	e.meanBusyShare += weight * (total.BusyShare - e.meanBusyShare)
	e.recordSaturation(now, total)
	switch {
	case e.lateness > 0:
		e.lowerCapacity(now, total)
	case now.Sub(e.lateTime) >= episodeGap:
		e.raiseCapacity(now, total)
	}
}

// raiseCapacity probes, and replaces an estimate that later measurements contradict. While a measured quota still
// throttles, idle time restores only the load that fits it, and a probe beyond that load is gradual.
func (e *cpuEstimator) raiseCapacity(now time.Time, total *Sample) {
	probeRate, restoredLoad := e.chooseProbeRate(now, total), float64(total.demand)
	if e.quota.cores > 0 && now.Sub(e.throttleTime) < throttleMemory {
		fittingLoad := e.quota.computeFittingLoad()
		if restoredLoad = min(restoredLoad, fittingLoad); e.capacity >= fittingLoad {
			probeRate = min(probeRate, throttledProbeRate)
		}
	}
	e.capacity = growCapacity(e.capacity, probeRate, max(total.Duration-total.Pause, 0))
	if e.capacity == 0 {
		return
	}
	if now.Sub(e.lateTime) >= renditionDelay {
		e.capacity = max(e.capacity, usableShare*e.meanLoad) // meanLoad has caused no late video.
	}
	if e.hasSpareCPU(now) {
		e.capacity = max(e.capacity, restoredLoad)
	}
}

// hasSpareCPU reports whether the shards have enough idle time to end all degradation.
func (e *cpuEstimator) hasSpareCPU(now time.Time) bool {
	requiredDuration := spareDuration
	if !e.isSlow && now.Sub(e.throttleWaitTime) < throttleMemory {
		requiredDuration = throttledSpareDuration
	} else if e.meanBusyShare < idleBusyShare {
		requiredDuration = throttleMemory
	}
	return now.Sub(e.sustainedTime) >= requiredDuration && e.saturatedCount == 0 && e.meanBusyShare < batchingBusyShare
}

// isAfterSinglePause gives the backlog of a pause twice its duration, which suffices up to two thirds of the capacity.
func (e *cpuEstimator) isAfterSinglePause(now time.Time, total *Sample) bool {
	if pause := total.Pause; pause >= minPause {
		e.pauseExcuseTime, e.pauseLateness = now, total.lateness()
		wasBehind := e.saturatedCount >= minSampleCount || e.saturatedCount > 0 && e.pauseLateness-pause >= lateThreshold
		if now.Sub(e.pauseTime)-pause > pauseMemory && !wasBehind {
			e.pauseExcuseTime = now.Add(min(2*pause, pauseMemory))
		}
		e.pauseTime = now
	} else if now.Before(e.pauseExcuseTime) && total.IsSaturated && total.lateness() > e.pauseLateness+minPause {
		// The backlog grows, so the pause was the onset of an overload.
		e.pauseExcuseTime, e.saturatedCount = now, minSampleCount-1
	}
	return now.Before(e.pauseExcuseTime)
}

func (e *cpuEstimator) recordSaturation(now time.Time, total *Sample) {
	e.lateness = 0
	if !total.IsSaturated {
		e.saturatedCount = 0
		return
	}
	if e.saturatedCount > 0 && total.Duration >= minPause && total.BusyShare > maxProbingBusyShare {
		e.saturatedCount++ // Long steps delay the samples, and must not delay the reaction too.
	}
	if e.saturatedCount++; e.saturatedCount >= minSampleCount {
		e.sustainedTime = now
	}
	if now.Sub(e.saturationTime)-total.Duration > episodeGap {
		e.loadSampleCount = 0
	}
	e.loadSampleCount++
	e.saturationTime = now
	e.saturatedLoad += max(saturatedLoadGain, 1/float64(e.loadSampleCount)) * (total.carriedLoad() - e.saturatedLoad)
	if total.lateness() >= nearlyLateThreshold {
		e.nearlyLateTime = now
	}
	threshold := lateThreshold
	if e.saturatedCount <= keyframeSampleCount && e.meanBusyShare < batchingBusyShare {
		threshold = keyframeLateness
	}
	if lateness := total.lateness(); e.saturatedCount >= minSampleCount && lateness >= threshold {
		e.lateness = lateness
	}
}

// isNearLimit reports whether keyframes still saturate a relay that is throttled or mostly busy.
func (e *cpuEstimator) isNearLimit(now time.Time) bool {
	return now.Sub(e.saturationTime) < throttleMemory && !e.hasSpareCPU(now) &&
		(now.Sub(e.throttleTime) < throttleMemory || e.meanBusyShare > batchingBusyShare)
}

func (e *cpuEstimator) lowerCapacity(now time.Time, total *Sample) {
	if now.Sub(e.lateTime)-total.Duration > episodeGap {
		e.episodeStartTime, e.decreaseTime, e.maxEpisodeCapacity = now, now, cmp.Or(e.capacity, maxCapacity)
	}
	e.lateTime = now
	if total.getUnsettledShare() > herdShare && now.Sub(e.episodeStartTime) < herdDuration {
		return
	}
	delay := renditionDelay
	if total.suspendedCount > 0 && e.lateness >= criticalThreshold {
		delay = suspensionDelay
	}
	if now.Sub(e.decreaseTime) >= delay && e.capacity > 0 {
		e.decreaseTime = now
		e.maxEpisodeCapacity = persistentDecrease * min(e.capacity, float64(total.unsuspendedLoad))
	}
	// No step saves the base load, and a lower estimate would only lengthen the recovery.
	minCapacity := usableShare * baseLoad * float64(total.viewerCount)
	if total.suspendedCount == 0 && e.lateness < criticalThreshold {
		// A short saturation gives a low estimate, so a small backlog justifies only a small decrease.
		decrease := float64(e.lateness) / float64(backlogClearingTime)
		minCapacity = max(minCapacity, min((1-decrease)*float64(total.unsuspendedLoad), e.maxEpisodeCapacity))
	}
	e.capacity = max(min(usableShare*e.saturatedLoad, e.maxEpisodeCapacity), minCapacity)
	if e.lateness < maxLateness {
		e.capacity = max(e.capacity, min(usableShare*e.meanLoad, maxOnsetGain*e.capacity, e.maxEpisodeCapacity))
	}
	e.severity = severityLate
	if e.lateness >= criticalThreshold || now.Sub(e.episodeStartTime) >= renditionDelay {
		e.severity = severityCritical
	}
}

// isLosingViewers reports whether viewers are timing out. They then leave the census, which frees no capacity.
func (e *cpuEstimator) isLosingViewers(total *Sample) bool {
	return e.lateness >= criticalThreshold ||
		e.saturatedCount >= minSampleCount && total.getUnsettledShare() > timeoutShare
}

// computeMaxUnsuspendedLoad leaves the more time for the backlog, the less of the playout buffers is left. Otherwise
// the sound runs out too, and the restarts of the viewers take the time that the estimate has counted on.
func (e *cpuEstimator) computeMaxUnsuspendedLoad(total *Sample) float64 {
	load := e.capacity * suspensionShare / usableShare
	isMild := load > mildOverloadShare*float64(total.unsuspendedLoad)
	switch {
	case e.lateness > fittingLateness:
		videoLoad, finalLateness := max(load-baseLoad*float64(total.viewerCount), 0), maxLateness
		if isMild {
			finalLateness = maxMildLateness
		}
		return load - videoLoad*min(float64(e.lateness-fittingLateness)/float64(finalLateness-fittingLateness), 1)
	case isMild && e.lateness >= criticalThreshold && e.lateTime.Sub(e.episodeStartTime) < renditionDelay:
		excess := max(float64(total.unsuspendedLoad)-load, 0)
		return load + excess*float64(fittingLateness-e.lateness)/float64(fittingLateness-criticalThreshold)
	default:
		return load
	}
}

func (e *cpuEstimator) chooseProbeRate(now time.Time, total *Sample) float64 {
	hasIdleTime := e.capacity*e.meanBusyShare < usableShare*e.meanLoad && !total.IsSaturated
	isRestored := e.capacity > quotaHeadroom*float64(total.demand)
	hasFewViewers := total.viewerCount < MinViewerCount
	switch {
	case e.meanBusyShare > maxProbingBusyShare:
		return 0
	case !hasIdleTime && !hasFewViewers:
		return slowProbeRate
	case isRestored && (hasFewViewers || now.Sub(e.throttleTime) < quotaMemory):
		return throttledProbeRate
	case now.Sub(e.throttleTime) >= throttleMemory:
		return fastProbeRate
	case now.Sub(e.sustainedTime) >= throttleMemory && !e.quota.isExhausted(now):
		return unsaturatedProbeRate
	case now.Sub(e.nearlyLateTime) < throttleMemory, e.quota.isExhausted(now) && now.Sub(e.sustainedTime) < throttleMemory:
		return slowProbeRate
	default:
		return throttledProbeRate
	}
}
