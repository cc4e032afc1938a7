package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// This file protects a viewer's buffer while it fills. journal/speed-cap.md and journal/crash-herd.md have
// the measurements.
const (
	// At minViewerSpeed, a viewer gains half a second of buffer in maxFillDuration.
	minViewerSpeed  = 0.95
	maxFillDuration = 10 * time.Second
	// Copies of the audio need this loss rate, and a capacity of this share of the egress rate. On a slower link they
	// would delay the video.
	minAudioCopyLossRate      = 0.01
	minAudioCopyCapacityShare = 0.85
)

// markEmptyBuffer records that the viewer may have nothing to play before next.
func (j *joinState) markEmptyBuffer(next *media.Frame) {
	j.emptyTime, j.emptyCaptureTime = j.clockTime, next.CaptureOffset()
}

// extendLowBuffer keeps the protection of a start until the backlog and slow playback have given the viewer time for
// two repairs.
func (s *Sender) extendLowBuffer(now time.Duration) {
	schedule, isViewer := s.schedule.(*viewerSchedule)
	if !isViewer || schedule.join.phase != phasePlaying || now-schedule.join.emptyTime > maxFillDuration {
		return
	}
	played := time.Duration(float64(now-schedule.join.emptyTime) * minViewerSpeed)
	if schedule.lastCaptureTime-schedule.join.emptyCaptureTime-played < 2*(s.path.RTT()+repairOverhead) {
		s.lowBufferEndTime = max(s.lowBufferEndTime, now+chunk.FeedbackInterval)
	}
}

// shouldCopyAudio reports whether audio for which a repair would be too late is sent twice.
func (s *Sender) shouldCopyAudio(now time.Duration) bool {
	lossRate, isMeasured := s.path.LossRate()
	return now < s.lowBufferEndTime && isMeasured && lossRate >= minAudioCopyLossRate &&
		s.path.Capacity() >= minAudioCopyCapacityShare*s.egressRate && !s.path.IsCongested(now)
}

// latePollCredit returns how many bytes beyond a burst a late Poll may send. With half a burst, a relay that is busy
// with a herd would send less than the show's bitrate to slow links, whose bursts are small.
func (s *Sender) latePollCredit(now time.Duration) int {
	isAfterContinuation := s.isContinued && now-s.pathStartTime < maxFillDuration
	switch {
	case s.path.HasShallowBuffer() || s.path.IsCongested(now):
	case s.usesLargeBatches():
		// The larger burst is part of the credit.
		return max(congestion.MaxLatePollCredit+s.path.BurstSize()/2-s.burstSize(), 0)
	case isAfterContinuation:
		return max(congestion.MaxLatePollCredit, s.burstSize()/2)
	}
	return s.burstSize() / 2
}
