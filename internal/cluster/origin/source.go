package origin

import (
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/transport"
)

// finalFrameRetention is how long the cache outlasts its publisher, so that playing viewers get the last frames.
const finalFrameRetention = 500 * time.Millisecond

// Source is where one show comes from, as one relay knows it.
type Source struct {
	// Stream holds the frames of the route's generation. Any goroutine may use it.
	Stream *media.Stream

	relay *Relay
	// onRouteChange follows each change of the route's version or liveness, other than its expiry.
	onRouteChange func(now time.Time)
	createTime    time.Time
	// These hold the time.Duration from createTime to the latest frame, and to the latest frame
	// that is not a heartbeat. They are 0 before the first.
	lastFrameOffset, lastMediaOffset atomic.Int64

	route             route.Entry
	isEndedByOperator bool
	link              parentLink
	// changeTime is that of the latest call of onRouteChange, or createTime.
	changeTime time.Time
	// active is the route's connection if that is at this relay. It is one of publications, and the others wait.
	active       *Publication
	publications []*Publication
	// decision is zero until the registry or one voter has answered.
	decision succession.Decision
}

// NewSource returns a Source that knows no route of show. Call Update next.
func NewSource(now time.Time, relay *Relay, show string, onRouteChange func(now time.Time)) *Source {
	source := &Source{Stream: media.NewStream(), relay: relay, onRouteChange: onRouteChange, createTime: now, changeTime: now}
	source.route.Show = show
	return source
}

// Route returns the newest route, which the caller must not modify.
func (s *Source) Route() *route.Entry { return &s.route }

// RecordArrival notes a frame that was appended to Stream. Any goroutine may call it.
func (s *Source) RecordArrival(now time.Time, frame *media.Frame) {
	offset := max(1, int64(now.Sub(s.createTime)))
	s.lastFrameOffset.Store(offset)
	if frame.Track != media.HeartbeatTrack {
		s.lastMediaOffset.Store(offset)
	}
}

// RecordSuspension notes that the origin is alive, although congestion keeps its video away. The publisher counts as
// sending too, so that no standby takes over, unless heartbeats say otherwise. Any goroutine may call it.
func (s *Source) RecordSuspension(now time.Time) {
	heartbeat := s.Stream.GetLatest(media.HeartbeatTrack)
	if heartbeat == nil || now.Sub(heartbeat.ArrivalTime) > succession.StallTimeout/2 {
		s.RecordArrival(now, &media.Frame{Track: media.FirstVideoTrack})
	}
}

// MeasureSilence returns for how long before now the present route has brought neither a frame nor a heartbeat.
func (s *Source) MeasureSilence(now time.Time) time.Duration {
	return min(now.Sub(s.loadTime(&s.lastFrameOffset)), now.Sub(s.changeTime))
}

// MeasureMediaSilence is MeasureSilence without the heartbeats.
func (s *Source) MeasureMediaSilence(now time.Time) time.Duration {
	return min(now.Sub(s.loadTime(&s.lastMediaOffset)), now.Sub(s.changeTime))
}

func (s *Source) loadTime(offset *atomic.Int64) time.Time {
	return s.createTime.Add(time.Duration(offset.Load()))
}

// Update applies the table's route and the passage of time. It must follow each change of that route, and each RecordTick.
func (s *Source) Update(now time.Time) {
	// Frames prove that the origin is alive, so a failure of the routes never stops a feed.
	frameTime := s.loadTime(&s.lastFrameOffset)
	switch {
	case s.active != nil && !s.route.IsLive(now):
		// The route has expired everywhere during a pause. Only new frames may revive the show, and not the origin's heartbeat.
		s.displaceActive(now)
		s.endOwnRoute(now)
	case s.active != nil:
		s.route.AliveTime = now
	case frameTime.After(s.changeTime) && s.relay.pauses.isAfterBacklog(frameTime):
		s.extendAliveTime(frameTime)
	}
	s.enforceShowEnd()
	latest := s.relay.Routes.Find(s.route.Show)
	s.ApplyRoute(now, latest)
	s.route.OriginDelay = latest.OriginDelay
	if now.Sub(s.changeTime) >= finalFrameRetention {
		s.clearUnlessLive(now)
	}
}

// ApplyRoute merges a route from the table or from a child relay.
func (s *Source) ApplyRoute(now time.Time, received route.Entry) {
	order, wasLive := received.CompareVersion(&s.route.Route), s.route.IsLive(now)
	if received.Supersedes(&s.route.Route) {
		if s.active != nil {
			s.displaceActive(now)
		}
		if order == 0 {
			received.StartTime, received.AliveTime = s.route.StartTime, transport.PickLater(received.AliveTime, s.route.AliveTime)
		}
		s.route = received
		// This relay's own route dates from before its restart, or belongs to its other feed of the show.
		s.route.HasEnded = received.HasEnded || received.Origin.NodeID == s.relay.ID
		s.Stream.SetSettings(received.Settings)
	} else if order == 0 {
		s.extendAliveTime(received.AliveTime)
	}
	if order > 0 || s.route.IsLive(now) != wasLive {
		s.handleRouteChange(now)
	}
	s.updateLink(now)
	s.updatePublications(now)
}

func (s *Source) extendAliveTime(aliveTime time.Time) {
	s.route.AliveTime = transport.PickLater(s.route.AliveTime, aliveTime)
}

func (s *Source) handleRouteChange(now time.Time) {
	s.changeTime = now
	s.enforceShowEnd()
	s.updateLink(now)
	s.onRouteChange(now)
}

// RemoveEndedFrames precedes each new reader of Stream, who must get no frame of a publisher who has gone.
func (s *Source) RemoveEndedFrames(now time.Time) {
	s.enforceShowEnd()
	s.clearUnlessLive(now)
}

func (s *Source) clearUnlessLive(now time.Time) {
	// An active publisher's positions continue from the cache, also if its route has expired during a pause.
	if s.active == nil && s.route.Generation != 0 && !s.route.IsLive(now) {
		s.Stream.Clear()
	}
}

// IsEndedByOperator reports whether an end of the show covered the route's publisher at the latest Update. Its origin may
// not know that yet.
func (s *Source) IsEndedByOperator() bool { return s.isEndedByOperator }

// enforceShowEnd does not wait for the origin, which may be dead or may not have learned of the end.
func (s *Source) enforceShowEnd() {
	if s.route.Generation != 0 {
		s.isEndedByOperator = s.relay.FindEnd.isEnded(s.route.Show, s.route.Parent, s.route.TokenIssuedAt)
	}
	if s.isEndedByOperator {
		s.Stream.EndGeneration(s.route.Generation)
	}
}
