package rtpmedia

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// uplinkPacingGain lets the estimate rise, and queues a tenth of a keyframe's transfer time.
	uplinkPacingGain = 1.1
	// minUplinkHeadroom is the least pacing rate, relative to that of all layers. The encoder does not adapt.
	minUplinkHeadroom = 1.75
)

// PollHostLayers polls the Senders of one host, of which the first has the audio and the transport-cc feedback. Together
// they send at the uplink's capacity, the last layer first. Keyframes then wait here, where audio passes them, and not in
// the uplink's queue. See journal/presentation-deadline.md.
func PollHostLayers(now time.Time, writer transport.PacketWriter, layers []*Sender) (deadline time.Time) {
	rate, sentSize := computeUplinkRate(layers), 0
	for _, layer := range slices.Backward(layers) {
		layer.congestion.uplinkRate = rate
		if rate > 0 && sentSize > 0 {
			layer.congestion.pacer.Advance(now.Sub(layer.startTime), rate)
			layer.congestion.pacer.Consume(sentSize)
		}
		if layer == layers[0] {
			layer.congestion.untrackedSize += sentSize
		}
		previousSize := layer.statistics.ByteCount
		deadline = transport.PickEarlier(deadline, layer.Poll(now, writer))
		sentSize += int(layer.statistics.ByteCount - previousSize)
	}
	return deadline
}

// computeUplinkRate returns 0 without audio or feedback, and for an uplink that keeps up with hostPacingRate.
func computeUplinkRate(layers []*Sender) float64 {
	first := &layers[0].congestion
	var totalRate float64
	for _, layer := range layers {
		totalRate += layer.congestion.streamRate
	}
	rate := max(uplinkPacingGain*first.path.Capacity(), minUplinkHeadroom*totalRate)
	if !layers[0].hasAudio || !first.hasFeedback || rate >= hostPacingRate {
		return 0
	}
	return rate
}
