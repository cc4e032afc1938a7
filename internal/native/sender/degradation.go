package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// settlingDuration lets a usual link deliver the backlog of a start.
const settlingDuration = 2 * time.Second

// degradation is the state of a Sender under its relay's congestion.ServiceLimits. See journal/overload.md.
type degradation struct {
	limits congestion.ServiceLimits
	// videoTrack belongs to the latest video frame that the schedule has selected, or is 0.
	videoTrack media.Track
	// isVideoSuspended lasts from a discarded frame until the next keyframe that the limits allow.
	isVideoSuspended bool
	// paddingByteCount is the padding of large batches, which is no load: it saves CPU time.
	paddingByteCount uint64
}

// SetServiceLimits takes effect at the next Poll. MaxSpeed spares a new path, whose viewer has no buffer.
func (s *Sender) SetServiceLimits(limits congestion.ServiceLimits) {
	if schedule, isViewer := s.schedule.(*viewerSchedule); isViewer && limits.RaisesCap(s.degradation.limits) {
		schedule.policy = congestion.RenditionPolicy{}
	}
	s.degradation.limits = limits
	if s.lastTime >= s.pathStartTime+lowBufferDuration {
		s.path.SetMaxPacingRate(limits.ComputeMaxRate(s.config.Stream, s.degradation.videoTrack))
	}
}

func (s *Sender) getSentVideoBitrate() int {
	if s.degradation.isVideoSuspended {
		return 0
	}
	return s.config.Stream.GetBitrate(s.degradation.videoTrack)
}

// discardSuspendedVideo lets a suspension also end the transfers that a late relay has queued, except those of a start.
// A bundle still gets its first burst, which has the audio.
func (s *Sender) discardSuspendedVideo(now time.Duration) {
	state, queue := &s.degradation, &s.queues[kindVideo]
	if queue.transfers.Len() == 0 || now < s.pathStartTime+settlingDuration ||
		!state.limits.SuspendsTrack(s.config.Stream, state.videoTrack) {
		return
	}
	state.isVideoSuspended = true
	for index := range queue.transfers.Len() {
		t := queue.transfers.At(index)
		if !t.isBundle() || t.used.Len() > 0 {
			t.arrivedCount, t.dueCount = t.dataCount, 0
		}
	}
}

// takeVideo returns the schedule's next video frame that is not suspended. The schedule advances as if all were sent,
// so its audio and its choice of rendition continue. The first frame is always sent, which gives a viewer a picture.
func (s *Sender) takeVideo(now time.Duration) selection {
	state := &s.degradation
	for {
		next := s.schedule.takeVideo(now)
		if next.frame == nil {
			return next
		}
		isFirstFrame := state.videoTrack == 0
		state.videoTrack = next.frame.Track
		switch {
		case !isFirstFrame && state.limits.SuspendsTrack(s.config.Stream, next.frame.Track):
			state.isVideoSuspended = true
		case !state.isVideoSuspended:
			return next
		case next.frame.Keyframe:
			state.isVideoSuspended = false
			return selection{frame: next.frame, payloadType: chunk.TypeStartChunk}
		}
	}
}

// measureExtraHold returns by how much this viewer's frames are held longer than the relay's controller allows for.
func (s *Sender) measureExtraHold() time.Duration {
	if s.degradation.limits.UsesLargeBatches {
		return max(s.chooseBatchExtension(), s.bundles.pause-largeBatchInterval)
	}
	return s.bundles.pause / 2
}

// MeasureLoad returns false unless the peer is a viewer who is being sent to.
func (s *Sender) MeasureLoad(wallTime time.Time) (congestion.ViewerLoad, bool) {
	now := s.getOffset(wallTime)
	schedule, isViewer := s.schedule.(*viewerSchedule)
	if !isViewer || now-s.feedbackTime >= FeedbackTimeout {
		return congestion.ViewerLoad{}, false
	}
	load := congestion.ViewerLoad{
		SentByteCount: s.statistics.ByteCount - s.degradation.paddingByteCount,
		Delivery:      s.path.Delivery(),
		Track:         s.degradation.videoTrack,
		MaxBitrate:    schedule.videoBitrateLimit,
		IsSettled:     now >= s.pathStartTime+settlingDuration && now-s.feedbackTime <= rewindTime,
		IsCongested:   s.path.IsCongested(now),
		IsSuspended:   s.degradation.isVideoSuspended,
	}
	if s.maxBitrate != 0 {
		load.MaxBitrate = min(load.MaxBitrate, s.getMaxBitrate())
	}
	oldest := schedule.video.getNextFrame(s.config.Stream)
	if t, _ := s.queues[kindVideo].findDue(); t != nil && !t.repaired {
		oldest = s.bundles.findOldestVideo(t).Original()
	}
	if oldest != nil {
		load.Lateness = min(schedule.measureBacklog(oldest), wallTime.Sub(oldest.ArrivalTime)) - s.measureExtraHold()
	}
	return load, true
}
