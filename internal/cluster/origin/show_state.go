package origin

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

// AbsenceTimeout is the time without a host after which a show counts as ended. It is twice the 30 s that ffmpeg
// needs to notice a lost origin.
const AbsenceTimeout = time.Minute

// EndCheck reports whether an operator has ended show for the host with identity. It must not block.
type EndCheck func(show string, identity auth.Identity) bool

// IsEndedByOperator reports whether an end of the show covers the record's host.
func (r *Record) IsEndedByOperator(isShowEnded EndCheck) bool {
	return r.Host != nil && isShowEnded(r.Show, auth.Identity{IssuedAt: r.Host.TokenIssuedAt})
}

// AliveTime returns the latest time at which the host is known to have been the source.
func (c *CachedRecord) AliveTime() time.Time { return c.Expiry.Add(-RecordLifetime) }

// AbsenceTime returns since when the host has been absent, unless IsSending.
func (c *CachedRecord) AbsenceTime() time.Time { return c.AliveTime().Add(-c.Activity.AbsenceLead) }

// IsSending reports whether the record is live, and its host is not silent.
func (c *CachedRecord) IsSending(now time.Time) bool { return c.IsLive(now) && !c.Activity.IsSilent() }

// ShowState returns the stage of the record's show.
func (c *CachedRecord) ShowState(now time.Time, isShowEnded EndCheck) control.ShowState {
	switch {
	case c.Generation == 0:
		return control.ShowStateNotStarted
	case c.IsEndedByOperator(isShowEnded):
		return control.ShowStateEnded
	case c.IsSending(now):
		return control.ShowStateLive
	case now.Sub(c.AbsenceTime()) < AbsenceTimeout:
		return control.ShowStateHostReconnecting
	default:
		return control.ShowStateEnded
	}
}
