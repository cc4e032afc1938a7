package receiver

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
)

const (
	// Of clockSampleCount packets, one usually meets little jitter.
	clockSampleCount = 8
	// A new path's estimate replaces the previous one from minClockSampleCount samples on.
	minClockSampleCount = 3
	// maxClockDrift exceeds 500 ppm over the samples of a minute.
	maxClockDrift = 50 * time.Millisecond
)

// relayClock estimates the clock of the capture times. A sample is a relay's time at a send minus the local time of the
// arrival. Delay only lowers a sample, so the highest one lacks half of the least round trip.
type relayClock struct {
	samples [clockSampleCount]time.Duration
	// sampleCount counts the samples of the present path.
	sampleCount int
	// bestSample and rtt belong to one path.
	bestSample, rtt time.Duration
	state           clockState
}

// clockState says which path a relayClock's estimate stems from.
type clockState uint8

const (
	clockUnknown clockState = iota
	clockOfPresentPath
	clockOfEarlierPath
)

func (c *relayClock) startPath() {
	c.sampleCount = 0
	if c.state == clockOfPresentPath {
		c.state = clockOfEarlierPath
	}
}

func (c *relayClock) addSample(sample, rtt time.Duration) {
	c.samples[c.sampleCount%clockSampleCount] = sample
	c.sampleCount++
	// The earlier estimate is wrong if a sample exceeds it, as after the device's sleep.
	if c.state == clockOfEarlierPath && c.sampleCount < minClockSampleCount && sample <= c.getOffset() {
		return
	}
	c.state, c.bestSample, c.rtt = clockOfPresentPath, slices.Max(c.samples[:min(c.sampleCount, clockSampleCount)]), rtt
}

func (c *relayClock) setRTT(rtt time.Duration) {
	if c.state == clockOfPresentPath {
		c.rtt = rtt
	}
}

// getOffset returns the relay's time since the Unix epoch at the Receiver's origin.
func (c *relayClock) getOffset() time.Duration { return c.bestSample + c.rtt/2 }

// AddClockSample takes the relay's time in an answer that has arrived at now, elapsed after its request. That bounds its
// delay, so an estimate that is further ahead dates from before a backward step of the relay's clock.
func (r *Receiver) AddClockSample(now, relayTime time.Time, elapsed time.Duration) {
	sample := time.Duration(relayTime.UnixNano()) - now.Sub(r.origin)
	if r.clock.bestSample > sample+elapsed+maxClockDrift {
		r.clock = relayClock{}
	}
	r.clock.addSample(sample, r.path.RTT)
}

// ConvertToRelayTime returns what the clock of the capture times read at localTime, or false before the first sample.
func (r *Receiver) ConvertToRelayTime(localTime time.Time) (relayTime time.Time, isKnown bool) {
	return time.Unix(0, int64(r.clock.getOffset()+localTime.Sub(r.origin))), r.clock.state != clockUnknown
}

func (r *Receiver) handleTiming(wallTime time.Time, packet *chunk.Packet) {
	timing, err := chunk.ParseTiming(packet.Timestamp, packet.Payload)
	if err != nil {
		r.statistics.InvalidPacketCount++
		return
	}
	r.clock.addSample(timing.SendTime-wallTime.Sub(r.origin), r.path.RTT)
	r.presentationDelay = timing.PresentationDelay
	r.silence.hasShortDelay = chunk.IsShortDelay(timing.PresentationDelay)
}
