package congestion

import (
	"math"
	"time"
)

// A show's keyframes reach all its viewers at once. Behind a shared deep buffer, they all see the same queue rise
// with each keyframe and drain before the next. Its mean delay serves as a price that higher bitrates stop paying
// first. journal/sharing.md has the measurements behind these values.
const (
	bucketsPerWindow = 4
	bucketDuration   = usualGOP / bucketsPerWindow
	// The pacer keeps a viewer's own queue below ownQueueAmplitude. Between its losses, a TCP flow's queue changes by
	// less than keyframeQueueAmplitude in a window.
	ownQueueAmplitude      = 80 * time.Millisecond
	keyframeQueueAmplitude = 150 * time.Millisecond
	// downgradeQueueAmplitude exceeds what a viewer and a TCP flow cause together.
	downgradeQueueAmplitude = 180 * time.Millisecond

	// A rendition of referenceBitrate is left above the mean delay maxKeepDelay, and not taken above maxUpgradeQueueDelay.
	// Both are inversely proportional to the bitrate.
	referenceBitrate     = 800_000
	maxKeepDelay         = 110 * time.Millisecond
	maxUpgradeQueueDelay = 44 * time.Millisecond
	// keepDelaySpread keeps the viewers from leaving a rendition together.
	keepDelaySpread = 0.4
	// upgradeProbability is the share of windows in which a viewer may take referenceBitrate. It is inversely
	// proportional to the bitrate.
	upgradeProbability = 0.11
)

// delayBucket summarizes the queue delays of one bucketDuration, in milliseconds.
type delayBucket struct{ lowest, highest, mean uint16 }

// sharedQueue measures the part of the queue delay that comes and goes within a GOP.
type sharedQueue struct {
	startTime, sampleTime, lowestDelay, highestDelay time.Duration
	// delayIntegral is in square nanoseconds.
	delayIntegral float64
	// buckets covers two windows, newest first.
	buckets [2 * bucketsPerWindow]delayBucket
	// phase is a fraction that differs between viewers.
	phase float64
	usage linkUsage
	// wasLinkIdle is false if the viewer alone kept the link busy in the latest window.
	wasLinkIdle bool
}

func convertToMilliseconds(delay time.Duration) uint16 {
	return uint16(min(delay.Milliseconds(), math.MaxUint16))
}

func (q *sharedQueue) addSample(now, delay time.Duration) {
	q.delayIntegral += float64(delay) * float64(now-q.sampleTime)
	q.sampleTime, q.lowestDelay, q.highestDelay = now, min(q.lowestDelay, delay), max(q.highestDelay, delay)
	if now/bucketDuration <= q.startTime/bucketDuration {
		return
	}
	copy(q.buckets[1:], q.buckets[:])
	q.buckets[0] = delayBucket{
		lowest: convertToMilliseconds(q.lowestDelay), highest: convertToMilliseconds(q.highestDelay),
		mean: convertToMilliseconds(time.Duration(q.delayIntegral / float64(now-q.startTime))),
	}
	if q.usage.duration >= usualGOP-bucketDuration/2 {
		q.wasLinkIdle, q.usage = q.usage.wasLinkIdle(), linkUsage{}
	}
	if q.phase == 0 {
		_, q.phase = math.Modf(math.Sqrt(q.delayIntegral))
	}
	q.startTime, q.lowestDelay, q.highestDelay, q.delayIntegral = now, delay, delay, 0
}

// delayWindow holds the highest and the mean queue delay of one usualGOP, above the lowest.
type delayWindow struct{ amplitude, mean time.Duration }

func measureWindow(buckets []delayBucket) delayWindow {
	var mean time.Duration
	lowest, highest := buckets[0].lowest, buckets[0].highest
	for _, bucket := range buckets {
		lowest, highest = min(lowest, bucket.lowest), max(highest, bucket.highest)
		mean += time.Duration(bucket.mean) * time.Millisecond / bucketsPerWindow
	}
	return delayWindow{
		amplitude: time.Duration(highest-lowest) * time.Millisecond,
		mean:      max(mean-time.Duration(lowest)*time.Millisecond, 0),
	}
}

// measureWindows returns the latest window, and the lower values of it and the one before. A radio stall, or a TCP
// flow's backoff, rarely affects both. isShared is true if other flows have filled the queue in both.
func (q *sharedQueue) measureWindows() (latest, lasting delayWindow, isShared bool) {
	latest, previous := measureWindow(q.buckets[:bucketsPerWindow]), measureWindow(q.buckets[bucketsPerWindow:])
	lasting = delayWindow{min(latest.amplitude, previous.amplitude), min(latest.mean, previous.mean)}
	return latest, lasting, q.wasLinkIdle && lasting.amplitude > ownQueueAmplitude
}

func (q *sharedQueue) isShared() bool {
	_, _, isShared := q.measureWindows()
	return isShared
}

// hadKeyframeQueue reports whether the window before the latest one had the queue of many viewers' keyframes.
func (q *sharedQueue) hadKeyframeQueue() bool {
	return measureWindow(q.buckets[bucketsPerWindow:]).amplitude > keyframeQueueAmplitude
}

// computeLimits returns the highest bitrates that a viewer may keep and may upgrade to.
func (q *sharedQueue) computeLimits() (keepBitrate, upgradeBitrate float64) {
	latest, lasting, isShared := q.measureWindows()
	if !isShared {
		return math.Inf(1), math.Inf(1)
	}
	// Steps of the golden ratio bound the wait for a low draw, which independent draws would not.
	_, draw := math.Modf(q.phase + math.Phi*float64(q.startTime/usualGOP))
	upgradeBitrate = referenceBitrate * upgradeProbability / draw
	if latest.amplitude > keyframeQueueAmplitude {
		upgradeBitrate = min(upgradeBitrate, scaleBitrate(float64(maxUpgradeQueueDelay)/float64(latest.mean)))
	}
	if lasting.amplitude <= downgradeQueueAmplitude {
		return math.Inf(1), upgradeBitrate
	}
	lastingDelay := float64(lasting.mean) * (1 + keepDelaySpread*(draw-0.5))
	return scaleBitrate(float64(maxKeepDelay) / lastingDelay), upgradeBitrate
}

func scaleBitrate(delayRatio float64) float64 { return referenceBitrate * delayRatio }
