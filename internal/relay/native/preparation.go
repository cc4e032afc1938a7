package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/transport"
)

// A prepared connection gets only occasional keyframes. Its shard.Session stays pending, so it has no viewer slot,
// session ID or ticket, and no list or limit of sessions sees it. It never becomes a viewer: playback is a new
// join. See journal/prepare.md.

// startPreparation admits a prepared connection, or returns why not.
func (c *connection) startPreparation(now time.Time, hello *control.Hello) control.Status {
	identity, status := c.admitToken(hello.Token)
	if status != control.StatusOK {
		return status
	}
	if hasSlot := c.server.preparedSlots().Acquire(); !hasSlot {
		return control.StatusRetryAfter
	}
	c.state = statePrepared
	c.Identity = identity
	c.preparation = &preparation{endTime: now.Add(control.PreparedLifetime)}
	c.AttachFeed(c.server.group.Cascade.AcquireForJoin(c.Show))
	c.startSender(now, hello.RTT, nil)
	return control.StatusOK
}

// preparation is the state of a connection in statePrepared.
type preparation struct {
	endTime, accessCheckTime time.Time
}

func (s *Server) preparedSlots() *admission.SlotPool {
	return s.group.Admission.Slots(admission.RolePrepared)
}

func (c *connection) pollPrepared(now time.Time) time.Time {
	if status := c.checkPreparation(now); status != control.StatusOK {
		c.Close(now, status)
		return time.Time{}
	}
	return transport.PickEarlier(c.pollMedia(now), c.preparation.accessCheckTime)
}

// checkPreparation returns StatusOK, or the reason to close the connection.
func (c *connection) checkPreparation(now time.Time) control.Status {
	switch {
	case !now.Before(c.preparation.endTime) || c.srtp.sender.ByteCount >= control.MaxPreparedByteCount:
		return control.StatusSessionExpired
	case now.Sub(c.lastInputTime) >= SlotTimeout || c.IsMoving:
		return control.StatusUnknownConnection
	case now.Before(c.preparation.accessCheckTime):
		return control.StatusOK
	default:
		c.preparation.accessCheckTime = now.Add(shard.AccessCheckInterval)
		return c.server.group.Admission.CheckAccess(c.Identity, c.Show, time.Time{})
	}
}
