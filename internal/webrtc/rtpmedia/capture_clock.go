package rtpmedia

import "github.com/liverelay/liverelay/internal/media"

// Times in this file are in microseconds.
const (
	// A timestamp step is a discontinuity if it is below -maxBackwardStep, or exceeds by maxForwardStep the time
	// between the arrivals plus the previous frame's lateness. An encoder may hold that frame throughout a pause.
	// Streams with B-frames are rejected, so only the jitter of an encoder's timestamps explains a backward step.
	maxBackwardStep = 20_000
	maxForwardStep  = 3_000_000
	// minCorrection is above the noise of sender reports, and below a noticeable lip sync error.
	minCorrection = 10_000
	// maxCorrection separates a delay between tracks from a step of the host's clock.
	maxCorrection = 5_000_000
)

// hostClock maps the host's NTP clock, which may be wrong by any amount, to capture times.
type hostClock struct {
	offset  int64
	isKnown bool
}

// captureClock maps one stream's RTP timestamps to capture times that only increase. It starts at the
// result of computeStartTime. Sender reports then move video onto the audio's clock; audio is never
// corrected, because that would be audible.
type captureClock struct {
	track     media.Track
	isStarted bool
	// The last frame has lastTimestamp, and maps to anchorTime plus tickCount.
	anchorTime, tickCount            int64
	lastTimestamp                    uint32
	lastArrivalTime, lastCaptureTime int64
	pendingCorrection                int64
}

func (c *captureClock) mapTimestamp(timestamp uint32) int64 {
	return c.anchorTime + c.track.ConvertToMicroseconds(c.tickCount+int64(int32(timestamp-c.lastTimestamp)))
}

// computeStartTime returns the time of a stream's first frame on the other streams' clock, or arrivalTime if report
// does not give it. An encoder that starts slowly delivers that frame later than all others.
func (c *captureClock) computeStartTime(host hostClock, report senderReport, timestamp uint32, arrivalTime int64) int64 {
	startTime := host.offset + convertNTPToMicroseconds(report.ntpTime) +
		c.track.ConvertToMicroseconds(int64(int32(timestamp-report.timestamp)))
	if !host.isKnown || report.ntpTime == 0 || max(startTime-arrivalTime, arrivalTime-startTime) > maxCorrection {
		return arrivalTime
	}
	return startTime
}

// addFrame returns the capture time of the stream's next frame.
func (c *captureClock) addFrame(timestamp uint32, arrivalTime int64) int64 {
	tickCount := int64(int32(timestamp - c.lastTimestamp))
	step, arrivalStep := c.track.ConvertToMicroseconds(tickCount), max(arrivalTime-c.lastArrivalTime, 0)
	lateness := max(c.lastArrivalTime-c.lastCaptureTime, 0)
	switch {
	case !c.isStarted:
		c.isStarted, c.anchorTime, c.tickCount, c.pendingCorrection = true, max(arrivalTime, c.lastCaptureTime), 0, 0
	case step < -maxBackwardStep || step > arrivalStep+lateness+maxForwardStep:
		c.anchorTime, c.tickCount, c.pendingCorrection = c.lastCaptureTime+arrivalStep, 0, 0
	default:
		limit := max(step/2, 0)
		correction := min(max(c.pendingCorrection, -limit), limit)
		c.pendingCorrection -= correction
		c.anchorTime += correction
		c.tickCount += tickCount
	}
	c.lastTimestamp, c.lastArrivalTime = timestamp, arrivalTime
	c.lastCaptureTime = max(c.mapTimestamp(timestamp), c.lastCaptureTime+1)
	return c.lastCaptureTime
}

func (c *captureClock) addSenderReport(host *hostClock, ntpTime uint64, timestamp uint32) {
	offset := c.mapTimestamp(timestamp) - convertNTPToMicroseconds(ntpTime)
	correction := host.offset - offset
	c.pendingCorrection = 0
	if magnitude := max(correction, -correction); !host.isKnown || c.track == media.AudioTrack || magnitude > maxCorrection {
		*host = hostClock{offset: offset, isKnown: true}
	} else if magnitude >= minCorrection {
		c.pendingCorrection = correction
	}
}
