package origin

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/media"
)

// A record names only the latest host. So a directory also keeps the earlier hosts of its region while no gateway runs,
// and hands them to the next one that starts.

const (
	maxPastHostCount = 64
	// pastHostRetention exceeds the time in which gossip removes a dead gateway, and handoffDuration.
	pastHostRetention = 30 * time.Second
)

// PastHost is a generation that a later one has superseded.
type PastHost struct {
	Show       string           `json:"show"`
	Generation media.Generation `json:"generation"`
	Origin     NodeID           `json:"origin"`
	// MediaTime is that of HostActivity.
	MediaTime int64 `json:"media_ms"`
	// HasShowEnded means that the next host came after AbsenceTimeout.
	HasShowEnded bool `json:"ended,omitempty"`
	// Replacement is nil if a record had no Host, or the directory does not know this field.
	Replacement *HostReplacement `json:"replacement,omitempty"`

	replacementTime time.Time
}

// HostReplacement tells whether an operator's end lies between a PastHost and the next host.
type HostReplacement struct {
	TokenIssuedAt     int64            `json:"token_iat"`
	NextTokenIssuedAt int64            `json:"next_token_iat"`
	NextGeneration    media.Generation `json:"next_generation"`
	// EndTime is that of the end between both hosts in Unix milliseconds, or 0 if the directory knew of none at the
	// replacement. The revocations hold only a show's latest end.
	EndTime int64 `json:"end_ms,omitempty"`
}

// EndTimeLookup returns the time of an operator's latest end of show if that covers the iat claim issuedAt, and
// otherwise zero. It must not block.
type EndTimeLookup func(show string, issuedAt int64) time.Time

// IsLastBeforeEnd reports whether an end of the show covers this host, and not the next one.
func (h *PastHost) IsLastBeforeEnd(isShowEnded EndCheck) bool {
	return h.Replacement != nil && isShowEnded(h.Show, auth.Identity{IssuedAt: h.Replacement.TokenIssuedAt}) &&
		!isShowEnded(h.Show, auth.Identity{IssuedAt: h.Replacement.NextTokenIssuedAt})
}

// recordPastHost precedes the replacement of the entry's record by next.
func (e *directoryEntry) recordPastHost(now time.Time, next *Record, findEndTime EndTimeLookup) {
	record := &e.record
	var replacement *HostReplacement
	if record.Host != nil && next.Host != nil {
		replacement = &HostReplacement{
			TokenIssuedAt: record.Host.TokenIssuedAt, NextTokenIssuedAt: next.Host.TokenIssuedAt, NextGeneration: next.Generation,
		}
		if findEndTime(record.Show, replacement.NextTokenIssuedAt).IsZero() {
			replacement.EndTime = max(0, findEndTime(record.Show, replacement.TokenIssuedAt).UnixMilli())
		}
	}
	e.pastHosts = append(e.pastHosts[max(0, len(e.pastHosts)+1-maxPastHostCount):], PastHost{
		Show: record.Show, Generation: record.Generation, Origin: record.Origin, MediaTime: record.Activity.MediaTime,
		HasShowEnded: now.Sub(record.AbsenceTime()) >= AbsenceTimeout, Replacement: replacement, replacementTime: now,
	})
}

// pickPastHostRetention returns the age up to which a PastHost may be unreported. It requires mutex.
func (d *Directory) pickPastHostRetention(now time.Time) time.Duration {
	if len(listGateways(d.members.GetSnapshot())) == 0 {
		d.gatewayAbsenceTime = now
	}
	if now.Sub(d.gatewayAbsenceTime) < pastHostRetention {
		return RecordRetention
	}
	return pastHostRetention
}

func (e *directoryEntry) removePastHosts(earliestTime time.Time) {
	e.pastHosts = slices.DeleteFunc(e.pastHosts, func(host PastHost) bool { return host.replacementTime.Before(earliestTime) })
}

func (d *Directory) sendPastHosts(recipient *membership.Member, entry *directoryEntry) {
	if recipient.Role != membership.RoleGateway {
		return
	}
	for _, host := range entry.pastHosts {
		d.members.SendMessage(recipient.ID, membership.KindPastHost, membership.EncodeJSON(host))
	}
}
