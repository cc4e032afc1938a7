// Package link emulates one access link in userspace. It does no I/O and reads no clock: the caller
// passes the time, and the same seed and input give the same output.
package link

import (
	"math"
	"math/rand/v2"
	"time"
)

// Direction is the direction of a packet on a link.
type Direction uint8

// The directions, as seen from the viewer.
const (
	Downlink Direction = iota
	Uplink
)

// DropReason says why a link dropped a packet.
type DropReason uint8

// The drop reasons. NotDropped means that the packet is delivered.
const (
	NotDropped DropReason = iota
	DropRandomLoss
	DropBurst
	DropBufferFull
	DropOverMTU
	DropUDPBlocked
	DropBottleneckFull
	DropRouteBlocked
)

const (
	// ReorderDelay is the extra delay of a reordered packet.
	ReorderDelay = 10 * time.Millisecond
	// IdleTimeout is the time without packets after which Parameters.WakeDelay applies.
	IdleTimeout = 10 * time.Second

	defaultMTU     = 1500
	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	udpHeaderSize  = 8
	// unlimitedKbps stands for a rate of 0: a full packet then takes 12 ns.
	unlimitedKbps = 1e9
	never         = time.Duration(math.MaxInt64)
)

// Parameters describes a link. The zero value passes every packet of up to 1,500 bytes at once.
type Parameters struct {
	// RTT is split equally between the directions.
	RTT time.Duration
	// Jitter is the upper bound of a uniform extra delay each way. It keeps the packet order.
	Jitter time.Duration
	// DownKbps and UpKbps count IP and transport headers. 0 is unlimited.
	DownKbps, UpKbps float64
	// LossPercent, DuplicatePercent and ReorderPercent apply per packet, each way.
	LossPercent, DuplicatePercent, ReorderPercent float64
	// LossBurstPackets is the mean length of a run of losses, in a Gilbert model with the same LossPercent.
	// 0 makes losses independent.
	LossBurstPackets float64
	// RateWalk varies DownKbps.
	RateWalk RateWalk
	// Cell, if set, is a queue that downlink packets share with other links before they enter this one's.
	Cell *Bottleneck
	// BufferBytes is the size of each direction's drop-tail queue. 0 is unlimited.
	BufferBytes int
	// WakeDelay holds the link's first packet, and the first one after IdleTimeout.
	WakeDelay time.Duration
	// Burst drops every packet, Stall holds packets in the queue, and Dip multiplies the rates by
	// its Factor. Each event acts on both directions.
	Burst, Stall, Dip Events
	// MTU is the largest IP packet in bytes. 0 means 1,500.
	MTU      int
	IPv6     bool
	BlockUDP bool
}

// Route is the part of a path that lies beyond the access link.
type Route struct {
	Blocked bool
	// Delay is added each way.
	Delay time.Duration
	// Bottleneck, if set, is the server's own queue. Downlink packets load it even if the route is blocked.
	Bottleneck *Bottleneck
}

// Verdict is the result of scheduling one packet.
type Verdict struct {
	Drop DropReason
	// Duplicate is true if a second copy arrives right after the packet.
	Duplicate bool
	// DeliveryTime is set if Drop is NotDropped.
	DeliveryTime time.Time
}

// Shaper decides, when a packet enters the link, whether and when it arrives. It stores no packets.
type Shaper struct {
	parameters        Parameters
	origin            time.Time // All durations below are offsets from origin.
	queues            [2]queue
	burst, stall, dip eventProcess
	lastPacketTime    time.Duration
	wakeTime          time.Duration
}

// queue is one direction's bottleneck. Each has its own random stream, so that the traffic in one
// direction does not change the losses in the other.
type queue struct {
	random             rand.PCG
	bytesPerNanosecond float64
	busyUntil          time.Duration
	lastDeliveryTime   time.Duration
	rateWalk           walkProcess
	isLatestLost       bool
}

// NewShaper returns an idle link.
func NewShaper(now time.Time, parameters Parameters, seed uint64) *Shaper {
	if parameters.MTU == 0 {
		parameters.MTU = defaultMTU
	}
	s := &Shaper{parameters: parameters, origin: now, lastPacketTime: -IdleTimeout}
	seeds := rand.NewPCG(seed, 0)
	for direction, kbps := range [2]float64{Downlink: parameters.DownKbps, Uplink: parameters.UpKbps} {
		if kbps == 0 {
			kbps = unlimitedKbps
		}
		s.queues[direction].bytesPerNanosecond = kbps * 1000 / 8 / float64(time.Second)
		s.queues[direction].random.Seed(seeds.Uint64(), seeds.Uint64())
	}
	s.burst.start(parameters.Burst, seeds)
	s.stall.start(parameters.Stall, seeds)
	s.dip.start(parameters.Dip, seeds)
	s.queues[Downlink].rateWalk.start(parameters.RateWalk, seeds)
	return s
}

// SchedulePacket passes a UDP datagram with payloadSize bytes to the link. Within a direction,
// now must not decrease. The uplink's may trail the downlink's by half of the RTT.
func (s *Shaper) SchedulePacket(now time.Time, direction Direction, payloadSize int) Verdict {
	return s.ScheduleRoutedPacket(now, direction, payloadSize, Route{})
}

// ScheduleRoutedPacket is SchedulePacket for a packet that also crosses route.
func (s *Shaper) ScheduleRoutedPacket(now time.Time, direction Direction, payloadSize int, route Route) Verdict {
	if s.parameters.BlockUDP {
		return Verdict{Drop: DropUDPBlocked}
	}
	offset := now.Sub(s.origin)
	deliveryTime, drop := s.scheduleIPPacket(offset, direction, payloadSize+udpHeaderSize+s.getIPHeaderSize(), route)
	if drop != NotDropped {
		return Verdict{Drop: drop}
	}
	random := &s.queues[direction].random
	if drawPercent(random, s.parameters.ReorderPercent) {
		deliveryTime += ReorderDelay
	}
	return Verdict{DeliveryTime: s.origin.Add(deliveryTime), Duplicate: drawPercent(random, s.parameters.DuplicatePercent)}
}

func (s *Shaper) getIPHeaderSize() int {
	if s.parameters.IPv6 {
		return ipv6HeaderSize
	}
	return ipv4HeaderSize
}

func (s *Shaper) scheduleIPPacket(
	now time.Duration, direction Direction, size int, route Route,
) (time.Duration, DropReason) {
	serverDelay, isAccepted := s.crossBottleneck(route.Bottleneck, now, direction, size)
	if !isAccepted {
		return 0, DropBottleneckFull
	}
	if route.Blocked {
		return 0, DropRouteBlocked
	}
	cellDelay, isAccepted := s.crossBottleneck(s.parameters.Cell, now, direction, size)
	if !isAccepted {
		return 0, DropBottleneckFull
	}
	deliveryTime, drop := s.crossAccessLink(now, now+serverDelay+cellDelay, direction, size)
	return deliveryTime + route.Delay, drop
}

// crossBottleneck returns a downlink packet's time in bottleneck, which may be nil.
func (s *Shaper) crossBottleneck(
	bottleneck *Bottleneck, now time.Duration, direction Direction, size int,
) (delay time.Duration, isAccepted bool) {
	if bottleneck == nil || direction != Downlink {
		return 0, true
	}
	departureTime, isAccepted := bottleneck.SchedulePacket(s.origin.Add(now), size)
	return departureTime.Sub(s.origin) - now, isAccepted
}

// crossAccessLink takes a packet that was sent at now and reaches the link at arrivalTime. It applies the queue
// first, so a packet that is lost on the air still uses capacity.
func (s *Shaper) crossAccessLink(
	now, arrivalTime time.Duration, direction Direction, size int,
) (time.Duration, DropReason) {
	if size > s.parameters.MTU {
		return 0, DropOverMTU
	}
	if s.parameters.WakeDelay > 0 && now-s.lastPacketTime >= IdleTimeout {
		s.wakeTime = now + s.parameters.WakeDelay
	}
	s.lastPacketTime = max(s.lastPacketTime, now)
	earliestUplinkTime := now - s.parameters.RTT/2
	s.burst.discardBefore(earliestUplinkTime)
	s.stall.discardBefore(earliestUplinkTime)
	s.dip.discardBefore(earliestUplinkTime)

	q := &s.queues[direction]
	q.rateWalk.discardBefore(now)
	serviceTime := max(arrivalTime, s.wakeTime)
	if limit := s.parameters.BufferBytes; limit > 0 && s.countQueuedBytes(q, serviceTime)+float64(size) > float64(limit) {
		return 0, DropBufferFull
	}
	q.busyUntil = s.findDepartureTime(q, max(serviceTime, q.busyUntil), float64(size))
	if inBurst, _ := s.burst.getState(q.busyUntil); inBurst {
		return 0, DropBurst
	}
	q.isLatestLost = drawPercent(&q.random, s.getLossPercent(q.isLatestLost))
	if q.isLatestLost {
		return 0, DropRandomLoss
	}
	jitter := time.Duration(drawUniform(&q.random) * float64(s.parameters.Jitter))
	q.lastDeliveryTime = max(q.lastDeliveryTime, q.busyUntil+s.parameters.RTT/2+jitter)
	return q.lastDeliveryTime, NotDropped
}

// getLossPercent returns the chance that a packet is lost, given the fate of the previous one. A run of losses
// ends with probability 1/LossBurstPackets, and runs start as often as they end.
func (s *Shaper) getLossPercent(isPreviousLost bool) float64 {
	percent, runLength := s.parameters.LossPercent, s.parameters.LossBurstPackets
	switch {
	case runLength == 0 || percent >= 100:
		return percent
	case isPreviousLost:
		return 100 - 100/runLength
	default:
		return 100 / runLength * percent / (100 - percent)
	}
}

// getRate returns the queue's rate at a time in bytes per nanosecond, and when the rate next changes.
func (s *Shaper) getRate(q *queue, at time.Duration) (float64, time.Duration) {
	stalled, stallChangeTime := s.stall.getState(at)
	if stalled {
		return 0, stallChangeTime
	}
	walkFactor, walkChangeTime := q.rateWalk.getFactor(at)
	rate := q.bytesPerNanosecond * walkFactor
	inDip, dipChangeTime := s.dip.getState(at)
	if inDip {
		rate *= s.parameters.Dip.Factor
	}
	return rate, min(stallChangeTime, dipChangeTime, walkChangeTime)
}

// countQueuedBytes integrates the rate up to busyUntil, which equals the backlog because the queue
// is never idle before then.
func (s *Shaper) countQueuedBytes(q *queue, at time.Duration) float64 {
	byteCount := 0.0
	for at < q.busyUntil {
		rate, changeTime := s.getRate(q, at)
		byteCount += rate * float64(min(changeTime, q.busyUntil)-at)
		at = changeTime
	}
	return byteCount
}

func (s *Shaper) findDepartureTime(q *queue, at time.Duration, byteCount float64) time.Duration {
	for {
		rate, changeTime := s.getRate(q, at)
		capacity := rate * float64(changeTime-at)
		if capacity >= byteCount {
			return at + time.Duration(byteCount/rate)
		}
		byteCount -= capacity
		at = changeTime
	}
}

func drawUniform(random *rand.PCG) float64 { return float64(random.Uint64()>>11) / (1 << 53) }

func drawPercent(random *rand.PCG, percent float64) bool {
	return percent > 0 && drawUniform(random)*100 < percent
}
