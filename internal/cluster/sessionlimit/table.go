package sessionlimit

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

const (
	reportInterval = 2 * time.Second
	// reportLifetime is how long a session counts after its latest report.
	reportLifetime = 3 * time.Second
	// gracePeriod is how long a new session does not count. A session that ends without notice is reported
	// for 5 s more and counts for reportLifetime after that, so it never counts together with its replacement.
	gracePeriod = 8 * time.Second
)

// Session is one viewer's session.
type Session struct {
	Subject [16]byte
	ID      ids.SessionID
	// Expiry is the end of the session's lifetime in Unix seconds. It orders sessions by age, and does
	// not change at a resume.
	Expiry int64
}

type entry struct {
	Session
	firstReportTime, lastReportTime time.Time
}

// table holds the newest sessions of each subject that one relay counts, newest first.
type table struct {
	limit    int
	subjects map[[16]byte][]entry
}

// addReport records a playing session and reports whether its subject has too many newer ones.
func (t *table) addReport(now time.Time, session Session) (isOverLimit bool) {
	entries := t.subjects[session.Subject]
	var index, newerCount int
	for ; index < len(entries) && entries[index].isNewerThan(session); index++ {
		if entries[index].isCounted(now) {
			newerCount++
		}
		if newerCount == t.limit {
			return true
		}
	}
	if index == len(entries) || entries[index].ID.GetPrefix() != session.ID.GetPrefix() {
		entries = slices.Insert(entries, index, entry{Session: session, firstReportTime: now})
		t.subjects[session.Subject] = entries
	}
	entries[index].lastReportTime = now
	return false
}

func (e *entry) isCounted(now time.Time) bool {
	return now.Sub(e.firstReportTime) >= gracePeriod && now.Sub(e.lastReportTime) <= reportLifetime
}

func (s Session) isNewerThan(other Session) bool {
	if s.Expiry != other.Expiry {
		return s.Expiry > other.Expiry
	}
	return string(s.ID[:ids.SessionPrefixSize]) > string(other.ID[:ids.SessionPrefixSize])
}

func (t *table) removeExpired(now time.Time) {
	isExpired := func(e entry) bool { return now.Sub(e.lastReportTime) > 2*reportLifetime }
	for subject, entries := range t.subjects {
		t.subjects[subject] = slices.DeleteFunc(entries, isExpired)
		if len(t.subjects[subject]) == 0 {
			delete(t.subjects, subject)
		}
	}
}
