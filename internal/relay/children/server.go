// Package children runs the parent's side of package relaylink on a relay's shards.
package children

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Server is what the Handlers of all shards share.
type Server struct {
	group    *shard.Group
	keyring  *auth.Keyring
	metrics  *relaylink.Metrics
	handlers []*Handler
}

// NewServer returns the Server for the shards of group.
func NewServer(group *shard.Group, keyring *auth.Keyring) *Server {
	return &Server{group: group, keyring: keyring, metrics: relaylink.NewMetrics(group.Registerer)}
}

// GetMetrics returns the metrics of the links of all shards.
func (s *Server) GetMetrics() *relaylink.Metrics { return s.metrics }

// Close tells all children that their connections have ended. It requires that the shards have stopped.
func (s *Server) Close(now time.Time) {
	for _, handler := range s.handlers {
		handler.links.Close(now)
		handler.Shard().Conn().Flush()
	}
}

// Handler holds the connections of one shard. Its own session stays pending, and is the timer of them all.
type Handler struct {
	passivePeer
	server *Server
	links  *relaylink.Server
}

// NewHandler returns the Handler for owner.
func (s *Server) NewHandler(owner *shard.Shard) *Handler {
	handler := &Handler{server: s}
	handler.Initialize(owner, handler, shard.KindChildRelay, "")
	handler.links = relaylink.NewServer(relaylink.ServerOptions{
		Keyring: s.keyring, Output: owner.Conn(), OpenSource: handler.openSubscription, Metrics: s.metrics,
		Delay: s.group.Cascade.GetDelayMeter(), Seed: rand.Uint64(),
	})
	s.handlers = append(s.handlers, handler)
	return handler
}

// HandleDatagram handles a datagram that relaylink.IsDatagram accepts, or passes a copy to the shard that owns it.
func (h *Handler) HandleDatagram(now time.Time, datagram *udpio.Datagram) {
	shards := h.server.group.Shards()
	if owner := shards[relaylink.SelectShard(datagram.Data, len(shards))]; owner != h.Shard() {
		owner.Conn().Deliver(*datagram)
		return
	}
	needsPoll, err := h.links.HandleDatagram(now, datagram)
	if needsPoll {
		h.RequestPoll()
	}
	if err != nil {
		h.Shard().CountDrop(classifyDrop(err))
	}
}

func classifyDrop(err error) shard.DropReason {
	switch {
	case errors.Is(err, relaylink.ErrUnknownConnection):
		return shard.DropUnknownConnection
	case errors.Is(err, relaylink.ErrHandshake):
		return shard.DropHandshake
	case errors.Is(err, srtp.ErrReplay):
		return shard.DropReplay
	default:
		return shard.DropAuthentication
	}
}

// Poll implements shard.Peer.
func (h *Handler) Poll(now time.Time) time.Time {
	deadline := h.links.Poll(now)
	if deadline.Sub(now) <= udpio.ShortWakeInterval { // A first frame or a backlog waits.
		h.RequestPreciseWake(now, deadline)
	}
	return deadline
}
