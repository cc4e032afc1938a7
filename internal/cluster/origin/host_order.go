package origin

import (
	"slices"
	"time"
)

// HostOrder orders a show's hosts. It passes from each generation to the next, so a reconnection, a standby or a delayed
// message does not change it. It is zero if the record has passed through a node that predates it.
//
// The leader is the latest regular host. Any other source is a substitute, which plays until the leader returns.
type HostOrder struct {
	// SourceID and LeaderID are values of Host.ID.
	SourceID    int64       `json:"source"`
	LeaderID    int64       `json:"leader,omitempty"`
	LeaderToken TokenDigest `json:"token,omitempty"`
	// LeaderRank is LeaderID, or more if an earlier leader's clock was ahead.
	LeaderRank int64 `json:"rank,omitempty"`
	// ReplacementAgeMillis is the time from the latest addition to ReplacedTokens until the source's start. It is
	// negative for an addition after that start.
	ReplacementAgeMillis int64 `json:"age_ms,omitempty"`
	// IsResumed is false if the generation began with its host's first connection.
	IsResumed bool `json:"resumed,omitempty"`
	// PriorStartMillis and PriorEndMillis are the ages, at the source's start, of the start and end of its token's
	// preceding connection, up to reconnectWindow. They are valid unless IsResumed.
	PriorStartMillis int64 `json:"prior_start_ms,omitempty"`
	PriorEndMillis   int64 `json:"prior_end_ms,omitempty"`
}

func (o HostOrder) isKnown() bool { return o.SourceID != 0 }

// getReplacementOffset returns the time of the latest change of ReplacedTokens, relative to the source's start.
func (o HostOrder) getReplacementOffset() time.Duration {
	return -time.Duration(o.ReplacementAgeMillis) * time.Millisecond
}

func (o HostOrder) getSourceRank() int64 {
	if o.SourceID == o.LeaderID {
		return o.LeaderRank
	}
	return o.LeaderRank - 1
}

func (r *Record) getHostOrder() HostOrder {
	if r.Host == nil {
		return HostOrder{}
	}
	return r.Host.Order
}

// isSuperseded reports whether host is reconnecting, and another has become the leader since its first connection.
func (o HostOrder) isSuperseded(host *Host) bool {
	return host.isReconnection() && host.ID() != o.LeaderID && host.ID() < o.LeaderRank
}

// measureReplacementAge returns 0 for a record of 0.3.0, whose relays do not call renewReplacedTokens.
func (c *CachedRecord) measureReplacementAge(now time.Time) time.Duration {
	if !c.getHostOrder().isKnown() {
		return 0
	}
	return now.Sub(c.StartTime) - c.getHostOrder().getReplacementOffset()
}

// measureConnectionAges returns HostOrder.PriorStartMillis and PriorEndMillis for a host with token that starts now.
func (c *CachedRecord) measureConnectionAges(now time.Time, token TokenDigest) (startMillis, endMillis int64) {
	endAge := now.Sub(c.AliveTime())
	if !c.getHostOrder().isKnown() || c.Host.Token != token || c.Standby || !c.MediaAddress.IsValid() || endAge > reconnectWindow {
		return 0, 0
	}
	return min(now.Sub(c.StartTime), reconnectWindow).Milliseconds(), endAge.Milliseconds()
}

// hasStartedDuringPriorConnection reports whether active would have replaced the token of the record's host, had its
// relay known of that token's preceding connection. A reconnection or a restart of active does not count.
func (s *Source) hasStartedDuringPriorConnection(active *Publication) bool {
	own, other := active.hostRecord, s.record.Host
	ageMillis := s.record.StartTime.Sub(active.startTime).Milliseconds()
	return !own.Order.IsResumed && own.Order.PriorStartMillis == 0 && !slices.Contains(other.ReplacedTokens, own.Token) &&
		!other.Order.IsResumed && other.Order.PriorEndMillis < ageMillis && ageMillis < other.Order.PriorStartMillis
}

// listsReplacedToken reports whether host must wait for the host that has replaced its token. A host who began to wait
// within reconnectWindow also waits after each reconnection.
func (c *CachedRecord) listsReplacedToken(now time.Time, host *Host) bool {
	return c.Host != nil && slices.Contains(c.Host.ReplacedTokens, host.tokenDigest()) &&
		(host.isReconnection() || c.measureReplacementAge(now) <= reconnectWindow)
}

// mayBeLeadersEncoder reports whether the waiting host has the leader's token, unless both have been sending.
func (p *Publication) mayBeLeadersEncoder(now time.Time, order HostOrder) bool {
	return p.host.tokenDigest() == order.LeaderToken && now.Sub(p.waitStartTime) <= 2*maxFrameInterval
}

// makeHostRecord returns the HostRecord with which publication follows the present record.
func (s *Source) makeHostRecord(now time.Time, publication *Publication) *HostRecord {
	host, previous := &publication.host, s.record.getHostOrder()
	if !previous.isKnown() && s.record.Host != nil && !s.record.Standby {
		previous.LeaderToken = s.record.Host.Token
	}
	next := &HostRecord{
		Token: host.tokenDigest(), TokenIssuedAt: host.Identity.IssuedAt, OfferLead: now.Sub(host.OfferTime), Order: previous,
	}
	next.Order.SourceID = host.ID()
	isSubstitute := host.IsStandby || previous.isSuperseded(host) ||
		host.ID() != previous.LeaderID && host.ID() == previous.SourceID ||
		publication.hasReplacedToken && !publication.mayBeLeadersEncoder(now, previous)
	if previous.SourceID == previous.LeaderID && s.isOnlyRecordEnded(publication) {
		isSubstitute = host.IsStandby // The leader cannot return.
	}
	next.Order.IsResumed = isSubstitute || host.isReconnection()
	if s.record.Host != nil {
		next.ReplacedTokens = s.record.Host.ReplacedTokens
		next.Order.ReplacementAgeMillis = s.record.measureReplacementAge(now).Milliseconds()
	}
	next.Order.PriorStartMillis, next.Order.PriorEndMillis = s.record.measureConnectionAges(now, next.Token)
	if isSubstitute {
		return next
	}
	// A predecessor with a later offer is meant to return. Its age alone may be the delay of its announcement.
	isEarlierOffer := s.record.Host != nil && !s.record.wasOfferedBefore(host.OfferTime) &&
		(!previous.isKnown() || host.ID() < previous.LeaderID)
	if !isEarlierOffer {
		s.addReplacedTokens(now, next)
	}
	if host.ID() != previous.LeaderID {
		next.Order.LeaderRank = host.ID()
		if !isEarlierOffer {
			next.Order.LeaderRank = max(host.ID(), previous.LeaderRank+1)
		}
	}
	next.Order.LeaderID, next.Order.LeaderToken = host.ID(), next.Token
	return next
}

// addReplacedTokens lists the tokens that next replaces. A silent host and an expired record count, because the host
// may only be cut off. The token of next itself counts only if another connection sends with it.
func (s *Source) addReplacedTokens(now time.Time, next *HostRecord) {
	previous := s.record.Host
	// A record without an address has come from the show log, which omits Ended. A reconnection replaces no
	// expired record, whose token a later host may have reused beyond a partition.
	hasLeft := s.record.Ended || !s.record.IsLive(now) && (next.Order.IsResumed || !s.record.MediaAddress.IsValid())
	if previous == nil || hasLeft || previous.Order.SourceID == next.Order.SourceID {
		return
	}
	var tokens []TokenDigest
	if !s.record.Standby && (previous.Token != next.Token || s.isRegularHostSending(now)) {
		tokens = append(tokens, previous.Token)
	}
	if previous.Order.LeaderID != next.Order.SourceID && previous.Order.LeaderToken != next.Token {
		tokens = append(tokens, previous.Order.LeaderToken)
	}
	tokens = slices.DeleteFunc(slices.Compact(tokens), func(token TokenDigest) bool { return token == 0 })
	if len(tokens) == 0 {
		return
	}
	next.ReplacedTokens, next.Order.ReplacementAgeMillis = s.record.appendRecentTokens(now, tokens), 0
}

// appendRecentTokens appends the tokens that were replaced within reconnectWindow, up to maxReplacedTokens in total.
func (c *CachedRecord) appendRecentTokens(now time.Time, tokens []TokenDigest) []TokenDigest {
	for _, token := range c.Host.ReplacedTokens {
		if c.measureReplacementAge(now) <= reconnectWindow && !slices.Contains(tokens, token) {
			tokens = append(tokens, token)
		}
	}
	return tokens[:min(len(tokens), maxReplacedTokens)]
}

// recordReplacedToken lists the token of a host that has just got StateReplaced, if the record's origin did not know
// of that host, as after a restart of all relays.
func (s *Source) recordReplacedToken(now time.Time, token TokenDigest) {
	if !s.record.getHostOrder().isKnown() || slices.Contains(s.record.Host.ReplacedTokens, token) {
		return
	}
	s.setReplacedTokens(now, s.record.appendRecentTokens(now, []TokenDigest{token}))
}

// recordStoppedToken is recordReplacedToken for a host that was active. Its encoder reconnects only now, so a
// replacement that arrives late, as after a partition, restarts reconnectWindow.
func (s *Source) recordStoppedToken(now time.Time, token TokenDigest) {
	s.recordReplacedToken(now, token)
	if s.record.getHostOrder().isKnown() && s.record.measureReplacementAge(now) > announcementTimeout {
		s.setReplacedTokens(now, s.record.appendRecentTokens(now, []TokenDigest{token}))
	}
}

// renewReplacedTokens restarts reconnectWindow while a host with a replaced token waits at a draining relay. Without a
// reconnect value, that host would count as a new one after the relay's exit.
func (s *Source) renewReplacedTokens(now time.Time) {
	isWaiting := func(p *Publication) bool { return p.hasReplacedToken && p != s.active && !p.host.IsStandby }
	if slices.ContainsFunc(s.publications, isWaiting) && s.record.measureReplacementAge(now) > RemoteRefreshInterval &&
		s.relay.Members.GetSelf().Draining {
		s.setReplacedTokens(now, s.record.Host.ReplacedTokens)
	}
}

// setReplacedTokens starts reconnectWindow for tokens in the present generation.
func (s *Source) setReplacedTokens(now time.Time, tokens []TokenDigest) {
	amended := *s.record.Host
	amended.ReplacedTokens = tokens
	// The later change wins each merge, so this one must follow the present one.
	offset := max(now.Sub(s.record.StartTime), amended.Order.getReplacementOffset()+time.Millisecond)
	amended.Order.ReplacementAgeMillis = -offset.Milliseconds()
	s.setHostRecord(now, &amended)
}

// setHostRecord replaces the Host of the present generation, and announces it.
func (s *Source) setHostRecord(now time.Time, host *HostRecord) {
	s.record.Host = host
	if s.active != nil {
		s.active.hostRecord = host
	}
	s.observer.AnnounceRecord(now)
}

// hasLaterReplacement reports whether r is other after a call of setReplacedTokens.
func (r *Record) hasLaterReplacement(other *Record) bool {
	order := r.getHostOrder()
	return r.CompareVersion(other) == 0 && order.isKnown() &&
		order.getReplacementOffset() > other.getHostOrder().getReplacementOffset()
}
