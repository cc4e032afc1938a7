package rtpmedia

import (
	"iter"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// uplinkPacingGain lets the estimate rise, and queues a tenth of a keyframe's transfer time.
	uplinkPacingGain = 1.1
	// minUplinkHeadroom is the least pacing rate, relative to that of all layers. The encoder does not adapt.
	minUplinkHeadroom = 1.75
	// A dip lowers the estimate for longer than it lasts. So video that lags by maxPacedLag, which no keyframe explains,
	// is no longer paced. See journal/phone-publisher.md.
	maxPacedLag = 250 * time.Millisecond
	// maxUntrackedDuration exceeds the interval of audio packets, and of video frames at 25 a second.
	maxUntrackedDuration = 50 * time.Millisecond
)

// PollHostLayers polls the Senders of one host, of which the first has the audio and the transport-cc feedback. Together
// they send at the uplink's capacity, the last layer first. Keyframes then wait here, where audio passes them, and not in
// the uplink's queue. See journal/presentation-deadline.md.
func PollHostLayers(now time.Time, writer transport.PacketWriter, layers []*Sender) (deadline time.Time) {
	return pollLayers(now, writer, layers[0], slices.Backward(layers), computeUplinkRate(layers))
}

// PollAdaptiveLayers is PollHostLayers for an encoder that follows a target bitrate. The layers share rate, in bytes per
// second, and the first layer goes first.
func PollAdaptiveLayers(now time.Time, writer transport.PacketWriter, layers []*Sender, rate float64) (deadline time.Time) {
	return pollLayers(now, writer, layers[0], slices.All(layers), rate)
}

func pollLayers(
	now time.Time, writer transport.PacketWriter, first *Sender, layers iter.Seq2[int, *Sender], rate float64,
) (deadline time.Time) {
	sentSize := 0
	for _, layer := range layers {
		layer.congestion.uplinkRate = rate
		if rate > 0 && sentSize > 0 {
			layer.congestion.pacer.Advance(now.Sub(layer.startTime), rate)
			layer.congestion.pacer.Consume(sentSize)
		}
		previousSize := layer.statistics.ByteCount
		deadline = transport.PickEarlier(deadline, layer.Poll(now, writer))
		size := int(layer.statistics.ByteCount - previousSize)
		if sentSize += size; layer != first {
			first.congestion.untrackedSize += size
		}
	}
	first.trackOtherLayers(now.Sub(first.startTime), writer)
	return deadline
}

// trackOtherLayers sends an empty RTX packet while the first layer has no media. Without it, no feedback would cover the
// bytes of the other layers, or show that the origin is alive.
func (s *Sender) trackOtherLayers(now time.Duration, writer transport.PacketWriter) {
	canSend := s.rtx.payloadType != 0 && s.rtx.extensions.sequenceOffset > 0 && writer.IsValidated()
	if canSend && s.congestion.untrackedSize > 0 && now-s.congestion.lastSendTime >= maxUntrackedDuration {
		s.writePacket(now, writer, &s.rtx, transport.RTPHeader{Timestamp: s.videoTimestamp}, nil)
	}
}

// GetPath returns what the feedback says about the path. For a host's first layer, it covers the bytes of all layers.
func (s *Sender) GetPath() *congestion.Estimator { return &s.congestion.path }

// GetBytesInFlight returns the bytes that no feedback has covered, like GetPath for all layers.
func (s *Sender) GetBytesInFlight() int {
	return s.congestion.inFlightBytes + s.congestion.untrackedSize
}

// HasStartedLatestFrame reports whether no video frame of a host's stream waits behind the one that is being sent.
func (s *Sender) HasStartedLatestFrame() bool {
	return s.cursor.last == s.stream.GetLatest(media.FirstVideoTrack)
}

// computeUplinkRate returns 0 without audio or feedback, for video that lags, and for an uplink that keeps up with hostPacingRate.
func computeUplinkRate(layers []*Sender) float64 {
	first := &layers[0].congestion
	var totalRate float64
	for _, layer := range layers {
		totalRate += layer.congestion.streamRate
		if last := layer.cursor.last; last != nil && getCaptureInterval(last, layer.stream.GetLatest(last.Track)) > maxPacedLag {
			return 0
		}
	}
	rate := max(uplinkPacingGain*first.path.Capacity(), minUplinkHeadroom*totalRate)
	if !layers[0].hasAudio || !first.hasFeedback || rate >= hostPacingRate {
		return 0
	}
	return rate
}
