package rtpmedia

import (
	"bytes"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// If a video stream's first packet does not start a keyframe, earlier packets were lost or reordered.
// The stream then accepts startWindow earlier packets. It requests startNACKCount of them within a
// keyframe, or if it cannot request another keyframe. An origin does the same for audio whose first packet
// lacks the marker. audioStartNACKCount covers the 20 ms packets of over a second.
const (
	startWindow         = 256
	startNACKCount      = 16
	audioStartNACKCount = 64
)

// maxStallBeforeSkip is the time without a frame after which a new keyframe is worth more than repairs.
const maxStallBeforeSkip = time.Second

// maxAudioRepairTimeout is how long a missing audio packet delays those behind it: less than half of a viewer's buffer.
const maxAudioRepairTimeout = 300 * time.Millisecond

// maxOpusPacketSize fits a WHEP viewer's datagram behind the RTP header and the transport-cc extension.
const maxOpusPacketSize = maxPacketSize - srtp.RTPHeaderSize - 8

// inboundStream turns the packets of one SSRC into the frames of one track.
type inboundStream struct {
	receiver   *Receiver
	parameters *TrackParameters
	track      media.Track
	// ssrc is meaningful once isStarted. Before that it holds the signaled value, if any.
	ssrc, rtxSSRC uint32
	isStarted     bool
	// lastMediaTime is the arrival of the last packet with a payload.
	lastMediaTime, lastFrameTime time.Duration

	buffer    reorderBuffer
	assembler frameAssembler
	clock     captureClock
	reception receptionCounter
	// keyframeSequence is the highest sequence number for which isStartPacket has held.
	keyframeSequence     int64
	isKeyframeRequested  bool
	lastPLITime          time.Duration
	gop                  gopMonitor
	lastDroppedTimestamp uint32
}

func newInboundStream(receiver *Receiver, parameters *TrackParameters, track media.Track) *inboundStream {
	s := &inboundStream{receiver: receiver, parameters: parameters, track: track, lastMediaTime: distantPast, lastPLITime: distantPast}
	s.assembler = frameAssembler{emitFrame: s.emitVideoFrame, dropFrame: s.dropVideoFrame, statistics: &receiver.statistics}
	s.clock.track = track
	for _, unit := range receiver.parameters.ParameterSets {
		s.assembler.inspector.AddParameterSet(unit)
	}
	return s
}

// bindSSRC starts a new sequence number and timestamp space.
func (s *inboundStream) bindSSRC(ssrc uint32) {
	s.ssrc, s.isStarted, s.clock.isStarted, s.reception = ssrc, false, false, receptionCounter{}
	s.reception.senderReport = s.receiver.unboundReports[ssrc]
	s.assembler.discardFrame()
}

func (s *inboundStream) startSequence(sequence int64, packet mediaPacket) {
	s.isStarted, s.buffer, s.keyframeSequence = true, reorderBuffer{firstSequence: sequence}, sequence-startWindow
	if !s.track.IsVideo() {
		if s.receiver.isOrigin && !packet.marker {
			s.openStartWindow(packet.arrivalTime, sequence-audioStartNACKCount)
		}
		return
	}
	nalType, startsPicture := h264.InspectPayload(packet.payload)
	if startsPicture && (nalType == h264.NALSPS || nalType == h264.NALDelimiter || len(s.receiver.parameters.ParameterSets) > 0) {
		return
	}
	if nalType == h264.NALIDR || nalType == h264.NALPPS || !s.parameters.PLI {
		sequence -= startNACKCount
	}
	s.openStartWindow(packet.arrivalTime, sequence)
}

// openStartWindow waits for the packets before the first one, and requests those from firstRequestedSequence on.
func (s *inboundStream) openStartWindow(now time.Duration, firstRequestedSequence int64) {
	s.buffer.firstSequence -= startWindow
	s.buffer.addMissingSlots(now, firstRequestedSequence, noDeadline)
}

// isStartPacket reports whether the track can start at packet, without the earlier ones.
func (s *inboundStream) isStartPacket(packet mediaPacket) bool {
	if !s.track.IsVideo() {
		return packet.marker && !s.clock.isStarted
	}
	nalType, startsPicture := h264.InspectPayload(packet.payload)
	return startsPicture && nalType == h264.NALSPS
}

func (s *inboundStream) handlePacket(sequenceNumber uint16, packet mediaPacket, isRTX bool) {
	if !s.isStarted {
		s.startSequence(int64(sequenceNumber), packet)
	}
	now, sequence := packet.arrivalTime, s.buffer.extendSequence(sequenceNumber)
	if !isRTX {
		s.reception.addPacket(sequence, uint32(s.track.ConvertToTicks(now.Microseconds()))-packet.timestamp)
	}
	if len(packet.payload) > 0 {
		s.lastMediaTime = now
	}
	s.advanceWindow(sequence)
	switch {
	case sequence < s.buffer.firstSequence:
	case sequence == s.buffer.firstSequence && s.buffer.slots.Len() == 0:
		s.buffer.firstSequence++
		s.consumePacket(packet)
	default:
		if slot := s.buffer.storePacket(sequence, packet); slot != nil && slot.nackCount > 0 && (isRTX || s.parameters.RTXPayloadType == 0) {
			s.receiver.statistics.RepairedPacketCount++
			s.receiver.rtt.addSample(now-slot.firstNACKTime, slot.nackCount)
			if isRTX { // Otherwise the packet may be a reordered original.
				s.receiver.recordRTTBound(now - slot.firstNACKTime)
			}
		}
		if s.isStartPacket(packet) {
			s.keyframeSequence = max(s.keyframeSequence, sequence)
		}
		s.drainBuffer(now)
	}
}

// advanceWindow stops waiting for the oldest packets until sequence fits in the buffer.
func (s *inboundStream) advanceWindow(sequence int64) {
	for sequence-s.buffer.firstSequence >= maxReorderPackets && s.buffer.slots.Len() > 0 {
		s.consumeSlot()
	}
	if gap := sequence - s.buffer.firstSequence; gap >= maxReorderPackets {
		s.recordLoss(uint64(gap))
		s.buffer.firstSequence = sequence
	}
}

// drainBuffer consumes slots up to a missing packet that is worth waiting for, and returns the end of
// that wait.
func (s *inboundStream) drainBuffer(now time.Duration) time.Duration {
	for s.buffer.slots.Len() > 0 {
		if slot := s.buffer.slots.At(0); !slot.isReceived {
			if deadline := slot.packet.arrivalTime + s.getGapTimeout(now); now < deadline {
				return deadline
			}
		}
		s.consumeSlot()
	}
	return s.assembler.flushFrame(now)
}

func (s *inboundStream) getGapTimeout(now time.Duration) time.Duration {
	hasLaterKeyframe := s.keyframeSequence > s.buffer.firstSequence
	switch {
	case hasLaterKeyframe && (s.assembler.needsKeyframe() || now-s.lastFrameTime > maxStallBeforeSkip):
		return 0
	case !s.parameters.NACK:
		return reorderTimeout
	case !s.track.IsVideo():
		return min(3*(s.receiver.rtt.value+nackMargin), maxAudioRepairTimeout)
	case hasLaterKeyframe && !s.receiver.isOrigin:
		return min(3*(s.receiver.rtt.value+nackMargin), repairTimeout)
	default:
		return repairTimeout
	}
}

func (s *inboundStream) consumeSlot() {
	if slot := s.buffer.popSlot(); slot.isReceived {
		s.consumePacket(slot.packet)
	} else {
		s.recordLoss(1)
	}
}

func (s *inboundStream) recordLoss(packetCount uint64) {
	if s.clock.isStarted { // Slots of the start window may never have been sent.
		s.receiver.statistics.LostPacketCount += packetCount
	}
	s.assembler.discardFrame()
}

func (s *inboundStream) consumePacket(packet mediaPacket) {
	switch {
	case len(packet.payload) == 0:
	case s.track.IsVideo():
		s.assembler.addPacket(packet)
	default:
		if len(packet.payload) > maxOpusPacketSize {
			s.receiver.statistics.OversizedAudioCount++
		}
		packet.payload = bytes.Clone(packet.payload)
		s.emitFrame(packet, true)
	}
}

func (s *inboundStream) emitVideoFrame(packet mediaPacket, unit h264.AccessUnit) {
	if unit.IsIDR {
		s.receiver.sink.TakeKeyframeRequest(s.track) // This keyframe answers all earlier requests.
		s.isKeyframeRequested = false
		s.gop = gopMonitor{}
		s.emitFrame(packet, true)
		return
	}
	previousCaptureTime := s.clock.lastCaptureTime
	s.emitFrame(packet, false)
	interval := time.Duration(s.clock.lastCaptureTime-previousCaptureTime) * time.Microsecond
	wasJoinable := s.gop.isJoinable()
	s.gop.addFrame(interval, len(packet.payload), unit.HasRecoveryPoint)
	if wasJoinable && !s.gop.isJoinable() {
		s.receiver.statistics.LongGOPCount++
	}
}

// dropVideoFrame lets the GOP's limits apply to a host that has never sent an IDR, or sends recovery points instead.
func (s *inboundStream) dropVideoFrame(packet mediaPacket, unit h264.AccessUnit) {
	tickCount := max(int64(int32(packet.timestamp-s.lastDroppedTimestamp)), 0)
	s.lastDroppedTimestamp = packet.timestamp
	if !s.clock.isStarted || unit.HasRecoveryPoint || s.gop.hasRecoveryPoint {
		interval := time.Duration(s.track.ConvertToMicroseconds(tickCount)) * time.Microsecond
		s.gop.addFrame(interval, len(unit.Data), unit.HasRecoveryPoint)
	}
}

func (s *inboundStream) emitFrame(packet mediaPacket, isKeyframe bool) {
	r, isFirstFrame := s.receiver, !s.clock.isStarted
	arrivalTime := r.startTime.Add(packet.arrivalTime).UnixMicro()
	if isFirstFrame {
		arrivalTime = s.clock.computeStartTime(r.hostClock, s.reception.senderReport, packet.timestamp, arrivalTime)
	}
	captureTime := s.clock.addFrame(packet.timestamp, arrivalTime)
	if isFirstFrame {
		s.applySenderReport()
	}
	s.lastFrameTime = packet.arrivalTime
	r.statistics.FrameCount++
	r.sink.AppendFrame(&media.Frame{
		Track: s.track, Keyframe: isKeyframe, Timestamp: packet.timestamp, CaptureTime: captureTime, Data: packet.payload, ArrivalTime: r.currentTime,
	})
}

func (s *inboundStream) applySenderReport() {
	if report := s.reception.senderReport; report.ntpTime != 0 && s.clock.isStarted {
		s.clock.addSenderReport(&s.receiver.hostClock, report.ntpTime, report.timestamp)
	}
}
