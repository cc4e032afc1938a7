package origin

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/media"
)

// finalFrameRetention is how long the cache outlasts its host, so that playing viewers get the last frames.
const finalFrameRetention = 500 * time.Millisecond

// Relay is what all Sources of one relay share.
type Relay struct {
	ID      NodeID
	Members membership.Region
	// Lock guards all Sources. Their owner holds it during every call, unless the method's comment says otherwise.
	Lock        sync.Locker
	IsShowEnded EndCheck
	// GetRegionTime is the clock for the ages and expiries of cues.
	GetRegionTime func() time.Time
	Logger        *slog.Logger
}

// Observer learns of the changes of a Source's record. Its methods run under Relay.Lock.
type Observer interface {
	// HandleRecordChange follows each change of the record's version or liveness, other than its expiry.
	HandleRecordChange(now time.Time)
	// AnnounceRecord follows each change that this relay has made, and that all regions must learn.
	AnnounceRecord(now time.Time)
}

// Source is where one show comes from, as one relay knows it.
type Source struct {
	// Stream holds the frames of the record's generation. It needs no lock.
	Stream *media.Stream

	relay      *Relay
	observer   Observer
	createTime time.Time
	// These hold the time.Duration from createTime to the latest frame, and to the latest frame
	// that is not a heartbeat. They are 0 before the first.
	lastFrameOffset, lastMediaOffset atomic.Int64

	activityClock activityClock

	record CachedRecord
	// changeTime is when the record's version or liveness last changed.
	changeTime time.Time
	// active is the record's host if that is connected to this relay. It is one of publications.
	active *Publication
	// publications holds the active and the waiting hosts.
	publications []*Publication
}

// NewSource returns a Source that knows no record of show.
func NewSource(now time.Time, relay *Relay, show string, observer Observer) *Source {
	source := &Source{Stream: media.NewStream(), relay: relay, observer: observer, createTime: now}
	source.record.Show = show
	return source
}

// Record returns the newest record, which the caller must not modify.
func (s *Source) Record() *CachedRecord { return &s.record }

// RecordArrival notes a frame that was appended to Stream. It needs no lock.
func (s *Source) RecordArrival(now time.Time, frame *media.Frame) {
	offset := max(1, int64(now.Sub(s.createTime)))
	s.lastFrameOffset.Store(offset)
	if frame.Track != media.HeartbeatTrack {
		s.lastMediaOffset.Store(offset)
	}
}

// RecordSuspension notes that the origin is alive, although congestion keeps its video away. The host counts as
// sending too, so that no standby takes over, unless heartbeats say otherwise. It needs no lock.
func (s *Source) RecordSuspension(now time.Time) {
	heartbeat := s.Stream.GetLatest(media.HeartbeatTrack)
	if heartbeat == nil || now.Sub(heartbeat.ArrivalTime) > standbySilenceTimeout/2 {
		s.RecordArrival(now, &media.Frame{Track: media.FirstVideoTrack})
	}
}

// MeasureSilence returns for how long before now the present record has brought neither a frame nor a heartbeat.
func (s *Source) MeasureSilence(now time.Time) time.Duration {
	return min(s.measureAge(now, &s.lastFrameOffset), now.Sub(s.changeTime))
}

func (s *Source) measureMediaSilence(now time.Time) time.Duration {
	return min(s.measureAge(now, &s.lastMediaOffset), now.Sub(s.changeTime))
}

func (s *Source) measureAge(now time.Time, offset *atomic.Int64) time.Duration {
	return now.Sub(s.createTime) - time.Duration(offset.Load())
}

// ApplyAnnouncement merges a record from another node.
func (s *Source) ApplyAnnouncement(now time.Time, received Announcement) {
	if s.active != nil && received.hasLaterReplacement(&s.record.Record) {
		s.setHostRecord(now, received.Host)
	}
	if s.active != nil && (received.CompareVersion(&s.record.Record) <= 0 || s.mustDeferRecord(now, &received)) {
		return
	}
	if hasChanged := s.record.MergeAnnouncement(now, received); !hasChanged {
		return
	}
	if s.record.Origin == s.relay.ID && !s.record.Ended {
		// The record dates from before this relay's restart.
		s.record.Ended = true
		s.observer.AnnounceRecord(now)
	}
	if s.active != nil && s.outranksRecord(now, s.active) {
		s.raiseGeneration(now)
		return
	}
	previous := s.active
	s.deactivateHost(now)
	s.handleRecordChange(now)
	// With the leader's own token, previous may be the abandoned connection of a restarted encoder.
	if previous != nil && previous.state == StateReplaced && previous.hostRecord.Token != s.record.getHostOrder().LeaderToken {
		s.recordStoppedToken(now, previous.hostRecord.Token)
	}
}

func (s *Source) handleRecordChange(now time.Time) {
	s.changeTime = now
	s.Stream.SetSettings(s.record.Settings)
	s.enforceShowEnd()
	s.observer.HandleRecordChange(now)
}

// Maintain extends the record while its host delivers, and empties Stream once the host has gone.
func (s *Source) Maintain(now time.Time) {
	s.updateActivityClock(now)
	if s.active != nil {
		s.record.PositionLimit = max(s.record.PositionLimit, s.Stream.HighestPosition()+positionMargin)
		s.refreshOwnRecord(now)
	} else if !s.record.Ended {
		// Frames prove that the origin is alive, so a failure of the directory never stops a feed.
		s.record.extendExpiry(s.activityClock.frameTime.Add(RecordLifetime))
	}
	s.renewReplacedTokens(now)
	s.enforceShowEnd()
	if now.Sub(s.changeTime) >= finalFrameRetention {
		s.clearUnlessLive(now)
	}
}

// RemoveEndedFrames precedes each new reader of Stream, who must get no frame of a host who has gone.
func (s *Source) RemoveEndedFrames(now time.Time) {
	s.enforceShowEnd()
	s.clearUnlessLive(now)
}

func (s *Source) clearUnlessLive(now time.Time) {
	// An active host's positions continue from the cache, also if its record has expired during a pause.
	if s.active == nil && s.record.Generation != 0 && !s.record.IsLive(now) {
		s.Stream.Clear()
	}
}

// enforceShowEnd does not wait for the origin, which may be dead or may not have learned of the end.
func (s *Source) enforceShowEnd() {
	if s.record.IsEndedByOperator(s.relay.IsShowEnded) {
		s.Stream.EndGeneration(s.record.Generation)
	}
}
