package rtpmedia

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// CNAME is the RTCP canonical name of every endpoint.
	CNAME = "liverelay"
	// maxTagSize is the SRTP tag of AES-GCM.
	maxTagSize    = 16
	maxPacketSize = udpio.SafeDatagramSize - maxTagSize
	// MinHostPacketSize and MaxHostPacketSize bound HostOptions.MaxPacketSize. The minimum keeps a
	// frame below 2^16 packets, and the maximum fits RTX in IPv4 at an MTU of 1,500 bytes.
	MinHostPacketSize = 200
	MaxHostPacketSize = 1472 - maxTagSize - rtxHeaderSize
	// hostPacingRate, in bytes per second, sends a 70 kB keyframe within one frame interval.
	hostPacingRate = 20_000_000 / 8
	// MaxHostBacklog is the media that a host still sends completely after a pause. Every viewer would miss a frame
	// that the host skips, while their buffers hide much of the delay.
	MaxHostBacklog = 2 * time.Second
	// maxAudioBacklog is the late audio that is still worth sending, besides what the host's muxer held back.
	maxAudioBacklog = 500 * time.Millisecond
	// maxFirstAudioAge keeps a new viewer from hearing the last frame of a host that went silent.
	maxFirstAudioAge = 100 * time.Millisecond
)

// SenderStatistics holds a Sender's totals, and its current view of the path.
type SenderStatistics struct {
	// PacketCount and ByteCount cover RTP packets with their SRTP tags, repairs included.
	PacketCount, ByteCount uint64
	VideoFrameCount        uint64
	// SkipCount counts jumps to a newer keyframe, and SwitchCount changes of the rendition.
	SkipCount, SwitchCount           uint64
	NACKCount, RepairCount, PLICount uint64
	// FeedbackCount counts transport-cc messages.
	FeedbackCount uint64
	// ReportedLossCount is the cumulative video loss in the peer's latest receiver report.
	ReportedLossCount uint64
	// OversizedAudioCount counts Opus packets that were dropped because they exceed a datagram.
	OversizedAudioCount uint64
	// LateAudioCount counts Opus packets that were skipped to keep the audio live.
	LateAudioCount uint64
	// NextSequenceNumber belongs to the video SSRC. It is 0 before the first packet.
	NextSequenceNumber uint16
	RTT                time.Duration
	// Bitrate is the estimated capacity in bits per second.
	Bitrate int
}

// outboundStream is one SSRC.
type outboundStream struct {
	ssrc                    uint32
	payloadType             uint8
	track                   media.Track
	timestampBase           uint32
	extensions              headerExtensions
	packetCount, octetCount uint32
}

func (o *outboundStream) convertToTimestamp(presentationTime time.Duration) uint32 {
	// The shift rounds a time before the Sender's creation in the same direction as a later one.
	const shift = time.Minute
	ticks := o.track.ConvertToTicks((presentationTime + shift).Microseconds()) - o.track.ConvertToTicks(shift.Microseconds())
	return o.timestampBase + uint32(ticks)
}

// Sender plays a stream to one WebRTC peer. The peer sees one audio and one video SSRC with continuous
// sequence numbers and timestamps, whatever generations and renditions the frames come from. It is a
// transport.Endpoint, and sends only to a validated address.
type Sender struct {
	stream *media.Stream
	// reportStartTime is startTime on the clock of the sender reports.
	startTime, reportStartTime time.Time

	hasAudio, hasVideo bool
	audio, video, rtx  outboundStream
	timeline           timeline
	congestion         congestionController
	repairs            repairQueue
	statistics         SenderStatistics
	reportDeadline     time.Duration
	lastVideoTime      time.Duration
	playoutDelay       playoutDelay

	lastAudio      *media.Frame
	lastAudioTime  time.Duration
	previousAudio  audioPayload
	redPayloadType uint8

	cursor    videoCursor
	packetize func(*media.Frame) [][]byte
	// payloads belongs to cursor.last, and is sent up to payloadIndex.
	payloads       [][]byte
	payloadIndex   int
	videoTimestamp uint32
	// repeatCount packets of the first keyframe, from repeatSequence down, still get an unrequested copy.
	repeatsFirstKeyframe bool
	repeatSequence       uint16
	repeatCount          int
	// firstCopyTime is when to repeat the packet firstSequence, or 0.
	firstCopyTime time.Duration
	firstSequence uint16

	nextPauseNoticeTime time.Duration
}

// NewSender returns a Sender for a viewer. It starts at the stream's cached keyframe.
func NewSender(now time.Time, parameters Parameters, stream *media.Stream) *Sender {
	s := newSender(now, parameters, stream, "")
	s.SetReportStartTime(now)
	s.redPayloadType = parameters.Audio.REDPayloadType
	s.packetize = func(frame *media.Frame) [][]byte {
		return h264.Packetize(frame.Data, maxPacketSize-srtp.RTPHeaderSize-maxViewerExtensionSize-rtxHeaderSize)
	}
	return s
}

// HostOptions describes one layer of a host.
type HostOptions struct {
	// MaxPacketSize is the largest video RTP packet before encryption.
	MaxPacketSize int
	// RID is empty without simulcast.
	RID string
}

// NewHostSender returns a Sender for a host. It must be the stream's only Sender. Its sender reports
// give the frames' capture times, and congestion does not slow it down.
func NewHostSender(now time.Time, parameters Parameters, stream *media.Stream, options HostOptions) *Sender {
	s := newSender(now, parameters, stream, options.RID)
	s.packetize = func(frame *media.Frame) [][]byte {
		return h264.Packetize(frame.Data, options.MaxPacketSize-srtp.RTPHeaderSize-len(s.video.extensions.block))
	}
	s.timeline = timeline{isFixed: true, offset: -time.Duration(now.UnixMicro()) * time.Microsecond}
	s.reportDeadline = 0
	s.congestion.minRate = hostPacingRate
	s.cursor.keptLag = MaxHostBacklog
	return s
}

func newSender(now time.Time, parameters Parameters, stream *media.Stream, rid string) *Sender {
	audio, video, videoIDs := &parameters.Audio, &parameters.Video, parameters.Extensions
	audioIDs, rtxIDs := ExtensionIDs{TransportCC: videoIDs.TransportCC}, videoIDs
	rtxIDs.RID = videoIDs.RepairedRID
	sender := &Sender{
		stream: stream, startTime: now, reportStartTime: now,
		hasAudio: audio.Enabled, hasVideo: video.Enabled, reportDeadline: noDeadline,
		congestion: congestionController{path: congestion.NewEstimator(congestion.Path{})},
		audio: outboundStream{
			ssrc: audio.SSRC, payloadType: audio.PayloadType, track: media.AudioTrack, timestampBase: rand.Uint32(), extensions: newHeaderExtensions(audioIDs, audio, ""),
		},
		video: outboundStream{
			ssrc: video.SSRC, payloadType: video.PayloadType, track: media.FirstVideoTrack, timestampBase: rand.Uint32(), extensions: newHeaderExtensions(videoIDs, video, rid),
		},
		rtx: outboundStream{ssrc: video.RTXSSRC, payloadType: video.RTXPayloadType, extensions: newHeaderExtensions(rtxIDs, video, rid)},
	}
	sender.cursor = videoCursor{stream: stream, path: &sender.congestion.path}
	return sender
}

// GetStatistics returns the totals so far.
func (s *Sender) GetStatistics() SenderStatistics {
	statistics := s.statistics
	statistics.RTT, statistics.Bitrate = s.congestion.path.RTT(), int(8*s.congestion.getCapacity())
	return statistics
}

// SetInitialRTT implements transport.RTTObserver.
func (s *Sender) SetInitialRTT(rtt time.Duration) {
	s.congestion.path, s.repeatsFirstKeyframe = congestion.NewEstimator(congestion.Path{RTT: rtt}), rtt >= minRepeatRTT
}

// HandlePathChange implements transport.PathObserver.
func (s *Sender) HandlePathChange(now time.Time) {
	s.restartAfterOutage(now.Sub(s.startTime))
	s.congestion.resetPath()
}

// HandleRTP implements transport.Endpoint. A Sender's peer sends no media.
func (*Sender) HandleRTP(time.Time, []byte) {}

// Poll implements transport.Endpoint. Audio goes first and is never delayed, then repairs, then video.
func (s *Sender) Poll(wallTime time.Time, writer transport.PacketWriter) time.Time {
	if !writer.IsValidated() {
		return time.Time{}
	}
	now, deadline := wallTime.Sub(s.startTime), noDeadline
	if s.congestion.pacer.Advance(now, s.congestion.getPacingRate()) {
		s.congestion.isBacklogged = false
	}
	if s.hasAudio {
		s.writeAudio(now, writer)
	}
	if s.hasVideo {
		deadline = s.writeVideo(now, writer)
		s.writeHeartbeat(now, writer)
	}
	if now >= s.reportDeadline {
		s.writeReports(now, writer)
	}
	return convertDeadline(s.startTime, min(deadline, s.reportDeadline))
}

// observeTrack updates the timeline from the track's newest frame, which it returns.
func (s *Sender) observeTrack(now time.Duration, track media.Track) *media.Frame {
	latest := s.stream.GetLatest(track)
	if latest != nil {
		s.timeline.observeFrame(latest, min(latest.ArrivalTime.Sub(s.startTime), now))
	}
	return latest
}

func (s *Sender) writeAudio(now time.Duration, writer transport.PacketWriter) {
	if s.stream.GetLatest(media.AudioTrack) == s.lastAudio {
		return
	}
	latest := s.observeTrack(now, media.AudioTrack)
	if latest == nil {
		return
	}
	var position media.Position
	maxBacklog := max(maxAudioBacklog+s.timeline.interleaveDelay, s.cursor.keptLag)
	if next := s.findNextAudio(); next != nil && getCaptureInterval(next, latest) < maxBacklog {
		position = next.Position
	} else {
		position = s.skipLateAudio(now, latest)
	}
	for s.lastAudio = latest; position <= latest.Position; position++ {
		frame := s.stream.GetFrame(media.AudioTrack, position)
		if frame == nil {
			continue
		}
		s.timeline.absorbAudioSlew(s.stream.GetFrame(media.AudioTrack, position-1), frame)
		audioTime := s.timeline.convertToAudioTime(s.timeline.getPresentationTime(frame))
		switch step := audioTime - s.lastAudioTime; {
		case s.audio.packetCount > 0 && step <= 0: // The timeline moved.
			s.statistics.LateAudioCount++
		case s.audio.packetCount > 0 && step <= s.timeline.excessAudio:
			s.timeline.dropAudio(step)
			s.statistics.LateAudioCount++
		case srtp.RTPHeaderSize+len(s.audio.extensions.block)+len(frame.Data) > maxPacketSize:
			s.statistics.OversizedAudioCount++
		default:
			s.lastAudioTime = audioTime
			s.writeAudioPacket(now, writer, audioPayload{s.audio.convertToTimestamp(audioTime), frame.Data})
		}
	}
}

// skipLateAudio returns the position at which audio starts or resumes, and counts the unsent frames before it.
func (s *Sender) skipLateAudio(now time.Duration, latest *media.Frame) media.Position {
	position := latest.Position
	if now-latest.ArrivalTime.Sub(s.startTime) > maxFirstAudioAge {
		position++
	}
	if last := s.lastAudio; last != nil && last.Generation == latest.Generation && position > last.Position {
		s.statistics.LateAudioCount += uint64(position - last.Position - 1)
	}
	return position
}

// findNextAudio returns the successor of the last audio frame, or nil. A publisher starts with its first frame.
func (s *Sender) findNextAudio() *media.Frame {
	if s.lastAudio == nil && s.timeline.isFixed {
		return s.stream.GetFrame(media.AudioTrack, media.Position(s.stream.GetGeneration()))
	}
	if s.lastAudio == nil || s.lastAudio.Generation != s.stream.GetGeneration() {
		return nil
	}
	return s.stream.GetFrame(media.AudioTrack, s.lastAudio.Position+1)
}

// writePacket completes header, sends the packet and returns its sequence number.
func (s *Sender) writePacket(now time.Duration, writer transport.PacketWriter, stream *outboundStream, header transport.RTPHeader, payload []byte) uint16 {
	header.SSRC, header.PayloadType = stream.ssrc, cmp.Or(header.PayloadType, stream.payloadType)
	header.Extension = stream.extensions.fillBlock(s.congestion.nextSequence, s.playoutDelay.current)
	sequenceNumber, videoSequence := uint16(writer.WriteRTP(header, payload)), int32(-1)
	if stream == &s.video {
		videoSequence = int32(sequenceNumber)
	}
	size := srtp.RTPHeaderSize + len(header.Extension) + len(payload) + maxTagSize
	s.congestion.recordPacket(now, size, stream.extensions.sequenceOffset > 0, videoSequence)
	if stream.packetCount == 0 && stream != &s.rtx {
		s.reportDeadline = now
	}
	if stream != &s.audio {
		s.lastVideoTime = now
	}
	stream.packetCount++
	stream.octetCount += uint32(len(payload))
	s.statistics.PacketCount++
	s.statistics.ByteCount += uint64(size)
	return sequenceNumber
}
