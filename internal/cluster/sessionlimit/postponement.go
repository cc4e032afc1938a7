package sessionlimit

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// holdDuration is how long after a postponement the region's relays refuse the subject's starts of that show. A
	// viewer would otherwise reconnect at once, and get a backlog each time.
	holdDuration = rejoinUsage / 2
	// postponementSize is no multiple of sessionIDSize, unlike the size of a list of evicted sessions.
	postponementSize = 49
)

type subjectShow struct{ Subject, ShowHash [16]byte }

// postponement is the message of verdictPostponed. An earlier relay reads it as the eviction of Session.
type postponement struct {
	// Session is zero except for the relay that has reported it.
	Session ids.SessionID
	Held    subjectShow
	_       byte
}

func (p postponement) encode() []byte {
	message, _ := binary.Append(nil, binary.BigEndian, p) // The size is fixed.
	return message
}

// IsPostponed reports whether a join or resume of subject for show must get a retry-after.
func (l *Limiter) IsPostponed(subject [16]byte, show string) bool {
	return l.isEnabled() && l.isHeld(subjectShow{subject, auth.HashClaim(show)})
}

func (l *Limiter) isHeld(held subjectShow) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Now().Before(l.holds[held])
}

func (l *Limiter) sendPostponement(reporter ids.RelayID, session Session, showHash [16]byte) {
	held := subjectShow{session.Subject, showHash}
	if !l.isHeld(held) {
		l.sendToOtherRelays(reporter, postponement{Held: held}.encode())
	}
	l.options.Members.SendMessage(reporter, membership.KindSessionEviction,
		postponement{Session: session.ID, Held: held}.encode())
}

func (l *Limiter) handlePostponement(message []byte) {
	var decoded postponement
	_, _ = binary.Decode(message, binary.BigEndian, &decoded) // The caller has checked the size.
	l.mutex.Lock()
	l.holds[decoded.Held] = time.Now().Add(holdDuration)
	l.mutex.Unlock()
	if decoded.Session != (ids.SessionID{}) {
		l.options.PostponeSession(decoded.Session)
	}
}
