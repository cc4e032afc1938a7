package succession

import "time"

const (
	// StallTimeout is the longest gap in the media of a publisher that counts as sending. It covers 1 frame a second, and
	// exceeds every re-parenting.
	StallTimeout = 1500 * time.Millisecond
	// InterruptionTimeout and SilenceTimeout lead to the statuses of those names.
	InterruptionTimeout = 3 * time.Second
	SilenceTimeout      = 5 * time.Second
	// SourceSilenceTimeout sets Report.IsSourceSilent.
	SourceSilenceTimeout = 1250 * time.Millisecond
	// InputTimeout is the longest delay of a publisher's start while no voter is known to be alive.
	InputTimeout = 400 * time.Millisecond
	// RegistryTimeout is how long a relay waits for the registry before it acts alone.
	RegistryTimeout = time.Second
)

// RouteStatus is what a relay knows of a show's latest route.
type RouteStatus uint8

const (
	// RouteAbsent includes a route that has expired.
	RouteAbsent RouteStatus = iota
	// RouteEnded has been ended by its origin or by an operator.
	RouteEnded
	RouteLive
)

// Situation is what a relay knows about a connection that sends and is not the source.
type Situation struct {
	Connection ConnectionID
	Publisher  PublisherID
	IsStandby  bool
	// Decision is the latest for the show, or zero.
	Decision *Decision

	RouteStatus RouteStatus
	// These describe a live route.
	RouteRevision   Revision
	RouteConnection ConnectionID
	RoutePublisher  PublisherID
	IsRouteStandby  bool

	// FrameSilence is the time without any frame of the source, and MediaSilence that with at most heartbeats.
	FrameSilence, MediaSilence time.Duration
	// IsMediaPathCut means that the route has displaced the connection and has brought no frame since, although its
	// origin says that its publisher sends. To take the show back would only make the two alternate.
	IsMediaPathCut bool
	// RegistrySilence is for how long the registry has owed an answer.
	RegistrySilence time.Duration
	// RegistryTime is the present time on its clock.
	RegistryTime time.Time
}

// ShouldStart reports whether the relay makes the connection the source. Only the registry takes a show from a regular
// publisher that is sending, and nobody waits for the registry to start or to reconnect.
func (s *Situation) ShouldStart() bool {
	_, isDecided := s.Decision.Connections[s.Connection]
	isLive := s.RouteStatus == RouteLive
	isReconnection := isLive && s.RoutePublisher == s.Publisher && s.RouteConnection < s.Connection
	isVacant := !isLive || s.MediaSilence >= StallTimeout && !s.IsMediaPathCut
	switch {
	case s.Decision.Source == s.Connection && (!isLive || s.Decision.Revision > s.RouteRevision):
		return true
	case !isDecided && (isReconnection || isVacant && !s.IsStandby):
		return true
	case s.RegistrySilence < RegistryTimeout:
		return false
	case s.IsStandby:
		return s.RouteStatus == RouteEnded || !s.IsMediaPathCut && (s.FrameSilence >= StallTimeout || s.MediaSilence >= InterruptionTimeout)
	default:
		// A revision is a time in milliseconds. One from within the silence shows that the registry works, and would give the
		// show back to the standby each time.
		isRouteUpheld := int64(s.RouteRevision) > s.RegistryTime.Add(-s.RegistrySilence).UnixMilli()
		return isVacant || s.IsRouteStandby && !isRouteUpheld
	}
}

// ComputeMinRevision returns Report.MinRevision for a connection that does not start.
func (s *Situation) ComputeMinRevision() Revision {
	if s.Decision.Source != s.Connection {
		return 0
	}
	return s.RouteRevision + 1
}
