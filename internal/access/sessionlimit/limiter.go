// Package sessionlimit caps the concurrent viewer sessions of a subject within a region.
//
// Each relay reports its playing sessions to the relay that counts their subject, which answers with the
// sessions to close. Joins never wait for it, and its state is rebuilt from the reports after any failure.
package sessionlimit

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// A report is the sender's RelayID followed by sessions. An eviction is a list of session IDs.
const (
	reportHeaderSize = 8
	sessionSize      = 40
	sessionIDSize    = len(control.SessionID{})
)

// Options configures Run.
type Options struct {
	// Limit is at least 1.
	Limit   int
	Members *membership.List
	// ListSessions returns the local sessions that are playing and have a subject.
	ListSessions func(context.Context) []Session
	// CloseSession must not block.
	CloseSession func(control.SessionID)
}

type limiter struct {
	Options
	mutex sync.Mutex
	table table
}

// Run enforces the limit until ctx ends.
func Run(ctx context.Context, options Options) {
	l := &limiter{Options: options, table: table{limit: options.Limit, subjects: map[[16]byte][]entry{}}}
	l.Members.HandleMessages(membership.KindSubjectSession, l.handleReport)
	l.Members.HandleMessages(membership.KindSessionEviction, l.handleEviction)
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			l.sendReports(l.ListSessions(ctx))
			l.mutex.Lock()
			l.table.removeExpired(now)
			l.mutex.Unlock()
		}
	}
}

func (l *limiter) sendReports(sessions []Session) {
	var relays []control.RelayID // Sorted, as the members are.
	for _, member := range l.Members.GetMembers() {
		if member.Role == membership.RoleRelay {
			relays = append(relays, member.ID)
		}
	}
	if len(relays) == 0 {
		return
	}
	sessionsByCounter := map[control.RelayID][]Session{}
	for _, session := range sessions {
		// Consistent hashing: the subject's successor on the ring of relay IDs counts it.
		index, _ := slices.BinarySearch(relays, control.RelayID(binary.BigEndian.Uint64(session.Subject[:])))
		counter := relays[index%len(relays)]
		sessionsByCounter[counter] = append(sessionsByCounter[counter], session)
	}
	selfID := uint64(l.Members.GetSelf().ID)
	for counter, sessions := range sessionsByCounter {
		for batch := range slices.Chunk(sessions, (membership.MaxPayloadSize-reportHeaderSize)/sessionSize) {
			report, _ := binary.Append(binary.BigEndian.AppendUint64(nil, selfID), binary.BigEndian, batch) // Session has a fixed size.
			l.Members.SendMessage(counter, membership.KindSubjectSession, report)
		}
	}
}

func (l *limiter) handleReport(report []byte) {
	if len(report) < reportHeaderSize {
		return
	}
	sessions := make([]Session, (len(report)-reportHeaderSize)/sessionSize)
	if _, err := binary.Decode(report[reportHeaderSize:], binary.BigEndian, sessions); err != nil {
		return
	}
	var eviction []byte
	l.mutex.Lock()
	for _, session := range sessions {
		if l.table.addReport(time.Now(), session) {
			eviction = append(eviction, session.ID[:]...)
		}
	}
	l.mutex.Unlock()
	if eviction != nil {
		l.Members.SendMessage(control.RelayID(binary.BigEndian.Uint64(report)), membership.KindSessionEviction, eviction)
	}
}

func (l *limiter) handleEviction(eviction []byte) {
	for ; len(eviction) >= sessionIDSize; eviction = eviction[sessionIDSize:] {
		l.CloseSession(control.SessionID(eviction))
	}
}
