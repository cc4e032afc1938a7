package native

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// handshakeBatchSize keeps a step of the shard near a millisecond.
const handshakeBatchSize = 4

// connectionIDRandomMask leaves out the shard selector, and the low bit that marks the viewer's SSRC.
const connectionIDRandomMask = 0x00FF_FFFE

// handshakeKind is how a connection began.
type handshakeKind uint8

const (
	// handshakeJoin is a full certificate handshake, which starts a new session.
	handshakeJoin handshakeKind = iota
	// handshakeResume redeems a ticket for a later epoch of an existing session.
	handshakeResume
)

// RunHandshakes implements shard.Handler.
func (h *Handler) RunHandshakes(now time.Time) bool {
	count := min(h.handshakes.Len(), handshakeBatchSize)
	for range count {
		connection, delay := h.handshakes.PopNext(now)
		h.server.metrics.queueDelay.Observe(delay.Seconds())
		switch connection.handshakeKind {
		case handshakeJoin:
			connection.acceptJoin(now)
		case handshakeResume:
			connection.acceptResume(now)
		}
	}
	return count > 0
}

// RefuseOverdueHandshakes implements shard.Handler.
func (h *Handler) RefuseOverdueHandshakes(now time.Time) {
	h.handshakes.RemoveOverdue(now, (*connection).refuseAttempt)
}

// adoptHandshake derives the connection's keys from an accepted ClientHello, and assigns its ID.
func (c *connection) adoptHandshake(dtls *dtls13.Conn, serverFlight []byte) error {
	if err := errors.Join(c.binding.initialize(dtls, c.Identity.TokenHash), c.srtp.initialize(dtls)); err != nil {
		return err
	}
	c.dtls = dtls
	c.attempt.serverFlight = serverFlight
	for c.connectionID == 0 || c.handler.connections[c.connectionID] != nil {
		c.connectionID = control.ConnectionID(uint32(c.transaction[0])<<24 | rand.Uint32()&connectionIDRandomMask)
	}
	c.handler.connections[c.connectionID] = c
	return nil
}

// failHandshake ends a connection whose ClientHello was not acceptable, without an answer.
func (c *connection) failHandshake(now time.Time) {
	c.Shard().CountDrop(shard.DropHandshake)
	c.CountHandshakeFailure(shard.FailureDTLS)
	c.Close(now, control.StatusOK)
}
