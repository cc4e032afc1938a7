package origin

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// This file changes the states of a Source's publications.

// Host describes one connection of a publisher.
type Host struct {
	Identity auth.Identity
	// Subject, Parent and Settings are the claims of its token.
	Subject, Parent string
	Settings        shows.Settings
	// IsStandby marks a publisher that is the source only while no other delivers.
	IsStandby bool
	// OfferTime is a result of Relay.NewOfferTime.
	OfferTime time.Time
	// PreviousID is the ID of the publisher's earlier connections, or 0 for its first.
	PreviousID int64
}

// ID is the succession.PublisherID of all its connections. The client states PreviousID, and one in the future would
// outrank every later publisher.
func (h *Host) ID() int64 {
	if h.PreviousID == 0 || h.PreviousID > h.OfferTime.UnixMicro() {
		return h.OfferTime.UnixMicro()
	}
	return h.PreviousID
}

var finalStates = map[succession.CloseReason]State{
	succession.CloseReplaced: StateReplaced, succession.CloseSuperseded: StateInterrupted, succession.CloseEnded: StateEnded,
}

// AddHost adds a connection whose first frame has arrived. The result's Close calls onClose, which must call RemoveHost.
func (s *Source) AddHost(now time.Time, host Host, onClose func(*Publication)) *Publication {
	added := &Publication{source: s, onClose: onClose, mediaTime: now, waitingCache: media.NewStream()}
	added.report = succession.Report{
		Show: s.route.Show, Connection: succession.ConnectionID(host.OfferTime.UnixMicro()),
		Publisher: succession.Publisher{
			ID: succession.PublisherID(host.ID()), Token: succession.TokenDigest(binary.BigEndian.Uint64(host.Identity.TokenHash[:])),
			TokenIssuedAt: host.Identity.IssuedAt, Subject: host.Subject, IsStandby: host.IsStandby, Settings: host.Settings,
			Parent: host.Parent,
		},
		StatusTime: s.relay.Registry.GetTime().UnixMicro(),
	}
	s.publications = append(s.publications, added)
	s.distributeDecision(now)
	return added
}

// FinishLoading takes one voter's cues and settings of the show, or the zero value if none has answered. It reports whether
// publication still lacks them, and may then be called again.
func (s *Source) FinishLoading(now time.Time, publication *Publication, input succession.Decision) (isMissing bool) {
	if publication.state.IsFinal() || s.decision.Show != "" {
		return false
	}
	publication.finishLoading()
	s.decision = input
	s.distributeDecision(now)
	return input.Show == ""
}

// AwaitsPreviousFrames reports whether the show has a live route, and no frame of it has arrived.
func (s *Source) AwaitsPreviousFrames(now time.Time) bool {
	return s.route.IsLive(now) && s.lastMediaOffset.Load() == 0
}

func (s *Source) distributeDecision(now time.Time) {
	for _, publication := range s.publications {
		if s.decision.Show != "" {
			publication.setCues(s.decision.Cues)
			publication.finishLoading()
		}
	}
	s.Update(now)
}

// RemoveHost ends publication, unless it is in a final state.
func (s *Source) RemoveHost(now time.Time, publication *Publication) {
	if !publication.state.IsFinal() {
		s.removePublication(now, publication, StateClosed)
	}
}

// EvictHosts tells all publishers to connect again.
func (s *Source) EvictHosts(now time.Time) {
	for len(s.publications) > 0 {
		s.removePublication(now, s.publications[0], StateEvicted)
	}
}

// ApplyDecision takes the registry's latest state of the show.
func (s *Source) ApplyDecision(now time.Time, decision succession.Decision) {
	if len(s.publications) == 0 {
		return
	}
	for _, p := range s.publications {
		id := p.report.Publisher.ID
		if decision.Source != p.report.Connection && slices.Contains(decision.WaitingPublishers, id) && !slices.Contains(s.decision.WaitingPublishers, id) {
			s.relay.Logger.Warn("a replaced host has reconnected, and waits until its successor stops", "show", decision.Show)
		}
	}
	s.decision = decision
	s.distributeDecision(now)
}

// updatePublications is the transition function of all publications. It starts one before it closes another, so that the
// route does not end in between.
func (s *Source) updatePublications(now time.Time) {
	if len(s.publications) == 0 {
		return
	}
	s.refuseExcessGuests(now)
	for _, p := range s.publications {
		p.updateStatus(now)
		p.report.IsSourceSilent, p.report.MinRevision = false, 0
		if !p.state.IsWaiting() || p.report.Status != succession.StatusSending || s.mustClose(p) {
			continue
		}
		if situation := s.describeSituation(now, p); situation.ShouldStart() {
			s.startGeneration(now, p)
		} else {
			p.report.IsSourceSilent = situation.FrameSilence >= succession.SourceSilenceTimeout
			p.report.MinRevision = situation.ComputeMinRevision()
		}
	}
	if s.active != nil {
		s.updateOwnRoute(now)
		s.updateGuests(now)
	}
	// A removal moves only the later elements.
	for _, p := range slices.Backward(s.publications) {
		if reason := s.decision.Connections[p.report.Connection]; reason != 0 {
			s.removePublication(now, p, cmp.Or(finalStates[reason], StateInterrupted))
		} else {
			p.sendReport()
		}
	}
}

func (s *Source) mustClose(p *Publication) bool {
	publisher := &p.report.Publisher
	return s.relay.FindEnd.isEnded(s.route.Show, publisher.Parent, publisher.TokenIssuedAt) || s.decision.Connections[p.report.Connection] != 0
}

func (s *Source) describeSituation(now time.Time, p *Publication) succession.Situation {
	situation := succession.Situation{
		Connection: p.report.Connection, Publisher: p.report.Publisher.ID, IsStandby: p.report.Publisher.IsStandby,
		Decision:      &s.decision,
		RouteRevision: s.route.Revision, RouteConnection: s.route.Connection, RoutePublisher: s.route.Publisher,
		IsRouteStandby:  s.route.IsStandby,
		FrameSilence:    s.relay.pauses.limitSilence(now, s.MeasureSilence(now)),
		MediaSilence:    s.relay.pauses.limitSilence(now, s.MeasureMediaSilence(now)),
		RegistrySilence: s.relay.Registry.MeasureSilence(now), RegistryTime: s.relay.Registry.GetTime(),
	}
	if s.route.HasEnded || s.IsEndedByOperator() {
		situation.RouteStatus = succession.RouteEnded
	} else if s.route.IsLive(now) {
		situation.RouteStatus = succession.RouteLive
		situation.IsMediaPathCut = p.state == StateDisplaced && !s.loadTime(&s.lastFrameOffset).After(s.changeTime) &&
			!s.route.IsSilent && now.Sub(s.route.AliveTime) < succession.SilenceTimeout
	}
	return situation
}

// startGeneration gives publication a generation above every position that this relay knows.
func (s *Source) startGeneration(now time.Time, publication *Publication) {
	if s.decision.Show == "" && s.active != publication && !s.isEndedByOperator {
		publication.setCues(cue.RecoverCues(s.Stream.ListStartFrames(), time.Duration(s.relay.registryLead.Load())))
	}
	if s.active != nil && s.active != publication {
		s.displaceActive(now)
	}
	publisher, previous := &publication.report.Publisher, &s.route
	firstPosition := max(media.Position(now.UnixMilli()), previous.ComputePositionLimit(now), s.Stream.HighestPosition()+1)
	next := route.Entry{StartTime: now, Route: route.Route{
		Show: previous.Show, Generation: media.Generation(firstPosition), Revision: previous.Revision,
		Publisher: publisher.ID, Connection: publication.report.Connection, TokenIssuedAt: publisher.TokenIssuedAt,
		Settings: publisher.Settings, IsStandby: publisher.IsStandby, Parent: publisher.Parent,
	}}
	describeGuest(&next.Route, &previous.Route, publisher.Subject)
	if previous.Publisher == publisher.ID {
		next.Settings = previous.Settings // They include the backend's, which only the registry could repeat.
	} else if publisher.IsStandby {
		s.relay.Logger.Warn("standby feed takes over", "show", next.Show)
	} else if previous.IsStandby && previous.IsLive(now) {
		s.relay.Logger.Info("a host takes the show from its standby", "show", next.Show)
	}
	s.active = publication
	s.publishRoute(now, s.completeRoute(next))
	s.handleRouteChange(now)
	s.updateGuests(now)
	publication.startGeneration(now, s.route.Generation)
}

// updateOwnRoute requires an active publication.
func (s *Source) updateOwnRoute(now time.Time) {
	if s.route.IsNearPositionLimit(now, s.Stream.HighestPosition()) {
		s.startGeneration(now, s.active)
	} else if next := s.completeRoute(s.route); next.Route != s.route.Route {
		s.publishRoute(now, next)
	}
}

// completeRoute returns entry, the route of the active publication, with its status and the registry's decision.
func (s *Source) completeRoute(entry route.Entry) route.Entry {
	entry.IsSilent = s.active.report.Status >= succession.StatusSilent
	if s.decision.Show != "" {
		entry.Settings = s.decision.Patch.Apply(s.active.report.Publisher.Settings)
	}
	entry.Settings = s.inheritSettings(entry.Parent, entry.Settings)
	if s.decision.Source == entry.Connection {
		entry.Revision = max(entry.Revision, s.decision.Revision)
	}
	return entry
}

func (s *Source) publishRoute(now time.Time, entry route.Entry) {
	s.route = s.relay.Routes.Publish(now, entry)
	s.Stream.SetSettings(entry.Settings)
}

// displaceActive precedes the change to another's route. The connection stays, because only the registry closes one. If it
// is still sending, it keeps its frames, and so can return without waiting for a keyframe.
func (s *Source) displaceActive(now time.Time) {
	var frames []*media.Frame
	if s.active.updateStatus(now); s.active.report.Status == succession.StatusSending {
		frames = s.Stream.ListStartFrames()
	}
	s.active.markDisplaced(frames)
	s.active = nil
}

// removePublication puts publication into a final state, and ends the route if publication is its source.
func (s *Source) removePublication(now time.Time, publication *Publication, state State) {
	publication.finish(now, state)
	s.publications = slices.DeleteFunc(s.publications, func(other *Publication) bool { return other == publication })
	if len(s.publications) == 0 {
		s.decision = succession.Decision{}
	}
	if s.active == publication {
		s.active = nil
		s.endOwnRoute(now)
	}
}

func (s *Source) endOwnRoute(now time.Time) {
	ended := s.route
	ended.HasEnded = true
	s.publishRoute(now, ended)
	s.handleRouteChange(now)
}

// HasActiveHost reports whether this relay is the origin.
func (s *Source) HasActiveHost() bool { return s.active != nil }

// HasStandby reports whether this relay holds a standby, or another publisher that waits.
func (s *Source) HasStandby() bool {
	return slices.ContainsFunc(s.publications, func(p *Publication) bool { return p.report.Publisher.IsStandby || p != s.active })
}

// AppendCaches appends Stream and the caches of the waiting publishers.
func (s *Source) AppendCaches(streams []*media.Stream) []*media.Stream {
	for _, publication := range s.publications {
		if publication != s.active {
			streams = append(streams, publication.waitingCache)
		}
	}
	return append(streams, s.Stream)
}

// AppendHeartbeatIfDue must be called every HeartbeatPollInterval while an active publisher has a subscriber.
func (s *Source) AppendHeartbeatIfDue(now time.Time) {
	if s.active != nil && now.Sub(s.loadTime(&s.lastFrameOffset)) > HeartbeatInterval-HeartbeatPollInterval {
		s.active.mutex.Lock()
		defer s.active.mutex.Unlock()
		s.active.appendHeartbeat(now)
	}
}
