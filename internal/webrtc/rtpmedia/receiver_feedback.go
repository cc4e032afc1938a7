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
	// minFramesPerReport keeps reports from queuing ahead of NACKs at ffmpeg, which reads one datagram per frame.
	minFramesPerReport = 2
	// feedbackInterval is the transport-cc interval. libwebrtc uses 50 to 250 ms.
	feedbackInterval = 50 * time.Millisecond
	// maxFeedbackPacketCount keeps a transport-cc message within one datagram.
	maxFeedbackPacketCount = 250
	// maxDoubledRetryCount separates random loss from congestion, which second copies would make worse.
	maxDoubledRetryCount = 4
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
	if !stream.parameters.NACK {
		return noDeadline
	}
	sequenceNumbers, retries := stream.buffer.takeDueNACKs(now, r.rtt.value)
	r.writeNACK(writer, stream.ssrc, sequenceNumbers)
	// Without PLI, a failed repair costs the rest of the GOP. A second request draws a second copy, so that
	// at 5% loss each way a retry fails 1% of the time instead of 10%.
	if !stream.parameters.PLI && len(retries) <= maxDoubledRetryCount {
		r.writeNACK(writer, stream.ssrc, retries)
	}
	return stream.buffer.nackDeadline
}

func (r *Receiver) writeNACK(writer transport.PacketWriter, ssrc uint32, sequenceNumbers []uint16) {
	if len(sequenceNumbers) == 0 {
		return
	}
	r.statistics.NACKCount += uint64(len(sequenceNumbers))
	r.writeFeedback(writer, &rtcp.TransportLayerNack{
		SenderSSRC: r.feedbackSSRC, MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers),
	})
}

// writePLI needs no deadline: it acts only while packets arrive, and each of them causes a Poll.
func (r *Receiver) writePLI(now time.Duration, stream *inboundStream, writer transport.PacketWriter) {
	if !stream.track.IsVideo() || !stream.parameters.PLI || now-stream.lastMediaTime > lossPLIInterval {
		return
	}
	stream.isKeyframeRequested = r.sink.TakeKeyframeRequest(stream.track) || stream.isKeyframeRequested || stream.gop.duration > maxGOPDuration
	isUndecodable, elapsed := stream.assembler.needsKeyframe(), now-stream.lastPLITime
	if isUndecodable && elapsed >= lossPLIInterval || stream.isKeyframeRequested && elapsed >= requestPLIInterval {
		stream.lastPLITime, stream.isKeyframeRequested = now, false
		r.statistics.PLICount++
		r.writeFeedback(writer, &rtcp.PictureLossIndication{SenderSSRC: r.feedbackSSRC, MediaSSRC: stream.ssrc})
	}
}

func (r *Receiver) writeReport(now time.Duration, writer transport.PacketWriter) {
	frameCount := r.statistics.FrameCount + r.statistics.DroppedFrameCount
	if frameCount < r.reportedFrameCount+minFramesPerReport {
		return
	}
	r.reportedFrameCount = frameCount
	var blocks []rtcp.ReceptionReport
	for _, stream := range r.streams {
		if stream.reception.receivedCount > stream.reception.reportedReceived {
			blocks = append(blocks, stream.reception.takeReport(now, stream.ssrc))
		}
	}
	writeCompound(writer, &rtcp.ReceiverReport{SSRC: r.feedbackSSRC, Reports: blocks}, rtcp.NewCNAMESourceDescription(r.feedbackSSRC, CNAME))
}

// writeFeedback sends packet alone if it may, because ffmpeg ignores a NACK in a compound packet.
func (r *Receiver) writeFeedback(writer transport.PacketWriter, packet rtcp.Packet) {
	if r.parameters.ReducedSizeRTCP {
		writeCompound(writer, packet)
		return
	}
	writeCompound(writer, &rtcp.ReceiverReport{SSRC: r.feedbackSSRC}, packet)
}
