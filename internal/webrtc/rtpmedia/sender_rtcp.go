package rtpmedia

import (
	"time"

	"github.com/pion/rtcp"

	"github.com/liverelay/liverelay/internal/transport"
)

// HandleRTCP implements transport.Endpoint.
func (s *Sender) HandleRTCP(wallTime time.Time, compound []byte) {
	now := wallTime.Sub(s.startTime)
	requestRepair := func(sequenceNumber uint16) { s.repairs.addRequest(now, s.congestion.path.RTT(), sequenceNumber) }
	for packet := range splitRTCP(compound) {
		mediaSSRC, information := packet.splitFeedback()
		isTransportFeedback := packet.packetType == rtcp.TypeTransportSpecificFeedback
		switch {
		case packet.packetType == rtcp.TypeReceiverReport || packet.packetType == rtcp.TypeSenderReport:
			if block, ok := packet.findReportBlock(s.video.ssrc); ok {
				s.handleReportBlock(now, block)
			}
		case isTransportFeedback && packet.count == rtcp.FormatTCC:
			if feedback, ok := parseTransportFeedback(information); ok {
				s.statistics.FeedbackCount++
				s.restartAfterOutage(now)
				s.congestion.handleFeedback(now, feedback, requestRepair)
			}
		case isTransportFeedback && packet.count == rtcp.FormatTLN && mediaSSRC == s.video.ssrc:
			s.playoutDelay.repairExpiry = now + repairMemory
			for sequenceNumber := range parseNACKs(information) {
				s.statistics.NACKCount++
				requestRepair(sequenceNumber)
			}
		case packet.packetType == rtcp.TypePayloadSpecificFeedback && (packet.count == rtcp.FormatPLI || packet.count == rtcp.FormatFIR):
			s.handleKeyframeRequest(now)
		}
	}
}

// handleKeyframeRequest ignores a viewer whose video is paused for congestion: more keyframes would
// cost every viewer bandwidth, and would not help that one.
func (s *Sender) handleKeyframeRequest(now time.Duration) {
	s.statistics.PLICount++
	s.repeatFirstPackets(now)
	if s.cursor.last != nil && !s.cursor.isWaitingForKeyframe {
		s.stream.RequestKeyframe(s.cursor.last.Track)
	}
}

func (s *Sender) handleReportBlock(now time.Duration, block rtcp.ReceptionReport) {
	if block.TotalLost <= maxTotalLost {
		s.statistics.ReportedLossCount = uint64(block.TotalLost)
	}
	s.congestion.handleLossReport(now, float64(block.FractionLost)/256)
	if rtt := int32(compactNTP(convertToNTP(s.reportStartTime.Add(now))) - block.LastSenderReport - block.Delay); block.LastSenderReport != 0 && rtt >= 0 {
		s.congestion.path.AddRTTSample(now, time.Duration(rtt)*time.Second/compactNTPRate)
	}
}

// SetReportStartTime sets what the clock of the sender reports and capture times read at NewSender. Call it before
// Poll. A video timestamp is then the frame's capture time in ticks since the Unix epoch.
func (s *Sender) SetReportStartTime(startTime time.Time) {
	s.reportStartTime = startTime
	s.timeline.trueOffset = -time.Duration(startTime.UnixMicro()) * time.Microsecond
	s.video.timestampBase = uint32(s.video.track.ConvertToTicks(startTime.UnixMicro()))
}

func (s *Sender) writeReports(now time.Duration, writer transport.PacketWriter) {
	s.reportDeadline = now + reportInterval
	for _, stream := range [...]*outboundStream{&s.audio, &s.video} {
		streamTime, isEnabled := now, s.hasVideo
		if stream == &s.audio {
			streamTime, isEnabled = s.timeline.convertToAudioTime(now), s.hasAudio
		}
		// A host also reports a track that has not started, so that the origin can date its first frame.
		if stream.packetCount > 0 || isEnabled && s.timeline.isFixed {
			writeCompound(writer, &rtcp.SenderReport{
				SSRC: stream.ssrc, NTPTime: convertToNTP(s.reportStartTime.Add(now)), RTPTime: stream.convertToTimestamp(streamTime),
				PacketCount: stream.packetCount, OctetCount: stream.octetCount,
			}, rtcp.NewCNAMESourceDescription(stream.ssrc, CNAME))
		}
	}
}
