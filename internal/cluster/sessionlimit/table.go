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

	// maxExcess is the media time that a subject may get beyond its limit before its sessions have no gracePeriod.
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

// start describes a join or a resume. The zero value stands for a periodic report.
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
}

// account is the state of one subject.
type account struct {
	// entries are ordered newest first.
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

// addReport records a playing session and reports whether it must be closed.
func (t *table) addReport(now time.Time, session Session, started start) (isOverLimit bool) {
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
		return true // Closing only older sessions would let viewers take turns, each with a backlog.
	}
	if !isKnown {
		subject.entries = slices.Insert(subject.entries, index, entry{session, started.ShowHash, now, now})
	}
	reported := &subject.entries[index]
	usage += min(now.Sub(reported.lastReportTime), reportInterval)
	reported.lastReportTime = now
	subject.usage = min(subject.usage+usage, maxUsage+rejoinUsage)
	newerCount := 0
	for _, newer := range subject.entries[:index] {
		if newer.isCounted(now, hasGrace) {
			newerCount++
		}
	}
	return newerCount >= t.limit
}

func (a *account) advanceTime(now time.Time, limit int) {
	allowed := float64(now.Sub(a.updateTime)) * allowedSpeed * float64(limit)
	a.usage = time.Duration(max(float64(a.usage)-allowed, 0))
	a.updateTime = now
}

func (e *entry) isCounted(now time.Time, hasGrace bool) bool {
	isInGracePeriod := hasGrace && now.Sub(e.firstReportTime) < gracePeriod
	return !isInGracePeriod && now.Sub(e.lastReportTime) <= reportLifetime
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
