package origin

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

// This file decides which of a show's hosts is its source.

const (
	// positionMargin covers one RemoteRefreshInterval at 400 frames a second, the highest rate of Opus.
	positionMargin = 2000
	// A standby takes over after standbySilenceTimeout without any frame, which exceeds every
	// re-parenting, or after standbyMediaTimeout with only heartbeats.
	standbySilenceTimeout = 1500 * time.Millisecond
	standbyMediaTimeout   = 3 * time.Second
	// maxFrameInterval is the longest gap in the media of a host that counts as sending. It covers 1 frame a second.
	maxFrameInterval = 1500 * time.Millisecond
	// reconnectWindow is the time after a replacement in which a connection with the replaced token counts as an
	// encoder's automatic reconnect, and not as an operator's choice.
	reconnectWindow = time.Minute
	// maxReplacedTokens keeps a record within one datagram.
	maxReplacedTokens = 4
)

// Host describes one connection of a host.
type Host struct {
	Identity auth.Identity
	Settings shows.Settings
	// IsStandby marks a host who is the source only while no other delivers.
	IsStandby bool
	// OfferTime is when the host asked to connect.
	OfferTime time.Time
	// PreviousID is the ID of the host's earlier connections, or 0 for its first.
	PreviousID int64
	// HadReplacedToken is true for a reconnection if the token may have just been replaced at the host's first offer.
	// It keeps the order of hosts when all relays have lost the record.
	HadReplacedToken bool
}

// ID is the same for all connections of one host: the time of its first offer, in Unix microseconds.
func (h *Host) ID() int64 { return cmp.Or(h.PreviousID, h.OfferTime.UnixMicro()) }

func (h *Host) isReconnection() bool { return h.PreviousID != 0 }

func (h *Host) tokenDigest() TokenDigest {
	return TokenDigest(binary.BigEndian.Uint64(h.Identity.TokenHash[:]))
}

// AddHost makes host the source, and replaces the previous one on any relay. A standby waits instead, and so does a
// host whose token was just replaced: two encoders that reconnect by themselves would replace each other without end.
// A host who reconnects while a later one is sending gets StateReplaced.
// The caller starts the result's Run. onClose is called by its Close, without Relay.Lock.
func (s *Source) AddHost(now time.Time, host Host, onClose func()) *Publication {
	added := &Publication{source: s, host: host, onClose: onClose, lastPollTime: now}
	if previous := s.findStandby(); previous != nil && host.IsStandby {
		if host.isReconnection() && host.ID() < previous.host.ID() {
			added.finish(StateReplaced)
			return added
		}
		s.removeHost(now, previous, pickFinalState(previous.host.ID() != host.ID()))
	}
	added.startWaiting(now)
	s.publications = append(s.publications, added)
	order := s.record.getHostOrder()
	isReturning := host.ID() == order.LeaderID || host.ID() == order.SourceID
	added.hasReplacedToken = !isReturning && (host.HadReplacedToken || s.record.listsReplacedToken(now, &host))
	// Without a known leader, the earlier of two such hosts may be the leader for which the other has waited.
	mayBeLeader := order.LeaderID == 0 && host.ID() < order.SourceID
	switch {
	case host.IsStandby:
	case !isReturning && order.isSuperseded(&host) && s.isRegularHostSending(now):
		s.removeHost(now, added, StateReplaced)
		s.recordReplacedToken(now, host.tokenDigest())
	case added.hasReplacedToken && !mayBeLeader && !s.shouldTakeOver(now, added):
		s.relay.Logger.Warn("a replaced host has reconnected, and waits until its successor stops",
			"show", s.record.Show, "origin", s.record.OriginName)
	default:
		s.activateHost(now, added)
	}
	return added
}

func pickFinalState(isReplaced bool) State {
	if isReplaced {
		return StateReplaced
	}
	return StateInterrupted
}

func (s *Source) findStandby() *Publication {
	for _, publication := range s.publications {
		if publication.host.IsStandby {
			return publication
		}
	}
	return nil
}

// HasActiveHost reports whether this relay is the origin.
func (s *Source) HasActiveHost() bool { return s.active != nil }

// HasStandby reports whether this relay holds a standby, or another host who waits.
func (s *Source) HasStandby() bool {
	return slices.ContainsFunc(s.publications, func(p *Publication) bool { return p.host.IsStandby || p != s.active })
}

// AppendCaches appends Stream and the caches of the waiting hosts.
func (s *Source) AppendCaches(streams []*media.Stream) []*media.Stream {
	for _, publication := range s.publications {
		if publication != s.active {
			streams = append(streams, publication.waitingCache)
		}
	}
	return append(streams, s.Stream)
}

// EvictHosts tells all hosts to connect again.
func (s *Source) EvictHosts(now time.Time) {
	for len(s.publications) > 0 {
		s.removeHost(now, s.publications[0], StateEvicted)
	}
}

// isRegularHostSending reports whether the source is no standby, and sends media as far as this relay knows.
func (s *Source) isRegularHostSending(now time.Time) bool {
	return s.record.IsLive(now) && !s.record.Standby && s.measureMediaSilence(now) < maxFrameInterval &&
		!s.isRecordEndedByOperator()
}

// isRecordEndedByOperator can be true for a live record, whose origin has not learned of the end.
func (s *Source) isRecordEndedByOperator() bool {
	return s.record.IsEndedByOperator(s.relay.IsShowEnded)
}

func (s *Source) shouldTakeOver(now time.Time, waiting *Publication) bool {
	if !waiting.host.IsStandby {
		return !s.isRegularHostSending(now) || waiting.hostRecord != nil && s.isSubstitutedByRecord(waiting) ||
			s.record.Host != nil && s.record.Host.Token != waiting.host.tokenDigest() &&
				!waiting.host.isReconnection() && waiting.mayBeLeadersEncoder(now, s.record.Host.Order)
	}
	waitDuration := now.Sub(waiting.waitStartTime)
	return s.record.Ended ||
		min(waitDuration, s.MeasureSilence(now)) >= standbySilenceTimeout ||
		min(waitDuration, s.measureMediaSilence(now)) >= standbyMediaTimeout
}

// mustDeferRecord reports whether received has to wait for its next announcement. After a pause of this process, the
// active host's frames have yet to be read or may be old, so they do not tell whether it outranks a standby or a host
// who has gone.
func (s *Source) mustDeferRecord(now time.Time, received *Announcement) bool {
	hasGone := received.Ended || received.Lifetime == 0 || received.IsEndedByOperator(s.relay.IsShowEnded)
	return (hasGone || received.Standby && !s.active.host.IsStandby) && s.active.wasRecentlyPaused(now)
}

// outranksRecord reports whether the active host stays the source although the record has a higher generation.
func (s *Source) outranksRecord(now time.Time, active *Publication) bool {
	own, other := active.hostRecord.Order, s.record.getHostOrder()
	switch {
	case !s.record.IsLive(now), s.isOnlyRecordEnded(active), s.hasRecordMissedReplacement(active):
		// A connection that its host has abandoned must not bring the show back.
		return s.measureHostSilence(now) < hostSilenceTimeout
	case active.host.IsStandby:
		return false
	case s.record.Standby:
		return s.measureAge(now, &s.lastMediaOffset) < maxFrameInterval
	default:
		return s.hasRecordStartedBefore(active) ||
			other.IsResumed && other.SourceID != own.SourceID && other.getSourceRank() < own.getSourceRank()
	}
}

// isOnlyRecordEnded reports whether an operator's end covers the record's host, and not that of publication.
func (s *Source) isOnlyRecordEnded(publication *Publication) bool {
	return s.isRecordEndedByOperator() && !s.relay.IsShowEnded(s.record.Show, publication.host.Identity)
}

// hasRecordMissedReplacement reports whether the record's host became a leader without knowing that active had just
// replaced its token.
func (s *Source) hasRecordMissedReplacement(active *Publication) bool {
	own, other := active.hostRecord, s.record.Host
	isLeader := func(order HostOrder) bool { return order.isKnown() && order.SourceID == order.LeaderID }
	replacementTime := active.startTime.Add(own.Order.getReplacementOffset())
	if other == nil || !isLeader(own.Order) || !isLeader(other.Order) || own.Token == other.Token {
		return false
	}
	if s.hasStartedDuringPriorConnection(active) {
		return true
	}
	return slices.Contains(own.ReplacedTokens, other.Token) && s.record.StartTime.Sub(replacementTime) <= reconnectWindow &&
		// If each lists the other's token, the later replacement holds. Two copies of one list have nearly one time.
		(!slices.Contains(other.ReplacedTokens, own.Token) ||
			s.record.StartTime.Add(other.Order.getReplacementOffset()+RemoteRefreshInterval).Before(replacementTime))
}

// hasRecordStartedBefore reports whether the record's host is certain to precede active: its clock was ahead, and the
// lookup did not find its record. A delay can only make a record seem to have started later.
func (s *Source) hasRecordStartedBefore(active *Publication) bool {
	own := active.hostRecord.Order
	isArrival := !active.host.isReconnection() && own.SourceID == own.LeaderID
	return s.record.Host != nil && s.record.StartTime.Before(active.startTime) &&
		(isArrival || own.SourceID == s.record.Host.Order.SourceID)
}

// raiseGeneration keeps the active host as the source, above a record that it outranks.
func (s *Source) raiseGeneration(now time.Time) {
	raised := *s.active.hostRecord
	raised.Order.IsResumed = true
	isOriginUninformed := s.isOnlyRecordEnded(s.active) || s.hasRecordMissedReplacement(s.active)
	if isOriginUninformed {
		// Such an origin yields only to a later start.
		raised.Order.ReplacementAgeMillis += now.Sub(s.active.startTime).Milliseconds()
		s.active.startTime = now
	}
	other := s.record.getHostOrder()
	if other.LeaderID != raised.Order.LeaderID && (isOriginUninformed || s.hasRecordStartedBefore(s.active)) {
		raised.Order.LeaderRank = max(raised.Order.LeaderRank, other.LeaderRank+1)
	}
	s.active.hostRecord = &raised
	s.startGeneration(now, s.active)
}

func (s *Source) activateHost(now time.Time, publication *Publication) {
	publication.startTime = now
	publication.hostRecord = s.makeHostRecord(now, publication)
	s.startGeneration(now, publication)
}

// startGeneration gives publication a generation above every position that this relay knows.
func (s *Source) startGeneration(now time.Time, publication *Publication) {
	firstPosition := max(media.Position(now.UnixMilli()), s.record.PositionLimit, s.Stream.HighestPosition()+1)
	self := s.relay.Members.GetSelf()
	s.record = CachedRecord{Expiry: now.Add(RecordLifetime), StartTime: publication.startTime, Record: Record{
		Show:            s.record.Show,
		Generation:      media.Generation(firstPosition),
		PositionLimit:   firstPosition + positionMargin,
		Origin:          s.relay.ID,
		OriginName:      self.Name,
		MediaAddress:    self.PickInternalAddress(),
		BackboneAddress: self.PickBackboneAddress(),
		LinkVersion:     self.LinkVersion,
		Standby:         publication.host.IsStandby,
		OfferTime:       publication.host.OfferTime.UnixMicro(),
		Host:            publication.hostRecord,
		Settings:        publication.host.Settings,
	}}
	if s.active != publication {
		s.deactivateHost(now)
	}
	s.active = publication
	s.handleRecordChange(now)
	publication.startGeneration(now, s.record.Generation)
	s.observer.AnnounceRecord(now)
}

// deactivateHost stops the active host, if there is one, after the record has passed to another.
func (s *Source) deactivateHost(now time.Time) {
	previous := s.active
	s.active = nil
	switch {
	case previous == nil:
	case previous.host.IsStandby:
		previous.startWaiting(now)
	case s.isSubstitutedByRecord(previous):
		// Not every encoder reconnects, so the connection stays. Its next frame counts as a reconnection.
		previous.host.PreviousID = previous.host.ID()
		previous.startWaiting(now)
	default:
		s.removeHost(now, previous, pickFinalState(s.isReplacedByRecord(previous)))
	}
}

// isSubstitutedByRecord reports whether the record's host plays only until the regular host previous returns.
func (s *Source) isSubstitutedByRecord(previous *Publication) bool {
	order := s.record.getHostOrder()
	return s.record.Standby || order.LeaderID == previous.host.ID() && order.SourceID != order.LeaderID
}

// isReplacedByRecord reports whether the record's host is a later one than previous. Otherwise previous should return.
func (s *Source) isReplacedByRecord(previous *Publication) bool {
	own, other := previous.hostRecord.Order, s.record.getHostOrder()
	switch {
	case s.isOnlyRecordEnded(previous):
		return false
	case !other.isKnown():
		// An origin that was paused can start a generation from the queued frames of an abandoned connection.
		return !s.record.wasOfferedBefore(previous.host.OfferTime)
	default:
		return other.SourceID != own.SourceID && other.getSourceRank() >= own.getSourceRank()
	}
}

// removeHost puts publication into a final state, and ends the generation if publication is its source.
func (s *Source) removeHost(now time.Time, publication *Publication, state State) {
	publication.finish(state)
	s.publications = slices.DeleteFunc(s.publications, func(other *Publication) bool { return other == publication })
	if s.active == publication {
		s.dropUnannouncedLifetime(now)
		s.active = nil
		s.record.Ended = true
		s.handleRecordChange(now)
		s.observer.AnnounceRecord(now)
	}
}
