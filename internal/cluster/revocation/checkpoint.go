package revocation

import "github.com/liverelay/liverelay/internal/access/auth"

// Checkpoint describes the start of a host's session, so that any node can tell whether a revocation has followed it.
type Checkpoint struct {
	// Time is in Unix milliseconds. It is at least the RequestTime of the entries that the node knew, whatever the clocks.
	Time        int64
	TokenIDHash [16]byte
}

// CreateCheckpoint returns the Checkpoint of a session of identity in show that starts now.
func (l *List) CreateCheckpoint(show string, identity auth.Identity) Checkpoint {
	endTime, subjectTime := l.findRequestTimes(show, identity)
	return Checkpoint{max(l.RegionTime().UnixMilli(), endTime, subjectTime), identity.TokenIDHash}
}

// FindRevocationSince returns what has been revoked since checkpoint: its token, the subject of identity, show or its parent.
// It changes nothing, so checkpoint need not be authentic.
func (l *List) FindRevocationSince(checkpoint Checkpoint, show string, identity auth.Identity) (kind Kind, found bool) {
	_, hasTokenEntry := l.FindEntry(entryKey{KindToken, checkpoint.TokenIDHash})
	switch endTime, subjectTime := l.findRequestTimes(show, identity); {
	case hasTokenEntry:
		return KindToken, true
	case subjectTime > checkpoint.Time:
		return KindSubject, true
	case endTime > checkpoint.Time:
		return KindShow, true
	default:
		return "", false
	}
}

func (l *List) findRequestTimes(show string, identity auth.Identity) (endTime, subjectTime int64) {
	end, _ := l.findCurrentEntry(entryKey{KindShow, auth.HashClaim(show)})
	if identity.Link.IsSet() {
		parentEnd, _ := l.findCurrentEntry(entryKey{KindShow, identity.Link.Parent})
		end.RequestTime = max(end.RequestTime, parentEnd.RequestTime)
	}
	subject, _ := l.FindEntry(entryKey{KindSubject, identity.SubjectHash})
	return end.RequestTime, subject.RequestTime
}
