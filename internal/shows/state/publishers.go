package state

import (
	"cmp"
	"slices"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	// reconnectWindow is how long after its last connection a replaced token waits.
	reconnectWindow = minute
	// connectionTimeout is how long an origin keeps a connection without packets.
	connectionTimeout = 30 * second
	// maxPastPublisherCount bounds the history of an encoder that restarts all the time.
	maxPastPublisherCount = 64
	// maxConnectionCount bounds the time that one show's decision takes from all others.
	maxConnectionCount = 32
)

// publisher is what all connections of one encoder share, as the first of them has stated it.
type publisher struct {
	succession.Publisher `cbor:"1,keyasint"`
	// ExitTime is the latest time at which the publisher lost a connection.
	ExitTime int64 `cbor:"2,keyasint,omitzero"`
	// IsWaiting keeps the result of findPrimary once the publishers that caused it are forgotten.
	IsWaiting bool `cbor:"3,keyasint,omitzero"`
	// LostRegion is set if the publisher's connection has expired with its session, so that it may still be on air there.
	LostRegion string `cbor:"4,keyasint,omitzero"`
	// LostDomain is the failure domain of that session.
	LostDomain string `cbor:"5,keyasint,omitzero"`
}

type connection struct {
	succession.Report `cbor:"1,keyasint"`
	Session           SessionID `cbor:"2,keyasint"`
	// CloseReason is set from the registry's decision until the relay reports StatusClosed.
	CloseReason succession.CloseReason `cbor:"3,keyasint,omitzero"`
}

func (sh *show) findPublisher(id succession.PublisherID) *publisher {
	if index := slices.IndexFunc(sh.Publishers, func(p publisher) bool { return p.ID == id }); index >= 0 {
		return &sh.Publishers[index]
	}
	return nil
}

func (sh *show) addPublisher(added publisher) {
	sh.Publishers = append(sh.Publishers, added)
	slices.SortFunc(sh.Publishers, func(a, b publisher) int { return cmp.Compare(a.ID, b.ID) })
}

func (sh *show) findConnection(id succession.ConnectionID) *connection {
	if index := slices.IndexFunc(sh.Connections, func(c connection) bool { return c.Connection == id }); index >= 0 {
		return &sh.Connections[index]
	}
	return nil
}

func (s *State) applyReport(sh *show, session SessionID, report succession.Report) {
	s.endShow(sh, report.End)
	report.Show, report.End = "", succession.End{}
	for index, p := range sh.Publishers { // An encoder without the parameter reconnect returns with its token.
		if p.ID == report.Publisher.ID || p.ID < report.Publisher.ID && p.Token == report.Publisher.Token {
			sh.Publishers[index].LostRegion, sh.Publishers[index].LostDomain = "", ""
		}
	}
	isEnded, isNew := sh.End.Covers(report.Publisher), sh.findPublisher(report.Publisher.ID) == nil
	if isNew && !isEnded {
		s.forgetPublishers(sh)
		sh.addPublisher(publisher{Publisher: report.Publisher})
	}
	// These two cases are shows that were on air only while their origin had no contact with the registry.
	switch {
	case isEnded && report.StatusTime != 0 && sh.lacksEvents(report.Publisher):
		sh.Live = report.Publisher
		s.setState(sh, control.ShowStateLive, "")
		s.setState(sh, control.ShowStateEnded, ReasonOperator)
	case isNew && !isEnded && sh.Source == 0 && sh.State != control.ShowStateLive &&
		report.Status >= succession.StatusSilent && report.StatusTime > sh.ExitTime && report.ExitReason != succession.ExitLimit:
		s.endBeforeGuest(sh, report.Publisher)
		sh.Live, sh.Region = report.Publisher, s.Sessions[session].Node.Region
		s.setState(sh, control.ShowStateLive, "")
	}
	sh.recordGuestExit(&report)
	isReported := func(c *connection) bool { return c.Connection == report.Connection && c.Session == session }
	index := slices.IndexFunc(sh.Connections, func(c connection) bool { return isReported(&c) })
	if index < 0 && report.Status == succession.StatusClosed {
		sh.recordExit(report.Publisher.ID, min(report.StatusTime, s.Time))
		return
	}
	if index < 0 {
		s.limitConnections(sh)
		added := connection{Session: session}
		if sh.findConnection(report.Connection) != nil { // Two relays have drawn one ID, so the publisher needs another.
			added.CloseReason = succession.CloseSuperseded
		}
		index, sh.Connections = len(sh.Connections), append(sh.Connections, added)
	}
	c := &sh.Connections[index]
	if c.Report = report; isEnded {
		c.CloseReason = succession.CloseEnded
	}
	if report.Status == succession.StatusClosed {
		// A publisher that crashes is absent from its last frame, and a silent one from its last packet.
		exitTime := min(max(report.StatusTime, s.Time-connectionTimeout), s.Time)
		sh.removeConnections(exitTime, isReported)
	}
}

// lacksEvents reports whether an ended publisher belongs to a show that has had no event: the first of its name, or one
// between the end of the latest event and a later end.
func (sh *show) lacksEvents(ended succession.Publisher) bool {
	offerTime := int64(ended.ID)
	return sh.State == control.ShowStateNotStarted ||
		sh.Reason == ReasonOperator && sh.EventEndTime < offerTime && offerTime <= sh.End.Time
}

// limitConnections makes room for one more. It closes the oldest of those with the least media, and never the source.
func (s *State) limitConnections(sh *show) {
	var worst *connection
	openCount := 0
	for index := range sh.Connections {
		if c := &sh.Connections[index]; c.CloseReason == 0 {
			if openCount++; c.Connection != sh.Source && (worst == nil || c.Status > worst.Status) {
				worst = c
			}
		}
	}
	if openCount >= maxConnectionCount && worst != nil {
		s.closeConnection(sh, worst, succession.CloseReplaced)
	}
}

func (sh *show) recordExit(id succession.PublisherID, exitTime int64) {
	if p := sh.findPublisher(id); p != nil {
		p.ExitTime = max(p.ExitTime, exitTime)
	}
	sh.ExitTime = max(sh.ExitTime, exitTime)
}

func (s *State) closeConnection(sh *show, c *connection, reason succession.CloseReason) {
	if c.CloseReason == 0 {
		c.CloseReason = reason
		sh.recordExit(c.Publisher.ID, s.Time)
	}
}

func (sh *show) removeConnections(exitTime int64, shouldRemove func(*connection) bool) {
	sh.Connections = slices.DeleteFunc(sh.Connections, func(c connection) bool {
		isRemoved := shouldRemove(&c)
		if isRemoved && c.CloseReason == 0 {
			sh.recordExit(c.Publisher.ID, exitTime)
		}
		return isRemoved
	})
}

func (sh *show) listConnectedPublishers() (ids []succession.PublisherID) {
	for index := range sh.Connections {
		if c := &sh.Connections[index]; c.CloseReason == 0 {
			ids = append(ids, c.Publisher.ID)
		}
	}
	return ids
}

func (s *State) forgetPublishers(sh *show) {
	primary, waitingIDs := s.findPrimary(sh)
	keptPublishers, neededIDs := sh.Publishers[:0], append(sh.listConnectedPublishers(), sh.Live.ID, primary.ID)
	for index, p := range sh.Publishers {
		if slices.Contains(neededIDs, p.ID) || len(sh.Publishers)-index <= maxPastPublisherCount && s.Time-p.ExitTime < showRetention {
			p.IsWaiting = p.IsWaiting || len(keptPublishers) < index && slices.Contains(waitingIDs, p.ID)
			keptPublishers = append(keptPublishers, p)
		}
	}
	sh.Publishers = keptPublishers
}

// findPrimary returns the latest regular publisher, except for those that wait because they continue a replaced encoder.
// The result depends on the offer times, and not on the order of the reports, so a partition does not change it.
func (s *State) findPrimary(sh *show) (primary publisher, waitingIDs []succession.PublisherID) {
	waitEndTimes, connectedIDs := map[succession.TokenDigest]int64{}, sh.listConnectedPublishers()
	for _, p := range sh.Publishers {
		if slices.Contains(connectedIDs, p.ID) {
			p.ExitTime = s.Time
		}
		switch offerTime := int64(p.ID); {
		case p.IsStandby:
		case p.IsWaiting || offerTime < waitEndTimes[p.Token]:
			waitEndTimes[p.Token] = max(waitEndTimes[p.Token], p.ExitTime+reconnectWindow)
			waitingIDs = append(waitingIDs, p.ID)
		default:
			if offerTime <= primary.ExitTime {
				waitEndTimes[primary.Token] = max(waitEndTimes[primary.Token], primary.ExitTime+reconnectWindow)
			}
			primary = p
		}
	}
	return primary, waitingIDs
}

// pickSource closes the connections that later ones replace, and returns the best of the others, or nil.
func (s *State) pickSource(sh *show) (best *connection) {
	primary, _ := s.findPrimary(sh)
	for index := range sh.Connections {
		old := &sh.Connections[index]
		if old.CloseReason != 0 {
			continue
		}
		for _, other := range sh.Connections {
			switch {
			case other.CloseReason != 0:
			case other.Publisher.ID == old.Publisher.ID && other.Connection > old.Connection:
				s.closeConnection(sh, old, succession.CloseSuperseded)
			case other.Publisher.ID == primary.ID && other.Status == succession.StatusSending &&
				!old.Publisher.IsStandby && old.Publisher.ID < primary.ID:
				s.closeConnection(sh, old, succession.CloseReplaced)
			}
		}
		if old.CloseReason == 0 && (best == nil || sh.compareConnections(primary, old, best) < 0) {
			best = old
		}
	}
	// A short stall is no reason to change to a connection that is stalled too, or to a standby.
	if current := sh.findConnection(sh.Source); current != nil && current.CloseReason == 0 &&
		(best.Status != succession.StatusSending && current.Status < succession.StatusSilent ||
			best.Publisher.IsStandby && current.Status < succession.StatusInterrupted) {
		return current
	}
	return best
}

// compareConnections prefers media, then the primary, then regular publishers, then the primary's token, which a
// restarted encoder has, and then the present source.
func (sh *show) compareConnections(primary publisher, a, b *connection) int {
	preferTrue := func(predicate func(*connection) bool) int {
		switch {
		case predicate(a) == predicate(b):
			return 0
		case predicate(a):
			return -1
		}
		return 1
	}
	return cmp.Or(
		cmp.Compare(a.Status, b.Status),
		preferTrue(func(c *connection) bool { return c.Publisher.ID == primary.ID }),
		preferTrue(func(c *connection) bool { return !c.Publisher.IsStandby }),
		preferTrue(func(c *connection) bool { return c.Publisher.Token == primary.Token }),
		preferTrue(func(c *connection) bool { return c.Connection == sh.Source }),
		cmp.Compare(b.Connection, a.Connection))
}
