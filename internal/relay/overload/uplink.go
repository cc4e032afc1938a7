package overload

import (
	"hash/crc32"
	"math/bits"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
)

const (
	// A path that has carried the top rendition without congestion for proofDuration is fast enough for the show. That
	// proof lasts for proofLifetime.
	proofDuration = 8 * time.Second
	proofLifetime = 10 * time.Second
	// The uplink is what all viewers share. It is the cause if this share of them is congested on proven paths, which
	// slow cells are not.
	fullUplinkShare = 0.4
	// A link that fills gradually lets the proofs expire. Expired ones count once gradualCongestedShare of all viewers
	// is congested, which crowded cells do not cause beside viewers on Wi-Fi.
	gradualCongestedShare = 0.85
	// If the host drops minDropShare of its sends, it is the cause from congestedShareWithDrops, on any paths.
	minDropShare            = 0.01
	congestedShareWithDrops = 0.2
	// congestedShareWithLoss suffices while fullUplinkShare of the viewers are lossy, and overflowLossShare of all
	// bytes is lost. Such loss alone could also be an outage or random.
	congestedShareWithLoss = 0.15
	// minCongestedAddresses keeps a crowd behind one venue's NAT from passing for the uplink.
	minCongestedAddresses = 12

	// uplinkHoldDuration lets the senders' congestion signals expire before the next decrease.
	uplinkHoldDuration = 7 * time.Second
	// uplinkMemory is how long after that the link counts as having been full.
	uplinkMemory = 30 * time.Second
	// A decrease keeps between these shares of the viewers. Congested senders use less than the link.
	minUplinkDecrease, maxUplinkDecrease = 0.55, 0.85
	// uplinkProbeRate is the share by which the capacity grows each second.
	uplinkProbeRate = 0.01
)

// pathHistory says whether a viewer's path has been proven, and whether it is lossy.
type pathHistory struct {
	fullServiceStartTime, proofExpiry, lossTime time.Time
	delivery                                    congestion.Delivery
}

// pathCensus counts the settled viewers by the state of their paths.
type pathCensus struct {
	count, congestedCount, provenCongestedCount, lossyCount int
	// onceProvenCongestedCount includes the paths whose proofs have expired.
	onceProvenCongestedCount int
	// addressBits has one bit for the hash of each congested viewer's IP address.
	addressBits uint64
	// delivery also covers the unsettled viewers.
	delivery delivery
}

func (c *pathCensus) addDelivery(now time.Time, viewer *Viewer, duration time.Duration) {
	history := &viewer.History.path
	latest := measureDelivery(history.delivery, viewer.Delivery, duration)
	history.delivery = viewer.Delivery
	if latest.hasLossShareAbove(suspectLossShare) {
		history.lossTime = now
	}
	c.delivery.add(latest)
}

func (c *pathCensus) addViewer(now time.Time, viewer *Viewer, hasTopRendition bool) {
	history := &viewer.History.path
	switch {
	case viewer.IsCongested || !hasTopRendition || history.fullServiceStartTime.IsZero():
		history.fullServiceStartTime = now
	case now.Sub(history.fullServiceStartTime) >= proofDuration:
		history.proofExpiry = now.Add(proofLifetime)
	}
	c.count++
	if now.Sub(history.lossTime) < lossMemory {
		c.lossyCount++
	}
	if !viewer.IsCongested {
		return
	}
	c.congestedCount++
	c.addressBits |= 1 << (crc32.ChecksumIEEE(viewer.Address.AsSlice()) % 61)
	if now.Before(history.proofExpiry) {
		c.provenCongestedCount++
	}
	if !history.proofExpiry.IsZero() {
		c.onceProvenCongestedCount++
	}
}

func (c *pathCensus) add(other pathCensus) {
	c.count += other.count
	c.congestedCount += other.congestedCount
	c.provenCongestedCount += other.provenCongestedCount
	c.onceProvenCongestedCount += other.onceProvenCongestedCount
	c.lossyCount += other.lossyCount
	c.addressBits |= other.addressBits
	c.delivery.add(other.delivery)
}

// indicatesFullUplink needs no proofs if the link was full lately, because then few paths could renew theirs.
func (c *pathCensus) indicatesFullUplink(dropShare float64, wasFull bool) bool {
	count, minShare := c.provenCongestedCount, fullUplinkShare
	if dropShare >= minDropShare {
		count, minShare = c.congestedCount, congestedShareWithDrops
	} else if wasFull {
		count = c.congestedCount
	} else if c.hasShare(c.congestedCount, gradualCongestedShare) {
		count = c.onceProvenCongestedCount
	}
	isOverflowing := c.delivery.hasLossShareAbove(overflowLossShare) && c.hasShare(c.lossyCount, fullUplinkShare) &&
		c.hasShare(c.provenCongestedCount, congestedShareWithLoss)
	return bits.OnesCount64(c.addressBits) >= minCongestedAddresses && (isOverflowing || c.hasShare(count, minShare))
}

func (c *pathCensus) hasShare(count int, minShare float64) bool {
	return float64(count) >= minShare*float64(c.count)
}

// uplinkEstimator measures the capacity of the relay's own link.
type uplinkEstimator struct {
	// capacity is a load, or 0 until the link has been full.
	capacity    float64
	holdEndTime time.Time
	limit       uplinkLimit
	loss        lossMonitor
}

func (e *uplinkEstimator) update(now time.Time, total *Sample, meanLoad, dropShare float64) {
	isCongested := total.paths.indicatesFullUplink(dropShare, now.Sub(e.holdEndTime) < uplinkMemory)
	e.loss.update(total.paths.delivery, total.Duration)
	e.limit.update(now, total, isCongested, e.loss.usual)
	switch demand := float64(total.topDemand); {
	case e.isFull(now):
	case isCongested:
		e.capacity = min(max(maxUplinkDecrease*meanLoad, minUplinkDecrease*demand), maxUplinkDecrease*demand)
		e.holdEndTime = now.Add(uplinkHoldDuration)
	default:
		e.capacity = growCapacity(e.capacity, uplinkProbeRate, total.Duration)
	}
}

func (e *uplinkEstimator) isFull(now time.Time) bool { return now.Before(e.holdEndTime) }
