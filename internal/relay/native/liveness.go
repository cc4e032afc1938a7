package native

import (
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// livenessQueryInterval is several round trips within a region. One query serves all resumes that name its relay.
	livenessQueryInterval = 6 * time.Millisecond
	// A relay is silent once maxUnansweredQueries have each had a whole interval. A count, unlike a timeout, does not
	// expire during a pause of this process.
	maxUnansweredQueries = 2
	// livenessLifetime is how long unanswered queries count.
	livenessLifetime = time.Second
)

// liveness is what a livenessMonitor knows about a relay.
type liveness uint8

const (
	livenessUnknown liveness = iota
	livenessAlive
	// livenessLagging has answered, with a lag of at least availability.MinSlowLag.
	livenessLagging
	livenessSilent
)

// livenessMessage is the payload of membership.KindLivenessQuery and KindLivenessReply, in big-endian order.
type livenessMessage struct {
	Sender ids.RelayID
	// QueryTime is on the clock of the query's sender, which alone interprets it.
	QueryTime time.Duration
	IsLagging bool
}

// livenessRecord holds times since livenessMonitor.origin.
type livenessRecord struct {
	queryTime, answeredQueryTime time.Duration
	unansweredCount              int
	// answer is livenessAlive or livenessLagging.
	answer liveness
}

// livenessMonitor queries other relays of the region on demand. Gossip takes seconds to detect a death. It is safe for
// concurrent use.
type livenessMonitor struct {
	selfID  ids.RelayID
	members cascade.Membership
	origin  time.Time
	// isLagging is what this relay answers.
	isLagging atomic.Bool

	mutex   sync.Mutex
	records map[ids.RelayID]*livenessRecord
}

func newLivenessMonitor(selfID ids.RelayID, members cascade.Membership) *livenessMonitor {
	monitor := &livenessMonitor{selfID: selfID, members: members, records: map[ids.RelayID]*livenessRecord{}}
	members.HandleMessages(membership.KindLivenessQuery, monitor.handleQuery)
	members.HandleMessages(membership.KindLivenessReply, monitor.handleReply)
	return monitor
}

// queryRelay returns livenessAlive or livenessLagging if relay has answered a query from about startTime on. Otherwise it sends a query if
// one is due, and the caller repeats the call at retryTime.
func (m *livenessMonitor) queryRelay(now, startTime time.Time, relay ids.RelayID) (state liveness, retryTime time.Time) {
	if m.members.GetSnapshot().FindMember(relay) == nil {
		return livenessSilent, now.Add(livenessQueryInterval)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.origin.IsZero() {
		m.origin = startTime.Add(-livenessLifetime) // The times of a new record are then in the past.
	}
	record, offset := m.records[relay], now.Sub(m.origin)
	if record == nil {
		record = &livenessRecord{}
		m.records[relay] = record
	}
	if record.answeredQueryTime >= startTime.Sub(m.origin)-livenessQueryInterval {
		return record.answer, time.Time{}
	}
	if offset >= record.queryTime+livenessQueryInterval {
		record.queryTime = offset
		record.unansweredCount++
		m.sendMessage(relay, membership.KindLivenessQuery, offset)
	}
	if record.unansweredCount > maxUnansweredQueries {
		state = livenessSilent
	}
	return state, m.origin.Add(record.queryTime + livenessQueryInterval)
}

func (m *livenessMonitor) sendMessage(relay ids.RelayID, kind byte, queryTime time.Duration) {
	payload, _ := binary.Append(nil, binary.BigEndian, livenessMessage{m.selfID, queryTime, m.isLagging.Load()}) // Its size is fixed.
	m.members.SendMessage(relay, kind, payload)
}

func (m *livenessMonitor) handleQuery(payload []byte) {
	var query livenessMessage
	if _, err := binary.Decode(payload, binary.BigEndian, &query); err == nil {
		m.sendMessage(query.Sender, membership.KindLivenessReply, query.QueryTime)
	}
}

func (m *livenessMonitor) handleReply(payload []byte) {
	var reply livenessMessage
	if _, err := binary.Decode(payload, binary.BigEndian, &reply); err != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.records[reply.Sender]; record != nil && reply.QueryTime <= record.queryTime {
		record.answeredQueryTime, record.unansweredCount = max(record.answeredQueryTime, reply.QueryTime), 0
		if record.answer = livenessAlive; reply.IsLagging {
			record.answer = livenessLagging
		}
	}
}

func (m *livenessMonitor) recordOwnLag(lag time.Duration) {
	m.isLagging.Store(lag >= availability.MinSlowLag)
}

func (m *livenessMonitor) expireRecords(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.records, func(_ ids.RelayID, record *livenessRecord) bool {
		return now.Sub(m.origin)-record.queryTime > livenessLifetime
	})
}
