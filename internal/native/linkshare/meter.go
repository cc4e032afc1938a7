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
)

// bucket summarizes the frames that have arrived in one bucketDuration.
type bucket struct {
	number               int64
	audioSize, videoSize int
	// minDelay is the least time from capture to arrival, plus the offset between the two clocks.
	minDelay time.Duration
}

// Meter measures one session's frames. Its zero value has had none.
type Meter struct {
	// buckets has the incomplete one too.
	buckets              [bucketCount + 1]bucket
	startTime, videoTime time.Time
	generation           media.Generation
	// baseDelay is the least minDelay. It rises slowly, to follow a new path.
	baseDelay time.Duration
}

// baseDelayRise per bucket is 8 ms a second.
const baseDelayRise = 2 * time.Millisecond

// AddFrame takes a frame at its arrival.
func (m *Meter) AddFrame(now time.Time, frame *media.Frame) {
	if m.startTime.IsZero() {
		m.startTime = now
	}
	elapsed := now.Sub(m.startTime)
	number, delay := int64(elapsed/bucketDuration)+1, elapsed-frame.CaptureOffset()
	b := &m.buckets[number%int64(len(m.buckets))]
	if b.number != number {
		*b = bucket{number: number, minDelay: delay}
		m.baseDelay += baseDelayRise
	}
	if elapsed == 0 || frame.Generation != m.generation {
		m.generation, m.baseDelay = frame.Generation, delay
	}
	b.minDelay, m.baseDelay = min(b.minDelay, delay), min(m.baseDelay, delay)
	size := len(frame.Data) + packetOverhead*(1+len(frame.Data)/maxChunkSize)
	if frame.Track.IsVideo() {
		b.videoSize, m.videoTime = b.videoSize+size, now
	} else {
		b.audioSize += size
	}
}

// HasVideo reports whether a video frame has arrived recently.
func (m *Meter) HasVideo(now time.Time) bool { return now.Sub(m.videoTime) < videoTimeout }

// GetUsage returns the fields that the frames determine.
func (m *Meter) GetUsage(now time.Time) (usage Usage) {
	if m.startTime.IsZero() {
		return usage
	}
	usage.Age = now.Sub(m.startTime)
	usage.HasVideo = m.HasVideo(now)
	present := int64(usage.Age/bucketDuration) + 1
	var audioSize, videoSize int
	for _, b := range m.buckets {
		if b.number > 0 && b.number < present && b.number >= present-bucketCount {
			audioSize, videoSize = audioSize+b.audioSize, videoSize+b.videoSize
		}
		if b.number == present-1 && b.number > 0 {
			usage.QueueDelay = max(b.minDelay-m.baseDelay, 0)
		}
	}
	// A join's backlog covers more time than has passed.
	seconds := (bucketCount * bucketDuration).Seconds()
	usage.AudioBitrate, usage.VideoBitrate = int(float64(8*audioSize)/seconds), int(float64(8*videoSize)/seconds)
	return usage
}
