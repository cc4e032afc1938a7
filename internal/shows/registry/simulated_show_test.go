package registry_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// This file models encoders, routes and media. Each relay decides with succession.Situation, as origin.Source does.

const (
	routeLifetime     = 16 * time.Second
	connectionTimeout = 30 * time.Second
)

// encoder reconnects a second after its connection has ended. Without the parameter reconnect, it is then a new publisher.
type encoder struct {
	publisher     succession.Publisher
	usesReconnect bool
	isStopped     bool
	// isDecided means that a decision has named one of its connections.
	isDecided bool
	// mayWin means that the registry cannot tell its restart from a later publisher: it was absent when the next encoder
	// arrived, or its relay has crashed without reporting it.
	mayWin bool
	// relayIndex is negative for a random relay.
	relayIndex                    int
	pauseEndTime, nextConnectTime time.Time
	connection                    *connection
}

type connection struct {
	succession.Report
	encoder                  *encoder
	feed                     *feed
	mediaTime, waitStartTime time.Time
	// contactTime is since when the registry has answered its relay without delay.
	contactTime time.Time
	// startTime is that of its latest generation. quickStartCount counts those in a row that lasted under a second.
	startTime       time.Time
	quickStartCount int
	// isClosing means that the encoder has said goodbye, and isDecided that a decision has named the connection.
	isClosing, isDecided bool
}

// route is soft state, of which the highest version wins.
type route struct {
	generation int64
	sequence   int
	revision   succession.Revision
	connection *connection
	hasEnded   bool
	aliveTime  time.Time
}

// feed is one relay's part of one show.
type feed struct {
	relay                *relay
	connections          []*connection
	active               *connection
	route                route
	decision             succession.Decision
	frameTime, mediaTime time.Time
}

type simulatedShow struct {
	name     string
	feeds    [len(relayNames)]*feed
	encoders []*encoder
	// Media passes only between relays with the same value.
	mediaSides [len(relayNames)]int
	// generationTime is when a generation last started, and airTime when a source last sent, or no publisher could.
	generationTime, airTime time.Time
	// hasFixedSource means that the first encoder is the only regular publisher, and never stalls.
	hasFixedSource  bool
	operatorEndTime int64
	// random replaces that of the simulation, unless it is nil.
	random *rand.Rand
}

func (s *simulation) stepEncoder(show *simulatedShow, e *encoder) {
	if e.connection != nil && (e.connection.Status == succession.StatusClosed || e.connection.isClosing) {
		e.connection, e.nextConnectTime = nil, s.now.Add(time.Second)
	}
	f := show.feeds[cmp.Or(show.random, s.random).IntN(faultyRelayCount)]
	if e.relayIndex >= 0 {
		f = show.feeds[e.relayIndex]
	}
	if e.isStopped || e.connection != nil || s.now.Before(e.nextConnectTime) || !f.relay.isRunning() {
		return
	}
	for _, other := range show.encoders[:slices.Index(show.encoders, e)] {
		isAbsent := other.connection == nil || !other.connection.feed.relay.isRunning()
		other.mayWin = other.mayWin || isAbsent && !e.isDecided && !e.publisher.IsStandby
	}
	s.offerCount++
	offerTime := s.now.UnixMicro() + s.offerCount
	if e.publisher.ID == 0 || !e.usesReconnect {
		e.publisher.ID = succession.PublisherID(offerTime)
	}
	e.connection = &connection{
		Report:  succession.Report{Show: show.name, Connection: succession.ConnectionID(offerTime), Publisher: e.publisher, StatusTime: offerTime},
		encoder: e, feed: f, mediaTime: s.now, waitStartTime: s.now,
	}
	f.connections = append(f.connections, e.connection)
	s.log("%s: connection %d at %s, %+v, reconnect %v", show.name, offerTime, f.relay.name, e.publisher, e.usesReconnect)
}

func (s *simulation) isRouteLive(r route) bool {
	return r.connection != nil && !r.hasEnded && s.now.Sub(r.aliveTime) < routeLifetime
}

// receiveRoutes and the frames take one step.
func (s *simulation) receiveRoutes(show *simulatedShow, f *feed, routes []route) {
	for index, received := range routes {
		other := show.feeds[index].relay
		if !other.isRunning() || s.isLinkCut(other.name, f.relay.name) {
			continue
		}
		if received.generation > f.route.generation {
			f.frameTime, f.mediaTime = s.now, s.now
			if f.active != nil {
				f.active.waitStartTime, f.active = s.now, nil
			}
		}
		switch order := cmp.Or(cmp.Compare(received.generation, f.route.generation), cmp.Compare(received.sequence, f.route.sequence)); {
		case order > 0:
			f.route = received
			if origin := received.connection.feed.relay; origin.index == f.relay.index { // It dates from before a restart.
				f.route.hasEnded = true
			}
		case order == 0 && received.aliveTime.After(f.route.aliveTime):
			f.route.aliveTime = received.aliveTime
		}
	}
	if c := f.route.connection; c != nil && c.feed.active == c && c.feed.relay.isRunning() &&
		!s.isLinkCut(c.feed.relay.name, f.relay.name) && show.mediaSides[c.feed.relay.index] == show.mediaSides[f.relay.index] {
		f.frameTime, f.route.aliveTime = s.now, s.now
		if s.now.Sub(c.mediaTime) <= stepDuration {
			f.mediaTime = s.now
		}
	}
}

func (s *simulation) updateStatus(c *connection) {
	if e := c.encoder; e.connection == c && !e.isStopped && !s.now.Before(e.pauseEndTime) {
		c.mediaTime = s.now
	}
	status := succession.StatusSending
	switch silence := s.now.Sub(c.mediaTime); {
	case c.isClosing || c.encoder.connection != c && silence >= connectionTimeout:
		status = succession.StatusClosed
	case silence >= succession.SilenceTimeout:
		status = succession.StatusSilent
	case silence >= succession.InterruptionTimeout:
		status = succession.StatusInterrupted
	case silence >= succession.StallTimeout:
		status = succession.StatusStalled
	}
	if reason, isDecided := c.feed.decision.Connections[c.Connection]; reason != 0 {
		s.log("%s: the registry closes %d for reason %d", c.Show, c.Connection, reason)
		status = succession.StatusClosed
		// Its next offer gets 410.
		c.encoder.isStopped = c.encoder.isStopped || c.encoder.connection == c && c.encoder.usesReconnect
	} else if isDecided {
		c.isDecided, c.encoder.isDecided = true, true
	}
	if status != c.Status {
		c.Status, c.StatusTime = status, c.mediaTime.UnixMicro()
	}
}

func (s *simulation) describeSituation(f *feed, c *connection) succession.Situation {
	observedDuration := min(s.now.Sub(c.waitStartTime), s.now.Sub(f.relay.resumeTime))
	situation := succession.Situation{
		Connection: c.Connection, Publisher: c.Publisher.ID, IsStandby: c.Publisher.IsStandby, Decision: &f.decision,
		RouteRevision: f.route.revision, RegistrySilence: f.relay.MeasureSilence(s.now), RegistryTime: f.relay.GetTime(),
		FrameSilence: min(s.now.Sub(f.frameTime), observedDuration), MediaSilence: min(s.now.Sub(f.mediaTime), observedDuration),
	}
	if source := f.route.connection; s.isRouteLive(f.route) {
		situation.RouteStatus, situation.RouteConnection = succession.RouteLive, source.Connection
		situation.RoutePublisher, situation.IsRouteStandby = source.Publisher.ID, source.Publisher.IsStandby
	} else if f.route.hasEnded {
		situation.RouteStatus = succession.RouteEnded
	}
	return situation
}

func (f *feed) applyDecision() {
	if f.active != nil && f.decision.Source == f.active.Connection && f.decision.Revision > f.route.revision {
		f.route.revision, f.route.sequence = f.decision.Revision, f.route.sequence+1
	}
}

func (s *simulation) stepFeed(show *simulatedShow, f *feed) {
	if decision, isNew := f.relay.takeDecision(show.name); isNew && len(f.connections) > 0 {
		f.decision = decision
	}
	for _, c := range f.connections {
		s.updateStatus(c)
		if c.IsSourceSilent, c.MinRevision = false, 0; c == f.active || c.Status != succession.StatusSending {
			continue
		}
		situation := s.describeSituation(f, c)
		if !situation.ShouldStart() {
			c.IsSourceSilent, c.MinRevision = situation.FrameSilence >= succession.SourceSilenceTimeout, situation.ComputeMinRevision()
			if !c.Publisher.IsStandby && c.Connection > succession.ConnectionID(s.now.UnixMicro()) && !s.isRouteLive(f.route) {
				s.fail("%s: connection %d waits for the registry, although the show has no source", show.name, c.Connection)
			}
			continue
		}
		if f.active != nil {
			f.active.waitStartTime = s.now
		}
		s.offerCount++
		f.active, f.route = c, route{generation: s.now.UnixMicro() + s.offerCount, revision: f.route.revision, connection: c, aliveTime: s.now}
		f.applyDecision()
		if s.now.Sub(c.startTime) < time.Second {
			c.quickStartCount++
		} else {
			c.quickStartCount = 0
		}
		if c.quickStartCount > 4 {
			s.fail("%s: %d competes with another source", show.name, c.Connection)
		}
		f.frameTime, f.mediaTime, c.startTime, show.generationTime = s.now, s.now, s.now, s.now
		s.log("%s: %d starts at %s: %+v, %+v", show.name, c.Connection, f.relay.name, situation, f.decision)
	}
	f.applyDecision()
	f.connections = slices.DeleteFunc(f.connections, func(c *connection) bool {
		if f.relay.Report(c.Report); c == f.active && c.Status == succession.StatusClosed {
			f.active, f.route.hasEnded, f.route.sequence = nil, true, f.route.sequence+1
		}
		return c.Status == succession.StatusClosed
	})
	if len(f.connections) == 0 {
		f.decision = succession.Decision{}
	}
}

func (s *simulation) stepShow(show *simulatedShow) {
	var routes []route
	for index, f := range show.feeds {
		if f == nil || f.relay != s.relays[index] {
			show.replaceFeed(index, s.relays[index])
		}
		routes = append(routes, show.feeds[index].route)
	}
	for _, e := range show.encoders {
		s.stepEncoder(show, e)
	}
	isOnAir, canBeOnAir, hasLiveOrigin := false, false, false
	for _, f := range show.feeds {
		if !f.relay.isRunning() {
			continue
		}
		s.receiveRoutes(show, f, routes)
		s.stepFeed(show, f)
		for _, c := range f.connections {
			canBeOnAir = canBeOnAir || c.mediaTime.Equal(s.now)
			isOnAir, hasLiveOrigin = isOnAir || c == f.active && c.mediaTime.Equal(s.now), hasLiveOrigin || c == f.active
		}
	}
	if show.hasFixedSource {
		s.checkFixedSource(show, show.encoders[0].connection)
	}
	if isOnAir || !canBeOnAir {
		show.airTime = s.now
	}
	if outage := s.now.Sub(show.airTime); outage > maxOutage || !hasLiveOrigin && outage > maxOutageWithoutOrigin {
		s.fail("%s: a publisher has been sending for %v, and none is on air", show.name, outage)
	}
}

// checkFixedSource requires that a regular publisher is the source whenever its relay has been in contact for a while.
// Without the parameter reconnect, a second restart has a replaced token, and waits for the crashed relay's session.
func (s *simulation) checkFixedSource(show *simulatedShow, c *connection) {
	timeout := 3 * time.Second
	if !show.encoders[0].usesReconnect && show.encoders[0].relayIndex < faultyRelayCount {
		timeout += state.SessionTimeout
	}
	switch {
	case c == nil:
	case c.contactTime.IsZero() || !c.feed.relay.isRunning() || c.feed.relay.MeasureSilence(s.now) > 6*regionDelay:
		c.contactTime = s.now
	case s.now.Sub(c.contactTime) > timeout && c.Status == succession.StatusSending && c.feed.decision.Source != c.Connection:
		s.fail("%s: the source is %d, although the relay of %d is in contact", show.name, c.feed.decision.Source, c.Connection)
	}
}

// replaceFeed follows the crash of a relay.
func (show *simulatedShow) replaceFeed(index int, next *relay) {
	if crashed := show.feeds[index]; crashed != nil {
		for _, c := range crashed.connections {
			c.Status = succession.StatusClosed
			c.encoder.mayWin = c.encoder.mayWin || !c.isDecided || crashed.relay.MeasureSilence(time.Now()) > time.Second
		}
		crashed.active = nil
	}
	show.feeds[index] = &feed{relay: next}
}

// checkPublishers uses only what the encoders have done, and returns whether one of them is sending.
func (s *simulation) checkPublishers(show *simulatedShow) (hasSender bool) {
	var latestRegular *encoder
	for _, e := range show.encoders {
		isEnded := int64(e.publisher.ID) <= show.operatorEndTime
		if isEnded && !e.isStopped {
			s.fail("%s: publisher %d outlasts the operator's end", show.name, e.publisher.ID)
		}
		if hasSender = hasSender || !e.isStopped; !e.publisher.IsStandby && !isEnded {
			latestRegular = e
		}
	}
	if s.now.Sub(show.generationTime) < settleDuration-connectionTimeout-5*time.Second {
		s.fail("%s: sources alternate", show.name)
	}
	source := show.feeds[0].route.connection
	if !hasSender {
		return false
	}
	if source == nil {
		s.fail("%s: an encoder sends, but %s has no route", show.name, show.feeds[0].relay.name)
		return true
	}
	for _, f := range show.feeds {
		isCutOff := show.mediaSides[f.relay.index] != show.mediaSides[source.feed.relay.index]
		if f.route.connection != source || !isCutOff && s.now.Sub(f.mediaTime) > stepDuration ||
			len(f.connections) > 0 && f.decision.Source != source.Connection {
			s.fail("%s: %s does not play the registry's source", show.name, f.relay.name)
		}
	}
	if e := latestRegular; e != nil && !e.isStopped && source != e.connection && !source.encoder.mayWin {
		s.fail("%s: the latest encoder runs as %d, but %d is on air", show.name, e.publisher.ID, source.Connection)
	}
	return true
}
