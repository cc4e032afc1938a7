package state

import (
	"slices"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// ShowInfo is what the backend may know of a show.
type ShowInfo struct {
	Show  string            `cbor:"1,keyasint"`
	State control.ShowState `cbor:"2,keyasint"`
	// Settings are the backend's, over the claims of the source.
	Settings shows.Settings `cbor:"3,keyasint,omitzero"`
	// Subject and Region are those of the latest publisher that was on air.
	Subject string `cbor:"4,keyasint,omitzero"`
	Region  string `cbor:"5,keyasint,omitzero"`
	// IsOriginUnreachable means that the show is host_reconnecting, but may be on air in Region.
	IsOriginUnreachable bool `cbor:"6,keyasint,omitzero"`
	// LatestCueTime is the PostTime of the latest cue that is held, or 0.
	LatestCueTime int64 `cbor:"7,keyasint,omitzero"`
}

// GetShowInfo has the state not_started for an unknown show.
func (s *State) GetShowInfo(name string) ShowInfo { return s.describeShow(name, s.findShow(name)) }

func (s *State) describeShow(name string, sh *show) ShowInfo {
	info := ShowInfo{Show: name, State: sh.State, Subject: sh.Live.Subject, Region: sh.Region}
	if sh.State != control.ShowStateEnded {
		info.Settings = sh.Live.Settings
	}
	info.Settings = sh.Patch.Values.Apply(info.Settings)
	if region := s.findLostRegion(sh, s.Time, s.Time); region != "" && sh.State == control.ShowStateHostReconnecting {
		info.Region, info.IsOriginUnreachable = region, true
	}
	if len(sh.Cues) > 0 {
		info.LatestCueTime = sh.Cues[len(sh.Cues)-1].PostTime
	}
	return info
}

// ListShows returns up to limit shows whose names follow after, in order. It omits guests, and those with neither a
// state nor settings.
func (s *State) ListShows(after string, limit int) (infos []ShowInfo) {
	s.shows.Ascend(after, func(name string, sh *show) bool {
		if name != after && len(infos) < limit && sh.Live.Parent == "" && (sh.State != control.ShowStateNotStarted || sh.Patch.getTime() != 0) {
			infos = append(infos, s.describeShow(name, sh))
		}
		return len(infos) < limit
	})
	return infos
}

// ListNodes returns the nodes of region whose session is open, or has expired within an hour, in no order.
func (s *State) ListNodes(now int64, region string) (nodes []Node) {
	for _, session := range s.Sessions {
		if node := session.Node; node.Region == region && (node.LossTime == 0 || now-node.LossTime < lostNodeRetention) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListSessions returns the session of each connection of the show.
func (s *State) ListSessions(name string) (sessions []SessionID) {
	for _, c := range s.findShow(name).Connections {
		sessions = append(sessions, c.Session)
	}
	return sessions
}

// FindOrigin returns the session and the region of the show's source. Without a source, region is that of a relay
// which may only be cut off, or "".
func (s *State) FindOrigin(name string) (session SessionID, region string) {
	sh := s.findShow(name)
	if source := sh.findConnection(sh.Source); source != nil {
		return source.Session, s.Sessions[source.Session].Node.Region
	}
	if sh.State == control.ShowStateHostReconnecting {
		return 0, s.findLostRegion(sh, s.Time, 0)
	}
	return 0, ""
}

// MakeDecision returns the show's state for the relay with session. Later commands do not change the result.
func (s *State) MakeDecision(name string, session SessionID) succession.Decision {
	sh := s.findShow(name)
	decision := succession.Decision{
		Show: name, Revision: sh.Revision, Source: sh.Source, EndMessage: sh.End.Message, Patch: sh.Patch.Values,
		Connections: map[succession.ConnectionID]succession.CloseReason{},
		Cues:        slices.DeleteFunc(slices.Clone(sh.Cues), func(c cue.Cue) bool { return c.Expiry*millisecond <= s.Time }),
	}
	_, decision.WaitingPublishers = s.findPrimary(sh)
	for _, c := range sh.Connections {
		if c.Session == session {
			decision.Connections[c.Connection] = c.CloseReason
		}
	}
	return decision
}

// Statistics are the sizes of a State.
type Statistics struct {
	ShowCount, PendingEventCount, CueSize int
	// DroppedEventCount counts the events that were not delivered within their lifetime, or the outbox's limit.
	DroppedEventCount uint64
}

// GetStatistics takes constant time.
func (s *State) GetStatistics() Statistics {
	return Statistics{s.shows.Len(), s.outbox.Len(), s.cueSize, s.DroppedEventCount}
}
