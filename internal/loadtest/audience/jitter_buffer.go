package audience

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// These values are those of libwebrtc's JitterEstimator and VCMTiming.
const (
	filterLength       = 400
	maxSizeDecay       = 0.9999
	noiseDeviations    = 2.33
	noiseOffset        = 30 * time.Millisecond
	systemJitter       = 10 * time.Millisecond
	minRepairedCount   = 3
	maxRepairAllowance = 200 * time.Millisecond
)

const (
	minAudioBuffer = 150 * time.Millisecond
	// Audio that is over syncTolerance from its target delay is stretched by audioStretch per packet, which is 4%.
	// Beyond maxAudioExcess it is dropped.
	syncTolerance  = 30 * time.Millisecond
	audioStretch   = source.AudioPacketDuration / 25
	maxAudioExcess = 500 * time.Millisecond
)

// runningMean covers about the last filterLength samples.
type runningMean struct{ value, count float64 }

func (m *runningMean) addSample(sample float64) {
	m.count = min(m.count+1, filterLength)
	m.value += (sample - m.value) / m.count
}

// videoJitterBuffer schedules the frames of one session as libwebrtc does, with running means for its Kalman filters.
type videoJitterBuffer struct {
	// mediaTime is the unwrapped timestamp of the latest frame.
	mediaTime time.Duration
	timestamp uint32
	// delay is the time from a frame's mean arrival to its rendering.
	delay               time.Duration
	repairedPacketCount uint64
	// renderOffset is the scheduled render time minus the capture time that the sender reports give.
	renderOffset time.Duration

	// The rest describes the frames that waited for no repair. A transit is the arrival time minus mediaTime.
	lastTransit, lastSize, maxSize float64
	transit, size                  runningMean
	// These give the regression of the change in transit on the change in size.
	covariance, sizeVariance, noiseVariance runningMean
}

// scheduleFrame returns the render time of a frame that has become decodable at now.
func (b *videoJitterBuffer) scheduleFrame(
	now time.Duration, frame *media.Frame, reception rtpmedia.ReceiverStatistics,
) time.Duration {
	isFirst := b.transit.count == 0
	if !isFirst {
		tickCount := int64(int32(frame.Timestamp - b.timestamp))
		b.mediaTime += time.Duration(frame.Track.ConvertToMicroseconds(tickCount)) * time.Microsecond
	}
	if isFirst || reception.RepairedPacketCount == b.repairedPacketCount {
		b.addArrival(float64(now-b.mediaTime), float64(len(frame.Data)))
	}
	b.timestamp, b.repairedPacketCount = frame.Timestamp, reception.RepairedPacketCount
	if isFirst {
		b.renderOffset = now - frame.CaptureOffset()
		return now
	}
	renderTime := b.mediaTime + time.Duration(b.transit.value) + max(b.delay, reception.MinPlayoutDelay)
	b.renderOffset = renderTime - frame.CaptureOffset()
	if lateness := now - renderTime; lateness > 0 {
		b.delay = min(b.delay+lateness, max(b.estimateJitter(reception), reception.MinPlayoutDelay))
	}
	return max(renderTime, now)
}

// findPictureTime returns when the video that was captured with an audio packet is due, or now without video.
func (b *videoJitterBuffer) findPictureTime(now time.Duration, packet *media.Frame) time.Duration {
	if b.transit.count == 0 {
		return now
	}
	return packet.CaptureOffset() + b.renderOffset
}

func (b *videoJitterBuffer) addArrival(transit, size float64) {
	if b.transit.count > 0 {
		transitChange, sizeChange := transit-b.lastTransit, size-b.lastSize
		b.covariance.addSample(transitChange * sizeChange)
		b.sizeVariance.addSample(sizeChange * sizeChange)
		noise := transitChange - b.estimateTransferTime(sizeChange)
		b.noiseVariance.addSample(noise * noise)
	}
	b.transit.addSample(transit)
	b.size.addSample(size)
	b.lastTransit, b.lastSize, b.maxSize = transit, size, max(b.maxSize*maxSizeDecay, size)
}

func (b *videoJitterBuffer) estimateTransferTime(size float64) float64 {
	return size * max(b.covariance.value, 0) / max(b.sizeVariance.value, 1)
}

func (b *videoJitterBuffer) estimateJitter(reception rtpmedia.ReceiverStatistics) time.Duration {
	noise := time.Duration(noiseDeviations*math.Sqrt(b.noiseVariance.value)) - noiseOffset
	jitter := time.Duration(b.estimateTransferTime(b.maxSize-b.size.value)) + max(noise, 0) + systemJitter
	if reception.RepairedPacketCount >= minRepairedCount {
		jitter += min(reception.RepairRTT*9/10, maxRepairAllowance)
	}
	return jitter
}

// audioJitterBuffer keeps the sound in sync with the picture, and at least minAudioBuffer behind its arrival.
type audioJitterBuffer struct {
	// delay is the time from the next packet's capture to the audio device.
	delay   time.Duration
	transit runningMean
}

// schedulePacket returns when a packet that has arrived at now is heard. duration is 0 if it is dropped.
func (b *audioJitterBuffer) schedulePacket(now, captureTime, pictureTime time.Duration) (start, duration time.Duration) {
	transit := now - captureTime
	b.transit.addSample(float64(transit))
	if transit > b.delay {
		b.delay = transit + minAudioBuffer
	}
	start, duration = captureTime+b.delay, source.AudioPacketDuration
	target := max(pictureTime-captureTime, max(time.Duration(b.transit.value), transit)+minAudioBuffer)
	switch excess := b.delay - target; {
	case excess > maxAudioExcess:
		duration = 0
	case excess > syncTolerance:
		duration -= audioStretch
	case excess < -syncTolerance:
		duration += audioStretch
	}
	b.delay += duration - source.AudioPacketDuration
	return start, duration
}
