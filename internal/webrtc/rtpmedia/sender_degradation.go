package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

// maxSettledFeedbackSilence allows for two lost reports.
const maxSettledFeedbackSilence = 3 * congestion.MaxReportInterval

// For joinBacklogDuration, the lag that a viewer started with says nothing about the relay.
const joinBacklogDuration = 3 * time.Second

// SetServiceLimits takes effect at the next frame.
func (s *Sender) SetServiceLimits(limits congestion.ServiceLimits) {
	if limits.RaisesCap(s.cursor.limits) {
		s.cursor.policy = congestion.RenditionPolicy{}
	}
	s.cursor.limits = limits
	if last := s.cursor.last; last != nil {
		s.congestion.path.SetMaxPacingRate(limits.ComputeMaxRate(s.stream, last.Track))
	}
	s.playoutDelay.isOverloaded = limits.UsesLargeBatches
}

// suspendVideo reports whether the limits forbid frame, and if so makes the video continue at a keyframe. The first
// frame is always sent, which gives a viewer a picture.
func (c *videoCursor) suspendVideo(frame *media.Frame) bool {
	isSuspended := c.last != nil && c.limits.SuspendsTrack(c.stream, frame.Track)
	c.isWaitingForKeyframe = c.isWaitingForKeyframe || isSuspended
	return isSuspended
}

// MeasureLoad returns false before the first video frame.
func (s *Sender) MeasureLoad(wallTime time.Time) (congestion.ViewerLoad, bool) {
	now, last := wallTime.Sub(s.startTime), s.cursor.last
	if last == nil {
		return congestion.ViewerLoad{}, false
	}
	load := congestion.ViewerLoad{
		SentByteCount: s.statistics.ByteCount,
		Delivery:      s.congestion.path.Delivery(),
		Track:         last.Track,
		MaxBitrate:    int(8 * s.congestion.getCapacity()),
		IsSettled:     s.congestion.getFeedbackSilence(now) <= maxSettledFeedbackSilence,
		IsCongested:   s.congestion.path.IsCongested(now),
		IsSuspended:   s.cursor.limits.SuspendsTrack(s.stream, last.Track),
	}
	if maxBitrate := s.cursor.limiter.computeMaxBitrate(now, s.stream); maxBitrate > 0 {
		load.MaxBitrate = min(load.MaxBitrate, maxBitrate)
	}
	load.MaxBitrate = s.cursor.capToDecodable(load.MaxBitrate)
	next, latest := s.stream.GetFrame(last.Track, last.Position+1), s.stream.GetLatest(last.Track)
	if next != nil && latest != nil {
		lag := getCaptureInterval(next, latest)
		if now < joinBacklogDuration {
			lag -= s.cursor.minLag
		}
		load.Lateness = max(min(lag, wallTime.Sub(next.ArrivalTime)), 0)
	}
	return load, true
}
