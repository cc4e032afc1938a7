package host

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// packetOverhead is the RTP header, the header extension and the FU-A header of a host's packet.
const packetOverhead = 12 + 8 + 2

// countingSource adds the size of each frame to its host's record.
type countingSource struct {
	source.Source
	host *Host
}

func (s countingSource) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	frame, next := s.Source.ReadFrame(now)
	if frame != nil && s.host.isScored(now) {
		s.host.record.FrameBytes += int64(len(frame.Data))
	}
	return frame, next
}

// createSources adds one source per rendition. The first also has the audio, and is the stream that is counted.
func (h *Host) createSources(layers []source.SyntheticOptions, liveTime time.Time) error {
	encoder := h.options.Encoder
	for index, options := range layers {
		video, err := source.NewSynthetic(options)
		if err != nil {
			return err
		}
		h.publisher.Sources = append(h.publisher.Sources, video)
		if index == 0 && h.audioKbps > 0 {
			h.publisher.Sources[0], err = source.NewSyntheticAudio(video, h.audioKbps)
			if err != nil {
				return err
			}
		}
	}
	h.publisher.Sources[0] = countingSource{h.publisher.Sources[0], h}
	if encoder.FirstRTPSeq != nil {
		identical, _ := source.NewSynthetic(layers[0])
		packetCount := estimatePacketCount(identical, liveTime, h.options.StartTime, encoder.PacketBytes-packetOverhead)
		h.publisher.FirstSequenceNumber = new(*encoder.FirstRTPSeq - uint16(packetCount))
	}
	return nil
}

// drawLayers gives all renditions the same seed, so that their surges and large keyframes coincide.
func (h *Host) drawLayers(liveTime time.Time) (layers []source.SyntheticOptions) {
	encoder, random := h.options.Encoder, h.options.Random
	h.record.Kbps = encoder.Kbps.Draw(random)
	h.record.GOP = encoder.GOPS.DrawSeconds(random)
	surge, seed := encoder.Surge.Draw(random), random.Uint64()
	addLayer := func(kbps float64, keyframeKB scenario.Range, gop time.Duration) {
		h.totalKbps += kbps
		layers = append(layers, source.SyntheticOptions{
			Show: h.options.Show, Rendition: uint8(len(layers)), Kbps: kbps, FPS: encoder.FPS, GOP: gop,
			MinKeyframeBytes: int(keyframeKB[0] * 1000), MaxKeyframeBytes: int(keyframeKB[1] * 1000),
			AnswersKeyframeRequests: encoder.AnswersKeyframeRequests, StartTime: liveTime, Seed: seed,
			GetSurgeFactor: link.NewFactorFunction(liveTime, surge, seed), GetLabelTime: h.getLabelTime,
		})
	}
	addLayer(h.record.Kbps, encoder.KeyframeKB, h.record.GOP)
	for _, rendition := range encoder.Renditions {
		addLayer(rendition.Kbps.Draw(random), rendition.KeyframeKB, rendition.DrawGOP(h.record.GOP, encoder.FPS, random))
	}
	if !encoder.AudioKbps.IsZero() {
		h.audioKbps = encoder.AudioKbps.Draw(random)
		h.totalKbps += h.audioKbps
	}
	return layers
}

func (h *Host) getLabelTime(captureTime time.Time) time.Time {
	return h.options.GetLabelTime(h.clock.convertToTrueTime(captureTime))
}

// TopRenditionKbps returns the mean bitrate of the highest video rendition.
func (h *Host) TopRenditionKbps() float64 { return h.record.Kbps }

// TotalKbps returns the mean bitrate of one copy of the show: all renditions and the audio.
func (h *Host) TotalKbps() float64 { return h.totalKbps }

// estimatePacketCount leaves out keyframes that viewers will request.
func estimatePacketCount(frames source.Source, start, end time.Time, payloadSize int) (packetCount int) {
	frames.Restart(start)
	for frame, _ := frames.ReadFrame(end); frame != nil && start.Before(end); frame, _ = frames.ReadFrame(end) {
		packetCount += (len(frame.Data) + payloadSize - 1) / payloadSize
		if frame.Keyframe {
			packetCount++ // The parameter sets.
		}
	}
	return packetCount
}
