package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
)

// RateController is the native sender's path estimator for a sender with another format of per-packet
// feedback. Times are offsets from any fixed origin, and rates are in bytes per second.
type RateController struct{ path pathEstimator }

// NewRateController returns a controller for a path of unknown capacity. rtt is 0 if unknown.
func NewRateController(rtt time.Duration) RateController {
	return RateController{newPathEstimator(chunk.PathStatus{RTT: rtt}, false)}
}

// SentPacket describes a packet whose feedback has arrived.
type SentPacket struct {
	SendTime time.Duration
	Size     uint16
	// Backlogged is true if only the pacer separated this packet from the one before it.
	Backlogged bool
}

// RecordFeedback takes packets in the order in which they were sent. arrivalTime is on the receiver's
// clock.
func (c *RateController) RecordFeedback(now time.Duration, packet SentPacket, isReceived bool, arrivalTime time.Duration) {
	sent := sentPacket{sendTime: packet.SendTime, size: packet.Size, backlogged: packet.Backlogged}
	if isReceived {
		c.path.recordArrival(now, &sent, arrivalTime)
	} else {
		c.path.recordLoss(&sent)
	}
}

// RecordMissingFeedback takes the place of RecordFeedback for a packet that no feedback covers.
func (c *RateController) RecordMissingFeedback() { c.path.endTrain() }

// FinishFeedback ends one feedback message. streamRate is the rate that the viewer could use.
func (c *RateController) FinishFeedback(streamRate float64) {
	c.path.probeLimit = min(3*streamRate, maxCapacity)
	c.path.updateGain()
}

// AddRTTSample records one round trip.
func (c *RateController) AddRTTSample(now, sample time.Duration) { c.path.addRTTSample(now, sample) }

// GetRTT returns the recent minimum.
func (c *RateController) GetRTT() time.Duration { return c.path.rtt }

// GetCapacity returns the estimated rate of the link.
func (c *RateController) GetCapacity() float64 { return c.path.capacity }

// GetPacingRate returns the rate at which to send now.
func (c *RateController) GetPacingRate() float64 { return c.path.getPacingRate() }

// GetBurstSize returns the size of the pacer's bucket in bytes.
func (c *RateController) GetBurstSize() int { return c.path.getBurstSize() }
