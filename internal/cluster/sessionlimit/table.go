package sessionlimit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// journal/session-limit.md derives these values.
const (
	reportInterval = 2 * time.Second
	// reportLifetime is how long a session counts after its latest report.
	reportLifetime = 3 * time.Second
	// entryLifetime is how long a session is remembered after its latest report.
	entryLifetime = 10 * time.Second
	// gracePeriod is how long a new session does not count. A session that ends without notice is reported
	// for 5 s more and counts for reportLifetime after that, so it never counts together with its replacement.
	gracePeriod = 8 * time.Second
	// shortGracePeriod keeps a session that has ended with notice from counting together with its replacement.
	shortGracePeriod = reportLifetime
	// maxPredecessorOverlap is how long a WHEP session can be reported beside its replacement: 2.5 s of a move,
	// and 12 s of silence.
	maxPredecessorOverlap = 15 * time.Second
	// MaxResponsiveSilence covers the answer of a WHEP player to the check that it gets after 3 s of silence.
	MaxResponsiveSilence = 3500 * time.Millisecond
	// maxResponsiveOverlap exceeds the time for which a session can be responsive beside its replacement: 2.5 s of a
	// move, and MaxResponsiveSilence.
	maxResponsiveOverlap = 7 * time.Second

	// maxExcess is the media time that a subject may get beyond its limit before shortGracePeriod applies.
	maxExcess = 3 * gracePeriod
	// allowedSpeed is the media time per second and allowed session that adds no excess. The part above 1 pays for
	// backlogs, and restores a used gracePeriod within a minute.
	allowedSpeed = 1.15
	// rejoinUsage is the media time of a further join of one show that reports miss: the cached GOP, and half a
	// reportInterval at its end.
	rejoinUsage = 3 * time.Second
	// minResumeUsage is about what an unfinished resume gets beside its session's earlier epoch.
	minResumeUsage = 250 * time.Millisecond
)

// Session is one viewer's session.
type Session struct {
	Subject [16]byte
	ID      ids.SessionID
	// Expiry is the end of the session's lifetime in Unix seconds. It orders sessions by age, and does
	// not change at a resume.
	Expiry int64
}

// verdict is what happens to a reported session.
type verdict uint8

const (
	verdictAllowed verdict = iota
	// verdictPostponed closes a session that the subject has no media time for. The viewer may try again.
	verdictPostponed
	// verdictEvicted ends a session for good, because the subject has too many newer ones.
	verdictEvicted
)

// start describes a join, a resume, or the media that restarts have repeated. The zero value stands for a periodic report.
type start struct {
	ShowHash [16]byte
	// Backlog is the cached media time that a resume gets.
	Backlog time.Duration
}

type entry struct {
	Session
	// showHash is zero if the report of the session's start was lost.
	showHash                        [16]byte
	firstReportTime, lastReportTime time.Time
	// priorAge is the number of seconds for which the viewer had played before this session.
	priorAge int64
	// These times bound the latest unbroken series of reports in which the viewer was responsive.
	responsiveStartTime, responsiveEndTime time.Time
}

// hasPlayedBeside reports whether e was reported beside other for minOverlap, or as responsive for maxResponsiveOverlap.
func (e *entry) hasPlayedBeside(other *entry, minOverlap time.Duration) bool {
	responsiveOverlap := min(e.responsiveEndTime.Sub(e.responsiveStartTime), e.responsiveEndTime.Sub(other.firstReportTime))
	return responsiveOverlap >= maxResponsiveOverlap || e.lastReportTime.Sub(other.firstReportTime) >= minOverlap
}

// account is the state of one subject.
type account struct {
	// entries are ordered by compareAge, newest first.
	entries []entry
	// usage is the media time that the subject had got at updateTime, less what its limit allows.
	usage      time.Duration
	updateTime time.Time
}

// table holds the subjects that one relay counts.
type table struct {
	limit    int
	subjects map[[16]byte]*account
}

func newTable(limit int) table { return table{limit: limit, subjects: map[[16]byte]*account{}} }

// addReport records that session was playing at the time now. Reports may arrive out of order.
func (t *table) addReport(now time.Time, session Session, started start) verdict {
	subject := t.subjects[session.Subject]
	if subject == nil {
		subject = &account{updateTime: now}
		t.subjects[session.Subject] = subject
	}
	subject.advanceTime(now, t.limit)
	// All allowed sessions may start, or be reported, at the same time.
	maxUsage := maxExcess + time.Duration(t.limit)*rejoinUsage
	hasGrace := subject.usage < maxUsage
	index, isKnown := slices.BinarySearchFunc(subject.entries, session, compareAge)
	var usage time.Duration
	switch {
	case started == start{}:
	case isKnown:
		usage = max(started.Backlog, minResumeUsage)
	case slices.ContainsFunc(subject.entries, func(e entry) bool { return e.showHash == started.ShowHash }):
		usage = rejoinUsage
	}
	if usage > 0 && !hasGrace {
		return verdictPostponed // Closing only older sessions would let viewers take turns, each with a backlog.
	}
	if !isKnown {
		subject.entries = slices.Insert(subject.entries, index, entry{
			Session: session, showHash: started.ShowHash, firstReportTime: now, lastReportTime: now,
		})
	}
	reported := &subject.entries[index]
	if elapsed := now.Sub(reported.lastReportTime); elapsed > 0 {
		usage += min(elapsed, reportInterval)
		reported.lastReportTime = now
	}
	subject.usage = min(subject.usage+usage, maxUsage+rejoinUsage)
	minAge := gracePeriod
	if !hasGrace {
		minAge = shortGracePeriod
	}
	// Each device has at most two sessions while one replaces the other, so more than that need no gracePeriod.
	switch {
	case subject.countNewerSessions(now, index, shortGracePeriod, maxPredecessorOverlap) >= 2*t.limit,
		subject.countNewerSessions(now, index, minAge, maxPredecessorOverlap) >= t.limit:
		return verdictEvicted
	case subject.countNewerSessions(now, index, shortGracePeriod, shortGracePeriod) >= 2*t.limit:
		return verdictPostponed // The other sessions may all be this viewer's own.
	default:
		return verdictAllowed
	}
}

func (a *account) advanceTime(now time.Time, limit int) {
	if elapsed := now.Sub(a.updateTime); elapsed > 0 {
		a.usage = time.Duration(max(float64(a.usage)-float64(elapsed)*allowedSpeed*float64(limit), 0))
		a.updateTime = now
	}
}

// setPriorAge makes a reported session count as older by priorAge seconds. A resume cannot change that value.
func (t *table) setPriorAge(session Session, priorAge int64) {
	entries := t.subjects[session.Subject].entries
	if index, isKnown := slices.BinarySearchFunc(entries, session, compareAge); isKnown && entries[index].priorAge == 0 {
		entries[index].priorAge = priorAge
	}
}

// markResponsive records that the viewer of a reported session was responsive at the time now.
func (t *table) markResponsive(now time.Time, session Session) {
	entries := t.subjects[session.Subject].entries
	index, isKnown := slices.BinarySearchFunc(entries, session, compareAge)
	if !isKnown || now.Before(entries[index].responsiveEndTime) {
		return
	}
	if now.Sub(entries[index].responsiveEndTime) >= reportLifetime {
		entries[index].responsiveStartTime = now
	}
	entries[index].responsiveEndTime = now
}

// countNewerSessions returns how many reported sessions have viewers that began later than that of the
// entry at index. Each must have existed for minAge. One that began before that entry may be its predecessor, and must
// also have played beside it.
func (a *account) countNewerSessions(now time.Time, index int, minAge, minOverlap time.Duration) (count int) {
	own := a.entries[index]
	for otherIndex, e := range a.entries {
		isNewer := cmp.Or(cmp.Compare(e.Expiry-e.priorAge, own.Expiry-own.priorAge), index-otherIndex) > 0
		mayBePredecessor := otherIndex > index && !e.hasPlayedBeside(&own, minOverlap)
		isPlaying := now.Sub(e.lastReportTime) < reportLifetime
		if isNewer && !mayBePredecessor && isPlaying && now.Sub(e.firstReportTime) >= minAge {
			count++
		}
	}
	return count
}

// compareAge is negative if e is newer than session, and 0 if it is the same session under any of its IDs.
func compareAge(e entry, session Session) int {
	return cmp.Or(cmp.Compare(session.Expiry, e.Expiry),
		bytes.Compare(session.ID[:ids.SessionPrefixSize], e.ID[:ids.SessionPrefixSize]))
}

func (t *table) removeExpired(now time.Time) {
	isExpired := func(e entry) bool { return now.Sub(e.lastReportTime) > entryLifetime }
	for hash, subject := range t.subjects {
		subject.advanceTime(now, t.limit)
		subject.entries = slices.DeleteFunc(subject.entries, isExpired)
		if len(subject.entries) == 0 && subject.usage == 0 {
			delete(t.subjects, hash)
		}
	}
}
