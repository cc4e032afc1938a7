package rtpmedia

import (
	"cmp"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// timerResolution is how early a packet may leave, to save a wake-up.
const timerResolution = time.Millisecond

// From minRepeatRTT on, a second copy of the first keyframe arrives sooner than a requested repair. The
// copy has at most maxRepeatCount packets. See journal/whep-first-frame.md.
const (
	minRepeatRTT   = 100 * time.Millisecond
	maxRepeatCount = 64
)

// payloadBuffers holds scratch space for RTX and RED payloads, so that no viewer needs its own.
var payloadBuffers = sync.Pool{New: func() any { return new([rtxHeaderSize + MaxHostPacketSize]byte) }}

// writeVideo sends what the pacer allows, and returns when there is more to send.
func (s *Sender) writeVideo(now time.Duration, writer transport.PacketWriter) time.Duration {
	for {
		repairDeadline, isPacerLimited := s.writeRepairs(now, writer)
		if isPacerLimited {
			s.congestion.markWaiting(now, s.cursor.limits.UsesLargeBatches)
			return repairDeadline
		}
		if s.payloadIndex == len(s.payloads) {
			if s.queueRepeatedPacket(now) {
				continue
			}
			if dueTime := s.startNextFrame(now); dueTime > now {
				if s.queueProbePacket(now) {
					continue
				}
				s.congestion.isBacklogged = false
				return min(dueTime, repairDeadline)
			}
		}
		packetCount, byteCount := s.measureBurst()
		if sendTime := s.congestion.getSendTime(byteCount); sendTime > now+timerResolution {
			s.congestion.markWaiting(now, s.cursor.limits.UsesLargeBatches)
			return min(sendTime, repairDeadline)
		}
		for range packetCount {
			s.writeVideoPacket(now, writer)
		}
	}
}

// startNextFrame returns now if it has started a frame, and otherwise when the next one is due.
func (s *Sender) startNextFrame(now time.Duration) time.Duration {
	if s.applyVideoCutoff() {
		return noDeadline
	}
	if s.cursor.last == nil {
		s.updateStreamRate()
	} else if s.congestion.getFeedbackSilence(now) > congestion.MaxReportInterval || 8*s.congestion.getCapacity()*congestion.UpgradeShare > float64(s.stream.GetBitrate(s.cursor.last.Track)) {
		// Lag from an outage or a stall does not pause the video: the link can catch up afterwards, and
		// in a show without audio only video packets reveal that it is back.
		s.cursor.minLag = noDeadline
	}
	otherBitrate := s.stream.GetBitrate(media.AudioTrack) + int(s.cursor.limiter.ReservedBitrate)
	frame, dueTime := s.cursor.pickFrame(now, s.congestion.path.RTT(), int(8*s.congestion.getCapacity())-otherBitrate)
	if frame == nil || s.cursor.suspendVideo(frame) {
		return noDeadline
	}
	if dueTime > now+timerResolution {
		return dueTime
	}
	if latest := s.observeTrack(now, frame.Track); latest == nil || latest.Generation != frame.Generation {
		return noDeadline // A new generation has just begun, and its first frame causes another Poll.
	}
	if last := s.cursor.last; last != nil && last.Generation == frame.Generation && !s.cursor.isSuccessor(frame) {
		if last.Track == frame.Track {
			s.statistics.SkipCount++
		} else {
			s.statistics.SwitchCount++
		}
	}
	if s.cursor.isSuccessor(frame) {
		s.timeline.interleaveDelay = min(getCaptureInterval(s.cursor.last, frame), maxInterleaveDelay)
		s.playoutDelay.observeArrival(s.cursor.last, frame)
	}
	liveTime := s.timeline.getPresentationTime(frame)
	presentationTime := s.cursor.startFrame(now, now-s.timeline.transitTime, frame, liveTime)
	if s.timeline.isFixed {
		presentationTime = liveTime
	}
	s.videoTimestamp = s.video.convertToTimestamp(presentationTime)
	s.payloads, s.payloadIndex = frame.RTPPayloads.GetPayloads(frame, s.packetize), 0
	s.statistics.VideoFrameCount++
	s.updateStreamRate()
	s.playoutDelay.addFrame(now, frame, &s.congestion, s.stream.GetSettings().GetPresentationDelay())
	return now
}

// queueRepeatedPacket copies the first keyframe from its end, whose losses a NACK would report last.
func (s *Sender) queueRepeatedPacket(now time.Duration) bool {
	if s.repeatsFirstKeyframe && len(s.payloads) > 0 {
		s.repeatsFirstKeyframe, s.repeatSequence, s.repeatCount = false, s.repairs.lastSequence, min(len(s.payloads), maxRepeatCount)
	}
	if s.repeatCount == 0 {
		return false
	}
	s.repairs.addRequest(now, s.congestion.path.RTT(), s.repeatSequence)
	s.repeatSequence--
	s.repeatCount--
	return true
}

// queueProbePacket fills the pacer's idle time during a probe with a repeat of a recent packet.
func (s *Sender) queueProbePacket(now time.Duration) bool {
	probe := &s.congestion.probe
	if probe.remainingCount == 0 && (!s.needsProbe(now) || !probe.tryStart(now, s.congestion.getCapacity())) {
		return false
	}
	probe.remainingCount--
	s.repairs.addRequest(now, 0, s.repairs.lastSequence-uint16(probe.remainingCount))
	return true
}

// needsProbe reports whether a larger rendition exceeds the estimated capacity. The frames of a small
// rendition are too short to show that the link has become faster.
func (s *Sender) needsProbe(now time.Duration) bool {
	c := &s.congestion
	if !c.hasFeedback || s.repairs.history.Len() < probePacketCount || c.streamRate <= congestion.UpgradeShare*c.getCapacity() || s.cursor.isWaitingForKeyframe {
		return false
	}
	maxBitrate := cmp.Or(s.cursor.limiter.computeMaxBitrate(now, s.stream), math.MaxInt)
	largest, ok := congestion.PickDecodableRendition(s.stream, maxBitrate, s.cursor.isBaselineOnly)
	return ok && largest != s.cursor.last.Track && !c.path.IsCongested(now) && !s.cursor.limits.UsesLargeBatches
}

// restartAfterOutage returns a viewer to the cached keyframe if its link was down for longer than
// repairs reach back. It would otherwise stay frozen until the host's next keyframe.
func (s *Sender) restartAfterOutage(now time.Duration) {
	if !s.timeline.isFixed && s.congestion.getFeedbackSilence(now) > repairTimeout {
		s.resetVideo()
		s.congestion.resetPath()
	}
}

func (s *Sender) resetVideo() {
	s.cursor.last, s.payloads, s.payloadIndex, s.repairs = nil, nil, 0, repairQueue{}
}

func (s *Sender) updateStreamRate() {
	bitrate := 0
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		bitrate = max(bitrate, s.stream.GetBitrate(track))
	}
	s.congestion.streamRate = float64(bitrate+s.stream.GetBitrate(media.AudioTrack)) / 8
}

// measureBurst returns the part of the current frame that should leave in one GSO send: all of it if
// it fits the pacer's bucket. A keyframe waits for a full bucket and takes half, because it also builds
// a queue at the link while it is paced above the capacity. byteCount is the allowance to wait for.
func (s *Sender) measureBurst() (packetCount, byteCount int) {
	burstSize := s.congestion.getBurstSize()
	for _, payload := range s.payloads[s.payloadIndex:] {
		if byteCount+len(payload) > burstSize {
			return (packetCount + 1) / 2, burstSize
		}
		packetCount, byteCount = packetCount+1, byteCount+len(payload)
	}
	return packetCount, byteCount
}

// firstCopyDelay is when the first packet is repeated, because no gap would reveal its loss. A pion/webrtc
// viewer never starts its track if it handles that RTX copy before the original.
const firstCopyDelay = 200 * time.Millisecond

// firstPacketCount covers the parameter sets, an SEI message and the start of the first slice.
const firstPacketCount = 4

// repeatFirstPackets answers a PLI while the session's first packets are still in the history. Chromium discards the
// start of a slice that arrives before its parameter sets, and then sends a PLI instead of a NACK.
func (s *Sender) repeatFirstPackets(now time.Duration) {
	for offset := range uint16(firstPacketCount) {
		s.repairs.addRequest(now, 0, s.firstSequence+offset)
	}
}

func (s *Sender) writeVideoPacket(now time.Duration, writer transport.PacketWriter) {
	header := transport.RTPHeader{Timestamp: s.videoTimestamp, Marker: s.payloadIndex == len(s.payloads)-1}
	sequenceNumber := s.writePacket(now, writer, &s.video, header, s.payloads[s.payloadIndex])
	s.statistics.NextSequenceNumber = sequenceNumber + 1
	if s.cursor.isFirstFrame {
		s.cursor.startTime = now
	}
	if header.Marker {
		s.playoutDelay.observeTransit(now - s.cursor.lastPresentationTime)
	}
	// Without RTX there is no repair: a resend would repeat an SRTP index.
	if s.rtx.payloadType != 0 {
		s.repairs.recordPacket(sequenceNumber, videoPacket{frame: s.cursor.last, lastSendTime: now, timestamp: s.videoTimestamp, payloadIndex: uint16(s.payloadIndex)})
		if s.cursor.isFirstFrame && s.payloadIndex == 0 {
			s.firstSequence, s.firstCopyTime = sequenceNumber, now+firstCopyDelay
		} else if s.firstCopyTime != 0 && now >= s.firstCopyTime {
			s.repairs.addRequest(now, 0, s.firstSequence)
			s.firstCopyTime = 0
		}
	}
	s.payloadIndex++
}

// writeRepairs returns when the next repair is due, and whether it waits for the pacer. If it waits
// only for the repair budget, new video may pass it.
func (s *Sender) writeRepairs(now time.Duration, writer transport.PacketWriter) (deadline time.Duration, isPacerLimited bool) {
	for packet := s.repairs.peekRequest(now); packet != nil; packet = s.repairs.peekRequest(now) {
		budgetRate := repairShare * min(max(float64(s.stream.GetBitrate(packet.frame.Track))/8, minReportRate), s.congestion.getCapacity())
		s.repairs.budget.Advance(now, budgetRate)
		if sendTime := s.repairs.budget.SendTime(udpio.SafeDatagramSize, repairBurstSize, budgetRate); sendTime > now+timerResolution {
			return sendTime, false
		}
		if sendTime := s.congestion.getSendTime(udpio.SafeDatagramSize); sendTime > now+timerResolution {
			return sendTime, true
		}
		payloads := packet.frame.RTPPayloads.GetPayloads(packet.frame, s.packetize)
		payload, buffer := payloads[packet.payloadIndex], payloadBuffers.Get().(*[rtxHeaderSize + MaxHostPacketSize]byte)
		binary.BigEndian.PutUint16(buffer[:], s.repairs.takeRequest(now, packet, len(payload)))
		header := transport.RTPHeader{Timestamp: packet.timestamp, Marker: int(packet.payloadIndex) == len(payloads)-1}
		s.writePacket(now, writer, &s.rtx, header, append(buffer[:rtxHeaderSize], payload...))
		payloadBuffers.Put(buffer)
		s.statistics.RepairCount++
	}
	return noDeadline, false
}

// VideoTrack returns the track of the latest video frame, or 0.
func (s *Sender) VideoTrack() media.Track {
	if s.cursor.last == nil {
		return 0
	}
	return s.cursor.last.Track
}
