package rtpmedia

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/liverelay/liverelay/internal/transport"
)

const (
	reportInterval = time.Second
	// feedbackInterval is the transport-cc interval. libwebrtc uses 50 to 250 ms.
	feedbackInterval = 50 * time.Millisecond
	// maxFeedbackPacketCount keeps a transport-cc message within one datagram.
	maxFeedbackPacketCount = 250
	// A layer gets at most one PLI per lossPLIInterval while it is undecodable here, and one per
	// requestPLIInterval for its viewers: an extra keyframe costs every viewer bandwidth.
	lossPLIInterval    = 500 * time.Millisecond
	requestPLIInterval = 2 * time.Second
	// maxGOPDuration is when a layer gets a PLI without any request. Browsers send keyframes only on
	// request, and each new viewer has to decode all frames since the last one.
	maxGOPDuration = 3 * time.Second
)

func (r *Receiver) recordArrival(now time.Duration, header *rtp.Header) {
	if id := r.parameters.Extensions.TransportCC; id != 0 && len(header.GetExtension(id)) >= 2 {
		r.arrivalRecorder.Record(header.SSRC, binary.BigEndian.Uint16(header.GetExtension(id)), now.Microseconds())
		r.feedbackDeadline = min(r.feedbackDeadline, now+feedbackInterval)
	}
}

// Poll implements transport.Endpoint.
func (r *Receiver) Poll(wallTime time.Time, writer transport.PacketWriter) time.Time {
	now, deadline := r.advanceTime(wallTime), noDeadline
	for _, stream := range r.streams {
		if stream.isStarted {
			deadline = min(deadline, stream.drainBuffer(now), r.writeNACKs(now, stream, writer))
			r.writePLI(now, stream, writer)
		}
	}
	if now >= r.feedbackDeadline || r.arrivalRecorder.PacketsHeld() >= maxFeedbackPacketCount {
		r.feedbackDeadline = noDeadline
		for _, packet := range r.arrivalRecorder.BuildFeedbackPacket() {
			r.writeFeedback(writer, packet)
		}
	}
	if now >= r.reportDeadline {
		r.reportDeadline = now + reportInterval
		r.writeReport(now, writer)
	}
	return convertDeadline(r.startTime, min(deadline, r.feedbackDeadline, r.reportDeadline))
}

func (r *Receiver) writeNACKs(now time.Duration, stream *inboundStream, writer transport.PacketWriter) time.Duration {
	if !stream.usesNACK() {
		return noDeadline
	}
	if sequenceNumbers := stream.buffer.takeDueNACKs(now, r.rtt.value); len(sequenceNumbers) > 0 {
		r.statistics.NACKCount += uint64(len(sequenceNumbers))
		r.writeFeedback(writer, &rtcp.TransportLayerNack{
			SenderSSRC: r.feedbackSSRC, MediaSSRC: stream.ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers),
		})
	}
	return stream.buffer.nackDeadline
}

// writePLI needs no deadline: it acts only while packets arrive, and each of them causes a Poll.
func (r *Receiver) writePLI(now time.Duration, stream *inboundStream, writer transport.PacketWriter) {
	if !stream.track.IsVideo() || !stream.parameters.PLI || now-stream.lastMediaTime > lossPLIInterval {
		return
	}
	stream.isKeyframeRequested = r.sink.TakeKeyframeRequest(stream.track) || stream.isKeyframeRequested || stream.gopDuration > maxGOPDuration
	isUndecodable, elapsed := stream.assembler.needsKeyframe(), now-stream.lastPLITime
	if isUndecodable && elapsed >= lossPLIInterval || stream.isKeyframeRequested && elapsed >= requestPLIInterval {
		stream.lastPLITime, stream.isKeyframeRequested = now, false
		r.statistics.PLICount++
		r.writeFeedback(writer, &rtcp.PictureLossIndication{SenderSSRC: r.feedbackSSRC, MediaSSRC: stream.ssrc})
	}
}

func (r *Receiver) writeReport(now time.Duration, writer transport.PacketWriter) {
	var blocks []rtcp.ReceptionReport
	for _, stream := range r.streams {
		if stream.reception.receivedCount > stream.reception.reportedReceived {
			blocks = append(blocks, stream.reception.takeReport(now, stream.ssrc))
		}
	}
	writeCompound(writer, &rtcp.ReceiverReport{SSRC: r.feedbackSSRC, Reports: blocks}, rtcp.NewCNAMESourceDescription(r.feedbackSSRC, CNAME))
}

// writeFeedback sends packet behind an empty receiver report, which a peer without RFC 5506 requires.
func (r *Receiver) writeFeedback(writer transport.PacketWriter, packet rtcp.Packet) {
	writeCompound(writer, &rtcp.ReceiverReport{SSRC: r.feedbackSSRC}, packet)
}
