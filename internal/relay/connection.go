package relay

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// handshakeTimeout ends an unfinished join or a cached rejection, counted from the first request.
	handshakeTimeout = 5 * time.Second
	// slotTimeout frees the slot of a silent viewer, who needs a free slot to return.
	slotTimeout = 5 * time.Second
	// consentTimeout ends a silent connection (RFC 7675 5.1).
	consentTimeout = 30 * time.Second
	// noticeInterval separates the repeats of a request to move.
	noticeInterval = 100 * time.Millisecond
	// pathSettleTime is how long feedback may still arrive from the previous path.
	pathSettleTime = time.Second
	// supersededTimeout stops the media of a superseded connection at the first missing feedback.
	supersededTimeout = chunk.FeedbackInterval + 50*time.Millisecond
)

type connectionState uint8

const (
	// stateQueued waits for public-key work or for the store. Nothing closes a connection meanwhile.
	stateQueued connectionState = iota
	stateAwaitingHello
	stateOpen
	// stateRejected repeats the rejection to retransmissions.
	stateRejected
)

// connection is one epoch of an SDK viewer or a child relay.
type connection struct {
	session
	state     connectionState
	rejection control.Status
	// isSuperseded lasts from the redemption of a higher epoch until the viewer's next input.
	isSuperseded bool

	sender       *sender.Sender
	srtpSender   *srtp.Sender
	srtpReceiver *srtp.Receiver

	path udpio.Path
	// budget is the number of bytes that path accepts, and math.MaxInt once it is validated.
	budget                                                    int
	lastInputTime, pathChangeTime, rewindTime, nextNoticeTime time.Time
	// consentTime is the latest input that cannot be a replay. Copies of a resume or a restart can be.
	consentTime time.Time

	connectionID control.ConnectionID
	transaction  control.TransactionID
	attempt      *attempt
	dtls         *dtls13.Conn
	// key is the STUN key that derives from secret and the restart counter.
	secret, key control.Key
	counter     uint32
	// confirmedCounter is the counter of the latest check. Its restart is complete, so copies are replays.
	confirmedCounter uint32

	tickets  ticketState
	reported playbackTotals
}

// adoptHandshake derives the connection's keys from an accepted ClientHello and assigns its ID. After an
// error it closes the connection and returns false.
func (c *connection) adoptHandshake(now time.Time, dtls *dtls13.Conn, serverFlight []byte, acceptErr error) bool {
	if acceptErr != nil || c.deriveKeys(dtls) != nil {
		c.shard.countDrop(dropHandshake)
		c.close(now, control.StatusOK)
		return false
	}
	c.dtls, c.attempt.serverFlight = dtls, serverFlight
	for c.connectionID == 0 || c.shard.connections[c.connectionID] != nil {
		c.connectionID = control.ConnectionID(uint32(c.transaction[0])<<24 | rand.Uint32()&0xFFFFFE)
	}
	c.shard.connections[c.connectionID] = c
	return true
}

func (c *connection) deriveKeys(dtls *dtls13.Conn) error {
	secret, secretErr := dtls.ExportKeyingMaterial(control.ConnectionSecretLabel, len(c.secret))
	clientKeys, serverKeys, keysErr := srtp.ExportKeys(srtp.ProfileAES128GCM, dtls.ExportKeyingMaterial)
	if err := errors.Join(secretErr, keysErr); err != nil {
		return err
	}
	c.secret = control.Key(secret)
	c.key = control.DeriveConnectionKey(c.secret, c.identity.TokenHash, 0)
	var senderErr, receiverErr error
	c.srtpSender, senderErr = srtp.NewSender(serverKeys)
	c.srtpReceiver, receiverErr = srtp.NewReceiver(clientKeys)
	return errors.Join(senderErr, receiverErr)
}

func (c *connection) startMedia(now time.Time, feed *cascade.Feed, rtt time.Duration, continuation []byte) {
	c.state, c.rewindTime = stateOpen, now
	c.srtpSender.Output = c.shard.conn
	c.sender = sender.NewSender(now, sender.Config{
		Stream: feed.Stream, SSRC: uint32(c.connectionID), AllTracks: c.kind == kindChild, RTT: rtt, Continuation: continuation,
	})
	c.open(feed)
}

func (c *connection) reject(status control.Status) {
	c.state, c.rejection = stateRejected, status
	c.releaseSlot()
	c.requestPoll()
}

// recordInput notes authenticated input. It returns false for a viewer who lost the slot and finds none.
func (c *connection) recordInput(now time.Time) bool {
	if c.state == stateOpen && c.audience == nil {
		if c.shard.relay.isDraining.Load() || !c.acquireSlot() {
			return false
		}
		c.joinAudience()
	}
	c.lastInputTime, c.isSuperseded = now, false
	return true
}

func (c *connection) handleFeedback(now time.Time, datagram *udpio.Datagram) {
	packet, _, err := c.srtpReceiver.OpenRTCP(datagram.Data)
	switch {
	case errors.Is(err, srtp.ErrReplay):
		c.shard.countDrop(dropReplay)
	case err != nil:
		c.shard.countDrop(dropAuthentication)
	case datagram.Path != c.path:
		c.shard.countDrop(dropOtherPath)
		if now.Sub(c.pathChangeTime) > pathSettleTime {
			c.shard.sendResponse(datagram.Path, &c.key, c.buildNotice(control.StatusPathChanged))
		}
	case c.recordInput(now):
		c.consentTime = now
		c.sender.HandleRTCP(now, packet)
		c.requestPoll()
	}
}

func (c *connection) poll(now time.Time) time.Time {
	var deadline time.Time
	switch {
	case c.state != stateOpen:
		deadline = c.attempt.arrivalTime.Add(handshakeTimeout)
	case now.Sub(c.lastInputTime) < slotTimeout && now.Sub(c.consentTime) < consentTimeout:
		return transport.PickEarlier(c.pollMedia(now), c.lastInputTime.Add(slotTimeout))
	case !c.isMoving && c.kind != kindChild: // A silent child never returns, and counts against the child limit.
		c.releaseSlot()
		c.leaveAudience()
		deadline = c.consentTime.Add(consentTimeout)
	}
	if !now.Before(deadline) {
		c.close(now, control.StatusOK)
	}
	return deadline
}

func (c *connection) pollMedia(now time.Time) time.Time {
	if c.isSuperseded && now.Sub(c.lastInputTime) >= supersededTimeout {
		return time.Time{}
	}
	if c.kind == kindChild {
		c.shard.shortenWakeInterval(now)
	}
	c.srtpSender.Path, c.srtpSender.Budget = c.path, c.budget
	deadline := c.sender.Poll(now, c.srtpSender)
	c.budget, c.holdEndTime = c.srtpSender.Budget, c.sender.GetHoldEndTime()
	if c.srtpSender.Err() != nil {
		c.close(now, control.StatusUnknownConnection)
	}
	if !c.isMoving {
		return deadline
	}
	if !now.Before(c.nextNoticeTime) {
		c.requestMove(now)
	}
	return transport.PickEarlier(deadline, c.nextNoticeTime)
}

func (c *connection) requestMove(now time.Time) {
	c.nextNoticeTime = now.Add(noticeInterval)
	c.isMoving = c.mustMove()
	notice := c.buildNotice(control.StatusRedirect)
	notice.Alternates = c.shard.relay.pickAlternates(c.show, c.id[:])
	if c.isMoving && c.isPathValidated() && len(notice.Alternates) > 0 {
		c.sendOnPath(&c.key, notice)
	}
}

func (c *connection) buildNotice(status control.Status) *control.Response {
	return &control.Response{Transaction: control.NewTransactionID(c.connectionID), Notice: true, Status: status, Connection: c.connectionID}
}

func (c *connection) release(_ time.Time, reason control.Status) {
	if reason != control.StatusOK && c.isPathValidated() {
		for range maxReplyCopies {
			c.sendOnPath(&c.key, c.buildNotice(reason))
		}
	}
	delete(c.shard.attempts, c.transaction)
	delete(c.shard.connections, c.connectionID)
	if !c.isOpen && c.epoch == 0 {
		c.shard.unfinishedJoinCount--
	}
}
