package host

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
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

func (h *Host) createSource(liveTime time.Time) error {
	encoder, random := h.options.Encoder, h.options.Random
	h.record.Kbps, h.record.GOP = encoder.Kbps.Draw(random), encoder.GOPS.DrawSeconds(random)
	surge, seed := encoder.Surge.Draw(random), random.Uint64()
	newSynthetic := func() (*source.Synthetic, error) {
		return source.NewSynthetic(source.SyntheticOptions{
			Show: h.options.Show, Kbps: h.record.Kbps, FPS: encoder.FPS, GOP: h.record.GOP,
			MinKeyframeBytes: int(encoder.KeyframeKB[0] * 1000), MaxKeyframeBytes: int(encoder.KeyframeKB[1] * 1000),
			AnswersKeyframeRequests: encoder.AnswersKeyframeRequests, StartTime: liveTime, Seed: seed,
			GetSurgeFactor: link.NewFactorFunction(liveTime, surge, seed),
		})
	}
	synthetic, err := newSynthetic()
	if err != nil {
		return err
	}
	h.publisher.Sources = []source.Source{countingSource{synthetic, h}}
	if encoder.FirstRTPSeq != nil {
		identical, _ := newSynthetic()
		packetCount := estimatePacketCount(identical, liveTime, h.options.StartTime, encoder.PacketBytes-packetOverhead)
		h.publisher.FirstSequenceNumber = new(*encoder.FirstRTPSeq - uint16(packetCount))
	}
	return nil
}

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
