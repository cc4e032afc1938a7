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

// ShowState returns the stage of the record's show.
func (c *CachedRecord) ShowState(now time.Time, isShowEnded EndCheck) control.ShowState {
	lastAliveTime := c.Expiry.Add(-RecordLifetime)
	switch {
	case c.Generation == 0:
		return control.ShowStateNotStarted
	case c.IsEndedByOperator(isShowEnded):
		return control.ShowStateEnded
	case c.IsLive(now):
		return control.ShowStateLive
	case now.Sub(lastAliveTime) < AbsenceTimeout:
		return control.ShowStateHostReconnecting
	default:
		return control.ShowStateEnded
	}
}
