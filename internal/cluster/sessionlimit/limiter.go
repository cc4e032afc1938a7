// Package sessionlimit caps the concurrent viewer sessions of a subject within a region.
//
// Each relay reports its playing sessions to the two relays that count their subject, either of which names
// the sessions to close. Joins never wait for them, and their state is rebuilt from the reports after any failure.
package sessionlimit

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// A report is the sender's RelayID, sessions and a reportTrailer. The trailer is shorter than a session, so earlier
// relays ignore what they do not know of it. An eviction is a list of session IDs, or a postponement.
const (
	reportHeaderSize = 8
	sessionSize      = 40
	sessionIDSize    = len(ids.SessionID{})
	trailerSize      = 37
)

// reportTrailer ends a report. A field that the sender omits is zero.
type reportTrailer struct {
	// Start is zero unless the report has one session.
	Start start
	// SendTime is the sender's clock in Unix nanoseconds, from before it listed the sessions.
	SendTime int64
	// PriorAge is the argument of ReportPriorAge. It is zero unless the report has one session.
	PriorAge uint32
	// IsResponsive is set if no session of the report has been silent for MaxResponsiveSilence.
	IsResponsive bool
}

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
	// EvictSession runs at every relay of the region. PostponeSession runs at the session's relay, and its viewer may
	// connect again. Neither may block.
	EvictSession, PostponeSession func(ids.SessionID)
}

// Limiter is one relay's part of the limit. It is safe for concurrent use.
type Limiter struct {
	options Options
	mutex   sync.Mutex
	table   table
	clocks  map[ids.RelayID]senderClock
	// holds has the end of each recent postponement.
	holds map[subjectShow]time.Time
}

// New returns a Limiter that answers the reports of the region's relays.
func New(options Options) *Limiter {
	l := &Limiter{
		options: options, table: newTable(options.Limit),
		clocks: map[ids.RelayID]senderClock{}, holds: map[subjectShow]time.Time{},
	}
	if l.isEnabled() {
		options.Members.HandleMessages(membership.KindSubjectSession, l.handleReport)
		options.Members.HandleMessages(membership.KindSessionEviction, l.handleEviction)
	}
	return l
}

func (l *Limiter) isEnabled() bool { return l.options.Limit > 0 }

// Run reports the results of listPlayingSessions until ctx ends. Without a limit it returns at once.
func (l *Limiter) Run(ctx context.Context, listPlayingSessions func(context.Context) (responsive, silent []Session)) {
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
			responsive, silent := listPlayingSessions(ctx)
			l.reportSessions(responsive, reportTrailer{SendTime: now.UnixNano(), IsResponsive: true})
			l.reportSessions(silent, reportTrailer{SendTime: now.UnixNano()})
			l.mutex.Lock()
			l.table.removeExpired(now)
			maps.DeleteFunc(l.holds, func(_ subjectShow, endTime time.Time) bool { return now.After(endTime) })
			maps.DeleteFunc(l.clocks, func(_ ids.RelayID, clock senderClock) bool {
				return now.Sub(clock.steadyTime) > senderClockLifetime
			})
			l.mutex.Unlock()
		}
	}
}

// ReportStart counts a join or a resume, which may end before any periodic report. backlog is the duration of the
// cached media that a resume gets, or that restarts have repeated. It does not block.
func (l *Limiter) ReportStart(session Session, show string, backlog time.Duration) {
	if l.isEnabled() {
		trailer := reportTrailer{Start: start{auth.HashClaim(show), backlog}, SendTime: time.Now().UnixNano()}
		l.reportSessions([]Session{session}, trailer)
	}
}

// ReportPriorAge reports a playing session whose viewer had played for priorAge seconds before it, and so counts as
// that much older. It does not block.
func (l *Limiter) ReportPriorAge(session Session, priorAge uint32) {
	l.reportSessions([]Session{session}, reportTrailer{SendTime: time.Now().UnixNano(), PriorAge: priorAge})
}

// listCounters returns the relays that count subject. The second keeps the count when the first fails.
func listCounters(snapshot *membership.Snapshot, subject [16]byte) []ids.RelayID {
	first, ok := snapshot.FindSuccessorRelay(ids.RelayID(binary.BigEndian.Uint64(subject[:])))
	if !ok || subject == [16]byte{} {
		return nil
	}
	second, _ := snapshot.FindSuccessorRelay(first + 1)
	return slices.Compact([]ids.RelayID{first, second})
}

// reportSessions sends each session that has a subject to the relays that count it.
func (l *Limiter) reportSessions(sessions []Session, trailer reportTrailer) {
	snapshot := l.options.Members.GetSnapshot()
	sessionsByCounter := map[ids.RelayID][]Session{}
	for _, session := range sessions {
		for _, counter := range listCounters(snapshot, session.Subject) {
			sessionsByCounter[counter] = append(sessionsByCounter[counter], session)
		}
	}
	selfID := uint64(l.options.Members.GetSelf().ID)
	for counter, sessions := range sessionsByCounter {
		for batch := range slices.Chunk(sessions, (membership.MaxPayloadSize-reportHeaderSize-trailerSize)/sessionSize) {
			// Both types have a fixed size.
			report, _ := binary.Append(binary.BigEndian.AppendUint64(nil, selfID), binary.BigEndian, batch)
			report, _ = binary.Append(report, binary.BigEndian, trailer)
			l.options.Members.SendMessage(counter, membership.KindSubjectSession, report)
		}
	}
}

func (l *Limiter) handleReport(report []byte) {
	if len(report) < reportHeaderSize {
		return
	}
	reporter := ids.RelayID(binary.BigEndian.Uint64(report))
	sessions := make([]Session, (len(report)-reportHeaderSize)/sessionSize)
	if _, err := binary.Decode(report[reportHeaderSize:], binary.BigEndian, sessions); err != nil {
		return
	}
	var trailer reportTrailer
	var paddedTrailer [trailerSize]byte
	copy(paddedTrailer[:], report[reportHeaderSize+len(sessions)*sessionSize:])
	_, _ = binary.Decode(paddedTrailer[:], binary.BigEndian, &trailer) // The size is fixed.

	var eviction []byte
	for index, verdict := range l.addReports(reporter, sessions, trailer) {
		switch id := sessions[index].ID; verdict {
		case verdictPostponed:
			l.sendPostponement(reporter, sessions[index], trailer.Start.ShowHash)
		case verdictEvicted:
			eviction = append(eviction, id[:]...)
		case verdictAllowed:
		}
	}
	if eviction == nil {
		return
	}
	// The viewer may miss its relay's notice, and can present a ticket at any relay.
	l.options.Members.SendMessage(reporter, membership.KindSessionEviction, eviction)
	l.sendToOtherRelays(reporter, eviction)
}

func (l *Limiter) sendToOtherRelays(excluded ids.RelayID, eviction []byte) {
	for _, member := range l.options.Members.GetSnapshot().Members {
		if member.Role == membership.RoleRelay && member.ID != excluded {
			l.options.Members.SendMessage(member.ID, membership.KindSessionEviction, eviction)
		}
	}
}

func (l *Limiter) addReports(reporter ids.RelayID, sessions []Session, trailer reportTrailer) (verdicts []verdict) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sendTime := time.Now()
	if trailer.SendTime != 0 {
		clock := l.clocks[reporter]
		sendTime = clock.findSendTime(sendTime, trailer.SendTime)
		l.clocks[reporter] = clock
	}
	for _, session := range sessions {
		verdicts = append(verdicts, l.table.addReport(sendTime, session, trailer.Start))
		if trailer.IsResponsive {
			l.table.markResponsive(sendTime, session)
		}
		if trailer.PriorAge > 0 {
			l.table.setPriorAge(session, int64(trailer.PriorAge))
		}
	}
	return verdicts
}

func (l *Limiter) handleEviction(eviction []byte) {
	if len(eviction) == postponementSize {
		l.handlePostponement(eviction)
		return
	}
	for ; len(eviction) >= sessionIDSize; eviction = eviction[sessionIDSize:] {
		l.options.EvictSession(ids.SessionID(eviction))
	}
}
