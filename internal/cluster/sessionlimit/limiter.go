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

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// A report is the sender's RelayID followed by sessions, or by one session and its start. A start is shorter than a
// session, so relays of version 0.2.0 ignore it. An eviction is a list of session IDs.
const (
	reportHeaderSize = 8
	sessionSize      = 40
	sessionIDSize    = len(ids.SessionID{})
)

// Membership is a *membership.List, or a simulation's replacement.
type Membership interface {
	GetSelf() membership.Member
	GetSnapshot() *membership.Snapshot
	SendMessage(to ids.RelayID, kind byte, payload []byte)
	HandleMessages(kind byte, handle func(payload []byte))
}

// Options configures a Limiter.
type Options struct {
	// Limit is the number of sessions per subject, or 0 for no limit.
	Limit   int
	Members Membership
	// EvictSession must not block.
	EvictSession func(ids.SessionID)
}

// Limiter is one relay's part of the limit. It is safe for concurrent use.
type Limiter struct {
	options Options
	mutex   sync.Mutex
	table   table
}

// New returns a Limiter that answers the reports of the region's relays.
func New(options Options) *Limiter {
	l := &Limiter{options: options, table: newTable(options.Limit)}
	if l.isEnabled() {
		options.Members.HandleMessages(membership.KindSubjectSession, l.handleReport)
		options.Members.HandleMessages(membership.KindSessionEviction, l.handleEviction)
	}
	return l
}

func (l *Limiter) isEnabled() bool { return l.options.Limit > 0 }

// Run reports the results of listPlayingSessions until ctx ends. Without a limit it returns at once.
func (l *Limiter) Run(ctx context.Context, listPlayingSessions func(context.Context) []Session) {
	if !l.isEnabled() {
		return
	}
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			l.reportSessions(listPlayingSessions(ctx), nil)
			l.mutex.Lock()
			l.table.removeExpired(now)
			l.mutex.Unlock()
		}
	}
}

// ReportStart counts a join or a resume, which may end before any periodic report. backlog is the duration of the
// cached media that a resume gets. It does not block.
func (l *Limiter) ReportStart(session Session, show string, backlog time.Duration) {
	if l.isEnabled() {
		suffix, _ := binary.Append(nil, binary.BigEndian, start{auth.HashClaim(show), backlog}) // The size is fixed.
		l.reportSessions([]Session{session}, suffix)
	}
}

// reportSessions sends each session that has a subject to the relay that counts it.
func (l *Limiter) reportSessions(sessions []Session, suffix []byte) {
	snapshot := l.options.Members.GetSnapshot()
	sessionsByCounter := map[ids.RelayID][]Session{}
	for _, session := range sessions {
		counter, ok := snapshot.FindSuccessorRelay(ids.RelayID(binary.BigEndian.Uint64(session.Subject[:])))
		if ok && session.Subject != [16]byte{} {
			sessionsByCounter[counter] = append(sessionsByCounter[counter], session)
		}
	}
	selfID := uint64(l.options.Members.GetSelf().ID)
	for counter, sessions := range sessionsByCounter {
		for batch := range slices.Chunk(sessions, (membership.MaxPayloadSize-reportHeaderSize)/sessionSize) {
			header := binary.BigEndian.AppendUint64(nil, selfID)
			report, _ := binary.Append(header, binary.BigEndian, batch) // Session has a fixed size.
			l.options.Members.SendMessage(counter, membership.KindSubjectSession, append(report, suffix...))
		}
	}
}

func (l *Limiter) handleReport(report []byte) {
	if len(report) < reportHeaderSize {
		return
	}
	sessions := make([]Session, (len(report)-reportHeaderSize)/sessionSize)
	if _, err := binary.Decode(report[reportHeaderSize:], binary.BigEndian, sessions); err != nil {
		return
	}
	var started start
	_, _ = binary.Decode(report[reportHeaderSize+len(sessions)*sessionSize:], binary.BigEndian, &started) // Optional.
	var eviction []byte
	l.mutex.Lock()
	for _, session := range sessions {
		if isOverLimit := l.table.addReport(time.Now(), session, started); isOverLimit {
			eviction = append(eviction, session.ID[:]...)
		}
	}
	l.mutex.Unlock()
	if eviction != nil {
		reporter := ids.RelayID(binary.BigEndian.Uint64(report))
		l.options.Members.SendMessage(reporter, membership.KindSessionEviction, eviction)
	}
}

func (l *Limiter) handleEviction(eviction []byte) {
	for ; len(eviction) >= sessionIDSize; eviction = eviction[sessionIDSize:] {
		l.options.EvictSession(ids.SessionID(eviction))
	}
}
