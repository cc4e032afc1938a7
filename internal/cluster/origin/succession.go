package origin

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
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
	// IsStandby marks a host who is the source only while no other delivers.
	IsStandby bool
	// OfferTime is when the host asked to connect.
	OfferTime time.Time
}

func (h *Host) tokenDigest() TokenDigest {
	return TokenDigest(binary.BigEndian.Uint64(h.Identity.TokenHash[:]))
}

// AddHost makes host the source, and replaces the previous one on any relay. A standby waits instead, and so does a
// host whose token was just replaced: two encoders that reconnect by themselves would replace each other without end.
// The caller starts the result's Run. onClose is called by its Close, without Relay.Lock.
func (s *Source) AddHost(now time.Time, host Host, onClose func()) *Publication {
	if previous := s.findStandby(); previous != nil && host.IsStandby {
		s.removeHost(now, previous, StateReplaced)
	}
	added := &Publication{source: s, host: host, onClose: onClose}
	added.startWaiting(now)
	s.publications = append(s.publications, added)
	switch {
	case host.IsStandby:
	case slices.Contains(s.listReplacedTokens(now), host.tokenDigest()) && !s.shouldTakeOver(now, added):
		s.relay.Logger.Warn("a replaced host has reconnected, and waits until its successor stops",
			"show", s.record.Show, "origin", s.record.OriginName)
	default:
		s.activateHost(now, added)
	}
	return added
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

func (s *Source) listReplacedTokens(now time.Time) []TokenDigest {
	if s.record.Host == nil || !s.record.IsLive(now) || now.Sub(s.record.StartTime) > reconnectWindow {
		return nil
	}
	return s.record.Host.ReplacedTokens
}

// isRegularHostSending reports whether the source is no standby, and sends media as far as this relay knows.
func (s *Source) isRegularHostSending(now time.Time) bool {
	return s.record.IsLive(now) && !s.record.Standby && s.measureMediaSilence(now) < maxFrameInterval
}

func (s *Source) shouldTakeOver(now time.Time, waiting *Publication) bool {
	if !waiting.host.IsStandby {
		return !s.isRegularHostSending(now)
	}
	waitDuration := now.Sub(waiting.waitStartTime)
	return s.record.Ended ||
		min(waitDuration, s.MeasureSilence(now)) >= standbySilenceTimeout ||
		min(waitDuration, s.measureMediaSilence(now)) >= standbyMediaTimeout
}

// outranksRecord reports whether the active host stays the source although the record has a higher generation. That
// is so if the record's host has gone or began earlier: its clock was ahead, and the lookup did not find its record.
func (s *Source) outranksRecord(now time.Time, active *Publication) bool {
	hasStartedEarlier := s.record.Host != nil && s.record.StartTime.Before(active.startTime)
	return !s.record.IsLive(now) || (hasStartedEarlier && !active.host.IsStandby)
}

func (s *Source) activateHost(now time.Time, publication *Publication) {
	host := &publication.host
	replacedTokens := s.listReplacedTokens(now)
	// A predecessor with a later offer is meant to return. See deactivateHost.
	if previous := s.record.Host; previous != nil && previous.Token != 0 && s.isRegularHostSending(now) &&
		s.record.wasOfferedBefore(host.OfferTime) {
		replacedTokens = slices.Concat([]TokenDigest{previous.Token}, replacedTokens)
	}
	publication.startTime = now
	publication.hostRecord = &HostRecord{
		Token:          host.tokenDigest(),
		TokenIssuedAt:  host.Identity.IssuedAt,
		OfferLead:      now.Sub(host.OfferTime),
		ReplacedTokens: replacedTokens[:min(len(replacedTokens), maxReplacedTokens)],
	}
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
	case s.record.Standby || s.record.wasOfferedBefore(previous.host.OfferTime):
		// An origin that was paused can start a generation from the queued frames of an abandoned connection.
		s.removeHost(now, previous, StateInterrupted)
	default:
		s.removeHost(now, previous, StateReplaced)
	}
}

// removeHost puts publication into a final state, and ends the generation if publication is its source.
func (s *Source) removeHost(now time.Time, publication *Publication, state State) {
	publication.finish(state)
	s.publications = slices.DeleteFunc(s.publications, func(other *Publication) bool { return other == publication })
	if s.active == publication {
		s.active = nil
		s.record.Ended = true
		s.handleRecordChange(now)
		s.observer.AnnounceRecord(now)
	}
}
