package linkshare

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// A bitrate covers bucketCount buckets, which is a usual GOP.
	bucketDuration = 250 * time.Millisecond
	bucketCount    = 8
	// packetOverhead is what a frame's chunk, RTP, UDP and IP headers add to each maxChunkSize bytes.
	packetOverhead = 75
	maxChunkSize   = 1150
	// baseDelayRise per bucketDuration is 8 ms a second.
	baseDelayRise = 2 * time.Millisecond
)

// rateMeter measures one kind of frame by capture time, so that neither a backlog nor a queue changes the result.
type rateMeter struct {
	// sizes is indexed by bucket number, and has the incomplete bucket too.
	sizes                 [bucketCount + 1]int
	firstTime, newestTime time.Duration
	arrivalTime           time.Time
}

func (r *rateMeter) addFrame(now time.Time, frame *media.Frame) {
	captureTime := max(frame.CaptureOffset(), 0)
	if !r.isFlowing(now) || (captureTime-r.newestTime).Abs() > videoTimeout {
		*r = rateMeter{firstTime: captureTime, newestTime: captureTime}
	}
	for number := r.newestTime/bucketDuration + 1; number <= captureTime/bucketDuration; number++ {
		r.sizes[number%(bucketCount+1)] = 0
	}
	r.newestTime, r.arrivalTime = max(r.newestTime, captureTime), now
	r.sizes[r.newestTime/bucketDuration%(bucketCount+1)] += len(frame.Data) + packetOverhead*(1+len(frame.Data)/maxChunkSize)
}

func (r *rateMeter) isFlowing(now time.Time) bool { return now.Sub(r.arrivalTime) < videoTimeout }

func (r *rateMeter) getBitrate(now time.Time) int {
	if !r.isFlowing(now) {
		return 0
	}
	size := 0
	for _, bucketSize := range r.sizes {
		size += bucketSize
	}
	duration := min(r.newestTime-r.firstTime, bucketCount*bucketDuration+r.newestTime%bucketDuration)
	return int(float64(8*size) / max(duration, 2*bucketDuration).Seconds())
}

// Meter measures one session's frames. Its zero value has had none.
type Meter struct {
	audio, video rateMeter
	startTime    time.Time
	generation   media.Generation
	// A delay is the time from capture to arrival, plus the offset between the two clocks. minDelays holds the least of the
	// bucketDuration that ends at windowEndTime, and of the one before. baseDelay is the least of all, and rises slowly.
	minDelays     [2]time.Duration
	baseDelay     time.Duration
	windowEndTime time.Time
}

// AddFrame takes a frame at its arrival.
func (m *Meter) AddFrame(now time.Time, frame *media.Frame) {
	if m.startTime.IsZero() {
		m.startTime = now
	}
	delay := now.Sub(m.startTime) - frame.CaptureOffset()
	if m.windowEndTime.IsZero() || frame.Generation != m.generation {
		m.generation, m.baseDelay, m.minDelays = frame.Generation, delay, [2]time.Duration{delay, delay}
	}
	if !now.Before(m.windowEndTime) {
		m.minDelays, m.windowEndTime, m.baseDelay = [2]time.Duration{delay, m.minDelays[0]}, now.Add(bucketDuration), m.baseDelay+baseDelayRise
	}
	m.minDelays[0], m.baseDelay = min(m.minDelays[0], delay), min(m.baseDelay, delay)
	if frame.Track.IsVideo() {
		m.video.addFrame(now, frame)
	} else {
		m.audio.addFrame(now, frame)
	}
}

// HasVideo reports whether a video frame has arrived recently.
func (m *Meter) HasVideo(now time.Time) bool { return m.video.isFlowing(now) }

// GetUsage returns the fields that the frames determine.
func (m *Meter) GetUsage(now time.Time) Usage {
	if m.startTime.IsZero() {
		return Usage{}
	}
	return Usage{
		Age: now.Sub(m.startTime), AudioBitrate: m.audio.getBitrate(now), VideoBitrate: m.video.getBitrate(now), HasVideo: m.HasVideo(now),
		QueueDelay: max(min(m.minDelays[0], m.minDelays[1])-m.baseDelay, now.Sub(m.windowEndTime), 0),
	}
}
