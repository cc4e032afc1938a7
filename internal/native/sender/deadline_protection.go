package sender

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// This file spends parity, audio copies and picture quality where repairs would miss a deadline.
// journal/presentation-deadline.md has the measurements.
const (
	// deadlineRepairOverhead exceeds repairOverhead, because on a lossy link a report also waits for its budget.
	deadlineRepairOverhead = 90 * time.Millisecond
	// An audio device needs its packet audioDeviceLead before it is heard. Video that is as late goes unnoticed.
	audioDeviceLead = 60 * time.Millisecond
	// The accepted probabilities that a video frame, and an audio packet, miss the deadline.
	maxLateVideoShare = 2e-3
	maxLateAudioShare = 2e-5
	maxAudioCopyCount = 3
	// minAssumedLossRate covers the error of an estimate from a few hundred packets.
	minAssumedLossRate = 0.003
	// Parity may take the video up to maxLinkShare of the link's capacity.
	maxLinkShare = 0.8
	// A keyframe's transfer may take keyframeSlackShare of the time that a repair leaves.
	keyframeSlackShare = 0.5
	maxHeadroom        = 3
)

func (s *Sender) estimateRandomLoss() float64 {
	lossRate, isMeasured := s.path.LossRate()
	if !isMeasured {
		return assumedLossRate
	}
	return min(max((lossRate+s.path.RandomLossRate())/2, minAssumedLossRate), maxProtectedLossRate)
}

// computeRepairFailure returns the probability that all repair rounds fail which fit in slack. Either the report or
// the repair can be lost.
func (s *Sender) computeRepairFailure(slack time.Duration) float64 {
	roundCount := max(int(slack/(s.path.RTT()+deadlineRepairOverhead)), 0)
	return math.Pow(2*s.estimateRandomLoss(), float64(roundCount))
}

// countDeadlineParity returns the least number of parity shards with which t is late at most with maxLateVideoShare.
func (s *Sender) countDeadlineParity(now time.Duration, t *transfer) int {
	dataCount, capacity, lossRate := t.getDeficit(), s.path.Capacity(), s.estimateRandomLoss()
	transferTime := time.Duration(float64(dataCount*int(t.datagramSize)) / capacity * float64(time.Second))
	repairFailure := s.computeRepairFailure(s.measureSlack(now, t.frame) - transferTime)
	spareShare := maxLinkShare*capacity/max(float64(s.getSentVideoBitrate())/8, 1) - 1
	maxCount := int(min(float64(t.shardCount-t.dataCount), spareShare*float64(dataCount)))
	count := 0
	for count < maxCount && computeBinomialTail(dataCount+count, count, lossRate)*repairFailure > maxLateVideoShare {
		count++
	}
	return count
}

// computeBinomialTail returns the probability of more than limit losses among packetCount packets.
func computeBinomialTail(packetCount, limit int, lossRate float64) float64 {
	term := math.Pow(1-lossRate, float64(packetCount))
	tail := 1 - term
	for count := range limit {
		term *= float64(packetCount-count) / float64(count+1) * lossRate / (1 - lossRate)
		tail -= term
	}
	return tail
}

// countAudioCopies returns in how many later packets the audio around frame is repeated.
func (s *Sender) countAudioCopies(now time.Duration, frame *media.Frame) (count int) {
	if !s.followsDeadline() || s.isTCP || s.path.IsCongested(now) {
		return 0
	}
	slack, lossRate := s.measureSlack(now, frame)-audioDeviceLead, s.estimateRandomLoss()
	for lateShare := lossRate * s.computeRepairFailure(slack); count < maxAudioCopyCount && lateShare > maxLateAudioShare; count++ {
		lateShare *= lossRate
	}
	// On a link that is nearly full, the copies would displace video.
	spareBitrate := int(maxLinkShare*float64(s.path.Bitrate())) - s.getSentVideoBitrate() - congestion.BaseBitrate
	return min(count, max(spareBitrate, 0)/(s.config.Stream.GetBitrate(media.AudioTrack)+1))
}

// appendAudioCopies appends to payload the unconfirmed frames that need a copy, from the transfer lastID backward, up to
// sizeLimit bytes. nextID is the transfer that did not fit, if isComplete is false.
func (s *Sender) appendAudioCopies(
	now time.Duration, payload []byte, lastID uint16, sizeLimit int,
) (extended []byte, nextID uint16, isComplete bool) {
	queue := &s.queues[kindAudio]
	if !s.followsDeadline() || queue.getTransfer(lastID) == nil {
		return payload, 0, true
	}
	copyCount := s.countAudioCopies(now, queue.getTransfer(lastID).frame)
	for id := lastID; ; id-- {
		t := queue.getTransfer(id)
		switch {
		case t == nil || int(t.copyCount) >= copyCount || t.payloadType != chunk.TypeChunk || t.dataCount != 1:
			return payload, id, true
		case t.isComplete():
		case len(payload)+int(t.datagramSize) > sizeLimit:
			return payload, id, false
		default:
			payload = append(payload, chunk.GetChunks(t.frame)[0]...)
		}
		t.copyCount++
	}
}

// sendAudioCopies sends a packet that has only copies, from the transfer lastID backward. It reports whether any was due.
func (s *Sender) sendAudioCopies(now time.Duration, writer transport.PacketWriter, lastID uint16) bool {
	buffer := payloadPool.Get().(*[maxPayloadSize]byte)
	defer payloadPool.Put(buffer)
	payload, _, _ := s.appendAudioCopies(now, buffer[:0], lastID, min(s.getByteLimit(writer), udpio.SafeDatagramSize))
	if len(payload) > 0 {
		s.statistics.ParityPacketCount++
		packet := sentPacket{sendTime: now, size: uint16(chunk.PacketOverhead + len(payload))}
		s.recordPacket(writer.WriteRTP(s.buildHeader(now, chunk.TypeChunk), payload), packet)
	}
	return len(payload) > 0
}

// computeHeadroom returns the multiple of a rendition's bitrate with which its keyframes arrive in time.
func (s *Sender) computeHeadroom(now time.Duration) float64 {
	if !s.followsDeadline() {
		return 1
	}
	// The viewer's own target would rise with the lateness that a lower rendition avoids.
	slack := s.deadline.presentationDelay - s.path.RTT()*3/2
	keyframeDuration := float64(s.keyframeSize) / (s.egressRate / egressFactor)
	return min(max(keyframeDuration/(keyframeSlackShare*max(slack, time.Millisecond).Seconds()), 1), maxHeadroom)
}

// sendUrgentAudio puts the audio of a continuation or of this relay's pause ahead of the video, which can catch up.
func (s *Sender) sendUrgentAudio(now time.Duration, writer transport.PacketWriter) {
	hasBacklog := s.isContinued && now == s.pathStartTime || now-s.deadline.pollTime > chunk.KeepaliveInterval
	if s.deadline.pollTime = now; hasBacklog && s.hasShortDelay() && !s.usesLargeBatches() {
		s.findDueTransfer(now, kindVideo) // The video's position determines the audio's.
		s.sendAudio(now, writer, false)
	}
}

// getAudioReserve returns the part of an unvalidated path's budget that video leaves for the audio of a round trip.
func (s *Sender) getAudioReserve() int {
	if !s.unvalidated || !s.isContinued || !s.hasShortDelay() {
		return 0
	}
	return int(float64((1+maxAudioCopyCount)*s.config.Stream.GetBitrate(media.AudioTrack)/8) * s.path.RTT().Seconds())
}
