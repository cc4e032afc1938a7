package overload

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
)

const (
	// minUpdateInterval is a little under the shards' maintenance interval, so that one of them updates in each.
	minUpdateInterval = 90 * time.Millisecond
	// Fewer than MinViewerCount viewers use about 1% of a core, so degrading them cannot help.
	MinViewerCount = 16
	// Large batches begin at a mean busy share of batchingBusyShare, and outlast their cause by batchingHoldDuration.
	batchingBusyShare    = 0.75
	batchingHoldDuration = 3 * time.Second
	// They also begin when the video of a saturated relay waits for batchingLateness.
	batchingLateness = 180 * time.Millisecond
	// batchingGain is the load that ordinary batches carry, over that of large ones.
	batchingGain = 0.7
	// Without throttling, the shards' busy time stays below the process's CPU time, and so below this ratio to it.
	throttledBusyRatio = 1.3
	// A quota adds one pause to each sample. Without those, only a slow CPU reaches slowBusyRatio.
	slowBusyRatio = 2
)

// HostSample describes the relay's process and host since the previous one.
type HostSample struct {
	// UsedCores is the process's CPU time over the elapsed time.
	UsedCores float64
	// SendDropShare is the part of the sends that the host's own queues dropped.
	SendDropShare float64
	// IsNetworkLate is the result of netdelay.Meter.IsLate.
	IsNetworkLate bool
}

// Controller derives a relay's Plan from the samples of all its shards, so that one busy shard is no overload. It is
// safe for concurrent use, and the zero value is ready to use.
type Controller struct {
	plan atomic.Pointer[Plan]

	mutex         sync.Mutex
	samples       []Sample // By shard index.
	sendDropShare float64
	isNetworkLate bool
	// busySeconds and pauseSeconds are sums over all shards in the hostSampleDuration since the latest HostSample.
	busySeconds, pauseSeconds float64
	hostSampleDuration        time.Duration

	updateTime      time.Time
	batchingEndTime time.Time
	renditionHold   renditionHold
	cpu             cpuEstimator
	uplink          uplinkEstimator
}

var emptyPlan Plan

// Plan returns the latest decision.
func (c *Controller) Plan() *Plan {
	if plan := c.plan.Load(); plan != nil {
		return plan
	}
	return &emptyPlan
}

// RecordHostSample replaces the previous one. Without any, the Controller assumes neither throttling nor drops.
func (c *Controller) RecordHostSample(sample HostSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendDropShare, c.isNetworkLate = sample.SendDropShare, sample.IsNetworkLate
	isThrottled := c.busySeconds > throttledBusyRatio*sample.UsedCores*c.hostSampleDuration.Seconds()
	if isThrottled {
		c.cpu.throttleTime = c.updateTime
	}
	c.cpu.quota.recordUsage(c.updateTime, sample.UsedCores, c.hostSampleDuration, c.cpu.meanLoad, isThrottled)
	c.cpu.isSlow = c.busySeconds-c.pauseSeconds > slowBusyRatio*sample.UsedCores*c.hostSampleDuration.Seconds()
	c.busySeconds, c.pauseSeconds, c.hostSampleDuration = 0, 0, 0
}

// RecordSample replaces a shard's previous Sample, and may replace the Plan.
func (c *Controller) RecordSample(now time.Time, shardIndex int, sample *Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.samples) <= shardIndex {
		c.samples = append(c.samples, Sample{})
	}
	c.busySeconds += sample.BusyShare * sample.Duration.Seconds()
	c.pauseSeconds += sample.Pause.Seconds()
	// A pause counts at one update, whichever shard makes it.
	pause := max(c.samples[shardIndex].Pause, sample.Pause)
	c.samples[shardIndex] = *sample
	c.samples[shardIndex].Pause = min(pause, now.Sub(c.updateTime))
	if now.Sub(c.updateTime) < minUpdateInterval {
		return
	}
	total := Sample{Duration: now.Sub(cmp.Or(c.updateTime, now)), CPUTime: sample.CPUTime}
	c.mergeSamples(&total)
	c.updateTime = now
	c.hostSampleDuration += total.Duration
	c.cpu.quota.recordSample(now, &total, len(c.samples))
	c.cpu.update(now, &total)
	c.uplink.update(now, &total, c.cpu.meanLoad, c.sendDropShare)
	c.plan.Store(c.makePlan(now, &total))
}

// mergeSamples weighs each shard by its viewers.
func (c *Controller) mergeSamples(total *Sample) {
	saturatedViewerCount := 0
	for index := range c.samples {
		sample := &c.samples[index]
		total.add(&sample.census)
		total.BusyShare += sample.BusyShare * float64(sample.viewerCount)
		total.Pause, sample.Pause = max(total.Pause, sample.Pause), 0
		if sample.IsSaturated {
			saturatedViewerCount += sample.viewerCount
		}
	}
	if total.viewerCount < MinViewerCount {
		total.BusyShare = 0
		return
	}
	total.BusyShare /= float64(total.viewerCount)
	total.IsSaturated = 2*saturatedViewerCount > total.viewerCount
}

func (c *Controller) makePlan(now time.Time, total *Sample) *Plan {
	plan := &Plan{
		LoweredCount: total.loweredCount, SuspendedCount: total.suspendedCount,
		Utilization: c.cpu.meanBusyShare / usableShare, IsNetworkLate: c.isNetworkLate,
	}
	if c.cpu.capacity > 0 {
		c.planDegradation(now, plan, total)
		plan.applyCapacity(availability.ReasonCPU, c.cpu.capacity, total.demand, total.viewerCount)
	}
	plan.maxSpeed = c.uplink.limit.computeMaxSpeed(total)
	plan.hasHeavyLoss = total.viewerCount >= MinViewerCount && c.uplink.loss.isSuspect
	if c.uplink.capacity > 0 {
		plan.applyCapacity(availability.ReasonUplink, c.uplink.capacity, total.topDemand, total.viewerCount)
	}
	if total.viewerCount > 0 && (plan.renditionLevel > 0 || c.uplink.isFull(now)) {
		plan.MoveShare = max(1-float64(plan.ViewerCapacity)/float64(total.viewerCount), 0)
	}
	stillNeedsBatches := c.Plan().IsShortOfCPU && c.cpu.capacity > 0 &&
		float64(total.demand) > batchingGain*c.cpu.capacity && now.Sub(c.cpu.throttleTime) < throttleMemory
	isFallingBehind := c.cpu.saturatedCount > 1 && total.lateness() >= batchingLateness
	if plan.renditionLevel > 0 || stillNeedsBatches || isFallingBehind ||
		c.cpu.saturatedCount >= sustainedSampleCount || c.cpu.meanBusyShare > batchingBusyShare {
		c.batchingEndTime = now.Add(batchingHoldDuration)
	}
	plan.IsShortOfCPU = now.Before(c.batchingEndTime)
	plan.Step = plan.findStep()
	return plan
}

// planDegradation fits the load into the CPU capacity. A level rises only while video is late, so an outdated
// estimate degrades nobody. Suspension works from the present renditions: it bridges the time until the lower ones
// begin at their keyframes, and then ends by itself.
func (c *Controller) planDegradation(now time.Time, plan *Plan, total *Sample) {
	previous, capacity := c.Plan(), c.cpu.capacity
	renditionLevel, remainingExcess := total.renditionSavings.findLevel(float64(total.demand) - capacity)
	maxUnsuspendedLoad := c.cpu.computeMaxUnsuspendedLoad(total)
	suspensionLevel, _ := total.suspensionSavings.findLevel(float64(total.unsuspendedLoad) - maxUnsuspendedLoad)
	switch {
	case c.cpu.severity != severityNone:
		renditionLevel = max(renditionLevel, previous.renditionLevel)
	case c.renditionHold.isActive(now) && c.cpu.isNearLimit(now):
		renditionLevel = previous.renditionLevel
	default:
		renditionLevel = min(renditionLevel, previous.renditionLevel)
	}
	c.renditionHold.recordLevel(now, previous.renditionLevel, renditionLevel)
	if c.cpu.severity != severityCritical {
		suspensionLevel = min(suspensionLevel, previous.suspensionLevel)
	}
	if c.cpu.isLosingViewers(total) {
		suspensionLevel = max(suspensionLevel, previous.suspensionLevel)
	}
	plan.renditionLevel, plan.suspensionLevel = renditionLevel, suspensionLevel
	if renditionLevel == maxLevel && remainingExcess > 0 {
		plan.maxJoinBitrate = max(suspensionLevel, 1).pickBitrate(0, suspensionBitrates)
	}
}

// applyCapacity records a resource's capacity if it is the tightest so far. capacity and demand are loads.
func (p *Plan) applyCapacity(reason availability.Reason, capacity float64, demand, viewerCount int) {
	// usualLoad stands in for the viewers of an empty relay.
	const usualLoad = baseLoad + 2_000_000
	viewerLoad := float64(usualLoad)
	if viewerCount > 0 {
		viewerLoad = float64(demand) / float64(viewerCount)
	}
	if viewerCapacity := max(int(capacity/viewerLoad), 1); p.ViewerCapacity == 0 || viewerCapacity < p.ViewerCapacity {
		p.ViewerCapacity, p.Reason = viewerCapacity, reason
	}
	p.Utilization = max(p.Utilization, float64(demand)/capacity)
}

func (p *Plan) findStep() Step {
	switch {
	case p.suspensionLevel > 0:
		return StepSuspension
	case p.maxJoinBitrate > 0:
		return StepRefusals
	case p.renditionLevel > 0:
		return StepRenditions
	case p.MoveShare > 0:
		return StepMoves
	case p.IsShortOfCPU:
		return StepBatches
	default:
		return StepNone
	}
}
