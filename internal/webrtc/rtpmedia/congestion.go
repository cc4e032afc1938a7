package rtpmedia

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/support/deque"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Rates are in bytes per second.
const (
	// maxUnacknowledgedPackets bounds the memory of a viewer that sends no feedback.
	maxUnacknowledgedPackets = 512
	// minWindowPackets are always allowed in flight.
	minWindowPackets = 8
	// maxBurstSize holds a typical frame, and fills half of a 20-packet queue.
	maxBurstSize = 9 * udpio.SafeDatagramSize
	// fullWindowInterval spaces the packets that elicit feedback while the window is full.
	fullWindowInterval = 100 * time.Millisecond

	// Without transport-cc, receiver reports set the rate as in draft-ietf-rmcat-gcc-02, section 6.
	// The increase is faster, because reports are a second apart and the encoder does not adapt.
	highLossShare      = 0.10
	lowLossShare       = 0.06
	reportIncreaseGain = 1.2
	// streamRateHeadroom is the pacing rate, relative to the stream's, until a report shows loss.
	streamRateHeadroom = 2.5
	minReportRate      = 100_000 / 8
)

type unacknowledgedPacket struct {
	congestion.Packet
	// videoSequence is the RTP sequence number of a video packet, and -1 for any other.
	videoSequence int32
}

// congestionController paces one peer's packets, from transport-cc feedback once that has arrived, and
// from receiver reports until then.
type congestionController struct {
	path  congestion.Estimator
	pacer congestion.Pacer
	probe capacityProbe
	// streamRate is the rate of the show's largest rendition. minRate is a host's floor.
	streamRate, minRate float64
	// uplinkRate is a host's pacing rate once its uplink has been measured, and 0 until then.
	uplinkRate float64
	// untrackedSize is what a host's other layers have sent since the latest tracked packet. The next one stands for it.
	untrackedSize int

	// unacknowledged ends before nextSequence, the next transport-wide sequence number.
	unacknowledged                 deque.Deque[unacknowledgedPacket]
	nextSequence                   uint16
	inFlightBytes                  int
	hasFeedback                    bool
	isBacklogged                   bool
	lastSendTime, lastFeedbackTime time.Duration

	// reportRate is 0 until a report shows congestion.
	reportRate       float64
	lastReportTime   time.Duration
	bytesSinceReport int
}

// resetPath forgets the estimates and the packets in flight.
func (c *congestionController) resetPath() {
	*c = congestionController{
		path: congestion.NewEstimator(congestion.Path{}), streamRate: c.streamRate, minRate: c.minRate, nextSequence: c.nextSequence, lastReportTime: noDeadline,
	}
}

// getFeedbackSilence returns for how long feedback has been expected and has not arrived.
func (c *congestionController) getFeedbackSilence(now time.Duration) time.Duration {
	if !c.isWindowFull() {
		return 0
	}
	return now - max(c.lastFeedbackTime, c.unacknowledged.At(0).SendTime)
}

func (c *congestionController) getCapacity() float64 {
	switch {
	case c.hasFeedback:
		return c.path.Capacity()
	case c.reportRate > 0:
		return c.reportRate
	default:
		return max(c.path.Capacity(), streamRateHeadroom*c.streamRate)
	}
}

func (c *congestionController) getPacingRate() float64 {
	switch {
	case c.uplinkRate > 0:
		return c.uplinkRate
	case c.minRate > 0:
		return max(c.minRate, streamRateHeadroom*c.streamRate)
	case c.probe.remainingCount > 0:
		return probeGain * c.path.PacingRate()
	case c.hasFeedback:
		return c.path.PacingRate()
	default:
		return c.getCapacity()
	}
}

func (c *congestionController) getBurstSize() int {
	const minBurstDuration, maxBurstDuration = 5 * time.Millisecond, 25 * time.Millisecond
	rate := c.getPacingRate()
	size := min(c.path.BurstSize(), maxBurstSize, int(rate*maxBurstDuration.Seconds()))
	if c.uplinkRate > 0 {
		size = 0 // Audio waits behind one burst of each layer.
	} else if !c.hasFeedback {
		// The rate is a guess, which may fill the queue by itself.
		size = min(size, maxBurstSize-udpio.SafeDatagramSize)
	}
	return max(size, int(rate*minBurstDuration.Seconds()), 2*udpio.SafeDatagramSize)
}

// getSendTime returns when byteCount bytes, at most getBurstSize, may be sent.
func (c *congestionController) getSendTime(byteCount int) time.Duration {
	rate := c.getPacingRate()
	sendTime := c.pacer.SendTime(byteCount, c.getBurstSize(), rate)
	if c.isWindowFull() {
		c.isBacklogged = false
		return max(sendTime, c.lastSendTime+fullWindowInterval)
	}
	return sendTime
}

// markWaiting follows a getSendTime in the future.
func (c *congestionController) markWaiting(now time.Duration, isOverloaded bool) {
	switch {
	case c.isWindowFull():
	case isOverloaded && !c.path.HasShallowBuffer() && !c.path.IsCongested(now):
		c.pacer.MarkWaiting(2 * congestion.MaxLatePollCredit)
	default:
		c.pacer.MarkWaiting(c.getBurstSize())
	}
}

// isWindowFull limits the packets in flight by their bytes, and by the time that they span.
func (c *congestionController) isWindowFull() bool {
	if !c.hasFeedback || c.unacknowledged.Len() < minWindowPackets {
		return false
	}
	roundTrip := c.path.RTT() + congestion.MaxReportInterval
	return c.inFlightBytes >= max(c.path.Window(true), int(c.minRate*roundTrip.Seconds())) ||
		c.lastSendTime-c.unacknowledged.At(minWindowPackets-1).SendTime >= 2*roundTrip
}

// recordPacket records a packet that was sent. isTracked says that it carried nextSequence.
func (c *congestionController) recordPacket(now time.Duration, size int, isTracked bool, videoSequence int32) {
	c.pacer.Consume(size)
	c.bytesSinceReport += size
	if !isTracked {
		return
	}
	if c.unacknowledged.Len() == maxUnacknowledgedPackets {
		c.popPacket()
	}
	size, c.untrackedSize = min(size+c.untrackedSize, math.MaxUint16), 0
	c.unacknowledged.PushBack(unacknowledgedPacket{congestion.Packet{SendTime: now, Size: uint16(size), Backlogged: c.isBacklogged}, videoSequence})
	c.nextSequence++
	c.inFlightBytes += size
	// A pacer that is draining a queue runs below the capacity, so its spacing says nothing about it.
	c.lastSendTime, c.isBacklogged = now, c.getPacingRate() >= c.getCapacity()
}

func (c *congestionController) popPacket() unacknowledgedPacket {
	packet := c.unacknowledged.PopFront()
	c.inFlightBytes -= int(packet.Size)
	return packet
}

// handleFeedback calls requestRepair for the video packets before the first one that the peer ever
// received, because it cannot know about those.
func (c *congestionController) handleFeedback(now time.Duration, feedback transportFeedback, requestRepair func(uint16)) {
	offset := c.unacknowledged.Len() + int(int16(feedback.baseSequenceNumber-c.nextSequence))
	if offset >= c.unacknowledged.Len() {
		return
	}
	for ; offset > 0; offset-- {
		if packet := c.popPacket(); !c.hasFeedback && feedback.feedbackCount == 0 && packet.videoSequence >= 0 {
			requestRepair(uint16(packet.videoSequence))
		}
		c.path.RecordUntimed()
	}
	newestSendTime := noDeadline
	for ; c.unacknowledged.Len() > 0; offset++ {
		isReceived, ok := feedback.readStatus()
		if !ok {
			break
		}
		if offset >= 0 {
			packet := c.popPacket()
			if isReceived {
				c.path.RecordArrival(now, packet.Packet, feedback.arrivalTime)
				newestSendTime = packet.SendTime
			} else {
				c.path.RecordLoss(packet.Packet)
			}
		}
	}
	if newestSendTime != noDeadline {
		c.hasFeedback, c.lastFeedbackTime = true, now
		c.path.AddRTTSample(now, now-newestSendTime)
		c.path.SetProbeLimit(3 * c.streamRate)
		c.path.FinishReport(now)
	}
}

func (c *congestionController) handleLossReport(now time.Duration, lossShare float64) {
	if c.lastReportTime == noDeadline { // This report covers the previous path.
		c.lastReportTime, c.bytesSinceReport = now, 0
	}
	interval := now - c.lastReportTime
	if interval < congestion.MaxReportInterval {
		return
	}
	if sendRate := float64(c.bytesSinceReport) / interval.Seconds(); lossShare > highLossShare {
		c.reportRate = max(min(sendRate*(1-lossShare/2), c.getCapacity()), minReportRate)
	} else if lossShare < lowLossShare {
		if c.reportRate *= reportIncreaseGain; c.reportRate > streamRateHeadroom*c.streamRate {
			c.reportRate = 0
		}
	}
	c.lastReportTime, c.bytesSinceReport = now, 0
}
