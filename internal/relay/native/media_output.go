package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/support/metric"
)

// minRewindInterval exceeds the round trip of a slow link, so that a retransmission that crossed the
// first packets does not cause them to be sent again.
const minRewindInterval = 300 * time.Millisecond

// mediaOutput is a connection's media sender with its SRTP keys.
type mediaOutput struct {
	// sender is nil until the session is authorized.
	sender     *sender.Sender
	srtp       srtpContexts
	rewindTime time.Time
	excess     mediaExcess

	nextReportTime time.Time
	reported       metric.ReportedTotals
}

// startSender starts the media that the session's state authorizes.
func (c *connection) startSender(now time.Time, rtt time.Duration, continuation []byte) {
	stream := c.session.Feed().Stream
	c.media.rewindTime, c.media.excess.updateTime = now, now
	c.media.excess.sentTime = sender.EstimateBacklog(stream, continuation) // The first backlog repeats nothing.
	c.session.Activity.MaxEarlierTime = c.session.limitEarlierPlayback(continuation)
	c.media.nextReportTime = now.Add(deliveryReportInterval)
	c.media.srtp.sender.Output = c.handler.shard.Conn()
	c.media.srtp.sender.Budget = &c.path.budget
	c.media.sender = sender.NewSender(now, sender.Config{
		Stream:         stream,
		GetRegionTime:  c.handler.server.group.Cascade.GetRegionTime,
		SSRC:           uint32(c.path.connectionID),
		IsConversation: c.session.Identity.Link.IsConversation(),
		HasPass:        c.session.state == sessionEarly,
		KeyframesOnly:  c.session.state == sessionPrepared,
		RTT:            rtt,
		MaxBitrate:     c.handshake.maxBitrate,
		Continuation:   continuation,
	})
	c.path.requestCredit(now, stream)
}

func (c *connection) rewindMedia(now time.Time, continuation []byte, hasMoved bool) {
	if hasMoved || now.Sub(c.media.rewindTime) >= minRewindInterval {
		c.media.rewindTime = now
		c.media.sender.Restart(now, continuation)
	}
	c.path.requestCredit(now, c.session.Feed().Stream)
	c.pollMedia(now)
	c.session.RequestPoll()
}

func (c *connection) pollMedia(now time.Time) time.Time {
	// After a pause of the process, queued requests get here before Poll closes a connection that has timed out.
	if c.session.isSuspended(now) || c.handshake.hasTimedOut(now) || !c.session.BeginRead(now) {
		return time.Time{}
	}
	writer := c.media.srtp.sender
	writer.Path = c.path.address
	if c.handshake.state != handshakeFinished {
		// Otherwise padding would buy a stream that no limit counts. Keepalives continue.
		maxSize := max(computeUnfinishedSize(c.session.Feed().Stream)-int(writer.ByteCount), chunk.PacketOverhead)
		defer c.path.budget.Grant(c.path.budget.ReduceTo(maxSize))
	}
	c.media.sender.SetTCP(writer.Path.TCP)
	deadline := c.media.sender.Poll(now, writer)
	c.session.EndRead()
	c.session.SetHoldEndTime(c.media.sender.GetHoldEndTime())
	if c.media.sender.NeedsPreciseTimers() {
		c.session.RequestPreciseWake(now, deadline)
	}
	if writer.Err() != nil {
		c.session.Activity.EndReason = sessionlog.EndTransportError
		c.session.Close(now, control.StatusUnknownConnection)
	}
	return deadline
}
