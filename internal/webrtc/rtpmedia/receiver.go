package rtpmedia

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// rtxHeaderSize is the original sequence number of RFC 4588 section 4.
	rtxHeaderSize = 2
	// ssrcChangeSilence is how long a stream must be without media before another SSRC replaces it.
	ssrcChangeSilence = 250 * time.Millisecond
)

// Sink takes a Receiver's frames.
type Sink interface {
	// AppendFrame takes ownership of a frame, which has no Generation or Position. Each frame is
	// decodable after the earlier frames of its track.
	AppendFrame(*media.Frame)
	// TakeKeyframeRequest reports and clears a pending request for a keyframe.
	TakeKeyframeRequest(media.Track) bool
}

// RTTSink is a Sink that is told each new minimum of the round-trip time.
type RTTSink interface{ SetRTT(time.Duration) }

// ReceiverStatistics holds a Receiver's totals over all tracks.
type ReceiverStatistics struct {
	PacketCount, ByteCount, FrameCount uint64
	// RepairedPacketCount counts packets that arrived after a NACK, and LostPacketCount those that
	// never arrived.
	RepairedPacketCount, LostPacketCount uint64
	// MalformedPacketCount counts invalid RTP headers and H.264 payloads, and UnknownPacketCount
	// media packets that belong to no negotiated stream.
	MalformedPacketCount, UnknownPacketCount uint64
	// DroppedFrameCount counts video frames that were incomplete, too large or not decodable.
	DroppedFrameCount   uint64
	NACKCount, PLICount uint64
	// LongGOPCount counts GOPs that grew too long for new viewers to start in.
	LongGOPCount uint64
	// OversizedAudioCount counts Opus packets that are too large for WHEP viewers.
	OversizedAudioCount uint64
	// UnsupportedKeyframeCount counts keyframes that are not 8-bit 4:2:0. They are still emitted.
	UnsupportedKeyframeCount uint64
	// RepairRTT is the time from a NACK to its repair, and MinPlayoutDelay what the sender last requested.
	RepairRTT, MinPlayoutDelay time.Duration
}

// Receiver reassembles a peer's RTP packets into decodable frames, and sends the feedback that the
// peer needs for repair and rate control. It is a transport.Endpoint.
type Receiver struct {
	parameters             Parameters
	sink                   Sink
	startTime, currentTime time.Time
	// streams holds the audio stream, if there is one, and then videoStreams.
	streams, videoStreams []*inboundStream
	hostClock             hostClock
	unboundReports        map[uint32]senderReport // By SSRC, for a stream whose first packet has not come.
	rtt                   repairRTT
	minRTT                time.Duration // 0 before the first sample.
	statistics            ReceiverStatistics
	packet                rtp.Packet // Reused, so that parsing does not allocate.

	feedbackSSRC                     uint32
	arrivalRecorder                  *twcc.Recorder
	feedbackDeadline, reportDeadline time.Duration
	// isOrigin keeps the wait for a repair although a later keyframe has come, because all viewers would lose the frames.
	isOrigin bool
	// reportedFrameCount is the number of emitted and dropped frames at the last receiver report.
	reportedFrameCount uint64
}

// NewReceiver returns a Receiver that passes its frames to sink. It ignores simulcast layers beyond
// media.LastVideoTrack.
func NewReceiver(now time.Time, parameters Parameters, sink Sink) *Receiver {
	r := &Receiver{
		parameters: parameters, sink: sink, startTime: now, rtt: repairRTT{value: defaultRTT},
		feedbackSSRC: rand.Uint32(), feedbackDeadline: noDeadline,
	}
	r.arrivalRecorder = twcc.NewRecorder(r.feedbackSSRC)
	if parameters.Audio.Enabled {
		r.streams = append(r.streams, newInboundStream(r, &r.parameters.Audio, media.AudioTrack))
		r.streams[0].ssrc = parameters.Audio.SSRC
	}
	if !parameters.Video.Enabled {
		return r
	}
	ssrcs, rtxSSRCs := parameters.SimulcastSSRCs, parameters.SimulcastRTXSSRCs
	if len(ssrcs) == 0 && len(parameters.RIDs) <= 1 {
		ssrcs, rtxSSRCs = []uint32{parameters.Video.SSRC}, []uint32{parameters.Video.RTXSSRC}
	}
	for index := range min(max(len(ssrcs), len(parameters.RIDs)), int(media.LastVideoTrack-media.FirstVideoTrack+1)) {
		stream := newInboundStream(r, &r.parameters.Video, media.FirstVideoTrack+media.Track(index))
		if index < len(ssrcs) {
			stream.ssrc = ssrcs[index]
		}
		if index < len(rtxSSRCs) {
			stream.rtxSSRC = rtxSSRCs[index]
		}
		r.streams, r.videoStreams = append(r.streams, stream), append(r.videoStreams, stream)
	}
	return r
}

// NewHostReceiver is NewReceiver for an unknown encoder. It holds each layer's first frame until it knows whether a
// marker bit ends a frame or only a slice, because a host that ignores PLI would not replace a truncated keyframe.
func NewHostReceiver(now time.Time, parameters Parameters, sink Sink) *Receiver {
	r := NewReceiver(now, parameters, sink)
	r.isOrigin = true
	for _, stream := range r.videoStreams {
		stream.assembler.markerUse = markerUnknown
	}
	return r
}

// GetStatistics returns the totals so far.
func (r *Receiver) GetStatistics() ReceiverStatistics {
	statistics := r.statistics
	statistics.RepairRTT = r.rtt.value
	return statistics
}

// Err names the encoder setting that makes the peer's video unusable. The owner should then close the connection.
func (r *Receiver) Err() error {
	for _, stream := range r.videoStreams {
		if stream.assembler.hasBFrames {
			return ErrBFrames
		}
		if err := stream.gop.err(); err != nil {
			return err
		}
	}
	return nil
}

// SetInitialRTT implements transport.RTTObserver.
func (r *Receiver) SetInitialRTT(rtt time.Duration) { r.recordRTTBound(rtt) }

// recordRTTBound takes a duration that is at least one round trip.
func (r *Receiver) recordRTTBound(bound time.Duration) {
	if sink, ok := r.sink.(RTTSink); ok && (r.minRTT == 0 || bound < r.minRTT) {
		r.minRTT = bound
		sink.SetRTT(bound)
	}
}

func (r *Receiver) advanceTime(now time.Time) time.Duration {
	r.currentTime = now
	return now.Sub(r.startTime)
}

// HandleRTP implements transport.Endpoint.
func (r *Receiver) HandleRTP(wallTime time.Time, data []byte) {
	now, header := r.advanceTime(wallTime), &r.packet.Header
	if err := r.packet.Unmarshal(data); err != nil {
		r.statistics.MalformedPacketCount++
		return
	}
	r.statistics.PacketCount++
	r.statistics.ByteCount += uint64(len(data))
	r.recordArrival(now, header)
	var limits rtp.PlayoutDelayExtension
	if header.Marker && limits.Unmarshal(header.GetExtension(r.parameters.Extensions.PlayoutDelay)) == nil {
		r.statistics.MinPlayoutDelay = time.Duration(limits.MinDelay) * playoutDelayUnit
	}

	sequenceNumber, payload := header.SequenceNumber, r.packet.Payload
	video, audio := &r.parameters.Video, &r.parameters.Audio
	isRTX := video.isRTX(header) || audio.isRTX(header)
	var stream *inboundStream
	switch {
	case isRTX && len(payload) < rtxHeaderSize:
		r.findRTXStream(header) // Padding may be the only packet that names the repaired RID.
	case isRTX:
		stream, sequenceNumber, payload = r.findRTXStream(header), binary.BigEndian.Uint16(payload), payload[rtxHeaderSize:]
	case video.Enabled && header.PayloadType == video.PayloadType:
		stream = r.findMediaStream(now, r.videoStreams, header)
	case audio.Enabled && header.PayloadType == audio.PayloadType:
		stream = r.findMediaStream(now, r.streams[:1], header)
	case audio.Enabled && audio.REDPayloadType != 0 && header.PayloadType == audio.REDPayloadType:
		r.handleREDPacket(now)
		return
	}
	if stream != nil {
		stream.handlePacket(sequenceNumber, mediaPacket{header.Timestamp, header.Marker, payload, now}, isRTX)
	} else if len(payload) > 0 {
		r.statistics.UnknownPacketCount++
	}
}

func (r *Receiver) findMediaStream(now time.Duration, streams []*inboundStream, header *rtp.Header) *inboundStream {
	for _, stream := range streams {
		if stream.ssrc == header.SSRC && (stream.isStarted || header.SSRC != 0) {
			return stream
		}
	}
	stream := r.findStreamByRID(streams, header, r.parameters.Extensions.RID)
	// Padding binds no SSRC, because browsers probe the bandwidth on SSRC 0.
	if stream == nil || len(r.packet.Payload) == 0 || now-stream.lastMediaTime < ssrcChangeSilence {
		return nil
	}
	stream.bindSSRC(header.SSRC)
	return stream
}

func (p *TrackParameters) isRTX(header *rtp.Header) bool {
	return p.Enabled && p.RTXPayloadType != 0 && header.PayloadType == p.RTXPayloadType
}

func (r *Receiver) findRTXStream(header *rtp.Header) *inboundStream {
	if r.parameters.Audio.isRTX(header) {
		if audio := r.streams[0]; audio.isStarted {
			return audio
		}
		return nil
	}
	for _, stream := range r.videoStreams {
		if stream.rtxSSRC == header.SSRC && stream.ssrc != 0 {
			return stream
		}
	}
	stream := r.findStreamByRID(r.videoStreams, header, r.parameters.Extensions.RepairedRID)
	if stream == nil {
		return nil
	}
	if stream.rtxSSRC = header.SSRC; !stream.isStarted {
		return nil
	}
	return stream
}

func (r *Receiver) findStreamByRID(streams []*inboundStream, header *rtp.Header, extensionID uint8) *inboundStream {
	if len(streams) == 1 {
		return streams[0]
	}
	if index := slices.Index(r.parameters.RIDs, string(header.GetExtension(extensionID))); index >= 0 && index < len(streams) {
		return streams[index]
	}
	return nil
}

// HandleRTCP implements transport.Endpoint.
func (r *Receiver) HandleRTCP(wallTime time.Time, compound []byte) {
	now := r.advanceTime(wallTime)
	for packet := range splitRTCP(compound) {
		if packet.packetType == rtcp.TypeApplicationDefined {
			r.handleApplicationPacket(packet.body)
		}
		if packet.packetType != rtcp.TypeSenderReport || len(packet.body) < ssrcSize+senderInfoSize {
			continue
		}
		ssrc := binary.BigEndian.Uint32(packet.body)
		report := senderReport{binary.BigEndian.Uint64(packet.body[4:]), binary.BigEndian.Uint32(packet.body[12:]), now}
		isBound := false
		for _, stream := range r.streams {
			if stream.ssrc == ssrc {
				stream.reception.senderReport, isBound = report, true
				stream.applySenderReport()
			}
		}
		if !isBound {
			if r.unboundReports == nil || len(r.unboundReports) > len(r.streams) {
				r.unboundReports = map[uint32]senderReport{}
			}
			r.unboundReports[ssrc] = report
		}
	}
}
