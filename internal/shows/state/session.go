package state

import (
	"maps"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	// SessionTimeout is the time without a heartbeat after which the leader proposes ExpireSession.
	SessionTimeout    = 5 * time.Second
	lostNodeRetention = hour
)

// SessionID is a random number that identifies one run of a node.
type SessionID uint64

// Node describes the owner of a session.
type Node struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Zone   string `json:"zone,omitempty"`
	// Role is a value of config.Role.
	Role string `json:"role"`
	// Address is that of the node's RPC server.
	Address string `json:"address"`
	// LossTime is when the session expired, or 0 while it is open.
	LossTime int64 `json:"loss_us,omitempty"`
}

// Session is a node's lease on its connections. Heartbeats are not logged.
type Session struct {
	Node Node `cbor:"1,keyasint"`
	// Number is that of the latest Reports.
	Number uint64 `cbor:"2,keyasint"`
}

// IsSessionOpen is false for an unknown session.
func (s *State) IsSessionOpen(id SessionID) bool {
	session, found := s.Sessions[id]
	return found && session.Node.LossTime == 0
}

func (s *State) applyReports(batch *Reports) {
	id, session := batch.Session, s.Sessions[batch.Session]
	if batch.Number <= session.Number || batch.Node == nil && !s.IsSessionOpen(id) {
		return
	}
	session.Number = batch.Number
	if batch.Node != nil {
		session.Node = *batch.Node
		maps.DeleteFunc(s.Sessions, func(_ SessionID, other Session) bool {
			lost := other.Node
			return lost.LossTime != 0 &&
				(lost.Name == session.Node.Name && lost.Region == session.Node.Region || s.Time-lost.LossTime >= lostNodeRetention)
		})
		s.recordContact(session.Node)
	}
	s.Sessions[id] = session
	// A show is decided after all of its reports, so that their order does not count.
	reportsByShow := map[string][]succession.Report{}
	if batch.Node != nil {
		for name := range s.sessionShows[id] {
			reportsByShow[name] = nil
		}
	}
	for _, report := range batch.Reports {
		reportsByShow[report.Show] = append(reportsByShow[report.Show], report)
	}
	for _, name := range slices.Sorted(maps.Keys(reportsByShow)) {
		s.updateConnections(name, id, func(sh *show) {
			reports := reportsByShow[name]
			sh.removeConnections(s.Time, func(c *connection) bool {
				isReported := func(report succession.Report) bool { return report.Connection == c.Connection }
				return batch.Node != nil && c.Session == id && !slices.ContainsFunc(reports, isReported)
			})
			for _, report := range reports {
				s.applyReport(sh, id, report)
			}
		})
	}
}

// updateConnections is updateShow for a change of one session's connections.
func (s *State) updateConnections(name string, id SessionID, change func(*show)) {
	s.updateShow(name, func(sh *show) {
		change(sh)
		s.decide(sh)
		delete(s.sessionShows[id], name)
		s.indexConnections(sh)
	})
}

func (s *State) indexConnections(sh *show) {
	delete(s.waitingShows, sh.Name)
	for _, c := range sh.Connections {
		if s.sessionShows[c.Session] == nil {
			s.sessionShows[c.Session] = map[string]bool{}
		}
		s.sessionShows[c.Session][sh.Name] = true
		if c.IsSourceSilent {
			s.waitingShows[sh.Name] = true
		}
	}
}

func (s *State) closeSession(id SessionID, hasExpired bool) {
	if !s.IsSessionOpen(id) {
		return
	}
	session, exitTime := s.Sessions[id], s.Time
	delete(s.Sessions, id)
	isRegionReachable, hasRestarted := false, false
	for _, other := range s.Sessions {
		if other.Node.Region == session.Node.Region && other.Node.LossTime == 0 {
			isRegionReachable, hasRestarted = true, hasRestarted || other.Node.Name == session.Node.Name
		}
	}
	if !isRegionReachable {
		delete(s.RegionTimes, session.Node.Region)
	}
	if hasExpired {
		if session.Node.LossTime, exitTime = s.Time, s.Time-SessionTimeout.Microseconds(); !hasRestarted {
			s.Sessions[id] = session
			s.recordLoss(session.Node, exitTime)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.sessionShows[id])) {
		s.updateConnections(name, id, func(sh *show) {
			sh.removeConnections(exitTime, func(c *connection) bool {
				if p := sh.findPublisher(c.Publisher.ID); hasExpired && c.Session == id && c.CloseReason == 0 && p != nil {
					p.LostRegion, p.LostDomain = session.Node.Region, session.Node.getFailureDomain()
				}
				return c.Session == id
			})
		})
	}
	delete(s.sessionShows, id)
}

// ListSuspicions returns the sources that some waiting connection's relay does not receive, in no order.
func (s *State) ListSuspicions() (suspicions []Suspicion) {
	for name := range s.waitingShows {
		sh := s.findShow(name)
		if source := sh.findConnection(sh.Source); source != nil && source.Status < succession.StatusInterrupted {
			suspicions = append(suspicions, Suspicion{name, source.Session, s.Sessions[source.Session].Number})
		}
	}
	return suspicions
}

// ListSuccessors returns the other sessions' connections that could become the source at the expiry of session id, in no order.
func (s *State) ListSuccessors(id SessionID) (successors []Suspicion) {
	for name := range s.sessionShows[id] {
		sh := s.findShow(name)
		for _, c := range sh.Connections {
			if c.Session != id && c.Connection != sh.Source && c.Status < succession.StatusInterrupted {
				successors = append(successors, Suspicion{name, c.Session, s.Sessions[c.Session].Number})
			}
		}
	}
	return successors
}

func (s *State) suspectConnections(suspicion *Suspicion) {
	s.updateConnections(suspicion.Show, suspicion.Session, func(sh *show) {
		for index, c := range sh.Connections {
			if c.Session == suspicion.Session && s.Sessions[c.Session].Number == suspicion.Number {
				sh.Connections[index].Status = max(c.Status, succession.StatusInterrupted)
			}
		}
	})
}
