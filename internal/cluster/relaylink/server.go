package relaylink

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// The reasons for which a Server drops a datagram, besides those of package srtp.
var (
	ErrUnknownConnection = errors.New("relaylink: no connection has this ID and path")
	ErrHandshake         = errors.New("relaylink: ClientHello is not from a node of this deployment")
)

// Source is a parent's reference to one show for one child. The Server's goroutine calls it.
type Source interface {
	Stream() *media.Stream
	// SetViewerCount stores the audience that the child reports.
	SetViewerCount(count int)
	Demand() Demand
	// IsSuspended reports whether congestion above this relay keeps the show's video away.
	IsSuspended() bool
	// IsClosed reports whether the relay has ended the subscription.
	IsClosed() bool
	// Close releases the reference. It may be called after the relay has ended the subscription.
	Close(now time.Time)
}

// Demand decides a subscription's priority on a congested link.
type Demand struct {
	// ViewerCount is the audience that depends on this copy of the show.
	ViewerCount int
	// IsRedundant means that the child can get the show from another relay of its region, which has its own copy.
	IsRedundant bool
}

// ServerOptions configures a Server.
type ServerOptions struct {
	Keyring *auth.Keyring
	Output  udpio.Output
	// OpenSource checks the node token of a child at path. An error refuses the subscription.
	OpenSource func(path udpio.Path, show, token string) (Source, error)
	Metrics    *Metrics
	// Delay, if set, extends the timeout of a connection, and the time between sends.
	Delay *netdelay.Meter
	// Seed varies the times of the sends.
	Seed uint64
}

// Server holds the connections of child relays to one shard. One goroutine calls all methods.
type Server struct {
	options     ServerOptions
	connections map[connectionID]*serverConnection
	// nextSendTime is shared by all connections, so that they need one wake-up and one system call.
	nextSendTime time.Time
	// isNetworkLate makes the sends as rare as keepalives. The limit of such a network is often one of packets, and a congested
	// link would otherwise send more of them, because it sends audio, notices and the pacer's small budgets at once.
	isNetworkLate bool
	random        *rand.Rand
}

// NewServer returns a Server without connections.
func NewServer(options ServerOptions) *Server {
	return &Server{
		options: options, connections: map[connectionID]*serverConnection{},
		random: rand.New(rand.NewPCG(options.Seed, 0)),
	}
}

// HandleDatagram takes a datagram that IsDatagram accepts, may modify it, and does not retain it. It reports whether
// Poll is due before its deadline.
func (s *Server) HandleDatagram(now time.Time, datagram *udpio.Datagram) (needsPoll bool, err error) {
	payloadType, id := parseHeader(datagram.Data)
	connection := s.connections[id]
	if connection == nil && payloadType == typeHandshake {
		connection, err = s.acceptConnection(now, id, datagram)
		if err != nil {
			return false, err
		}
	}
	switch {
	case connection == nil || connection.path() != datagram.Path:
		return false, ErrUnknownConnection
	case payloadType == typeHandshake:
		connection.sendServerFlight(len(datagram.Data))
	default:
		err = connection.handlePacket(now, datagram.GetReceiveTime(now), datagram.Data)
	}
	return !now.Before(connection.deadline), err
}

// acceptConnection does no public-key work unless a node has made the ClientHello for this connection ID.
func (s *Server) acceptConnection(now time.Time, id connectionID, hello *udpio.Datagram) (*serverConnection, error) {
	for _, psk := range derivePSKs(s.options.Keyring, id) {
		dtls, serverFlight, err := dtls13.AcceptPSK(hello.Data[srtp.RTPHeaderSize:], psk)
		if err != nil {
			continue
		}
		channel, err := newChannel(id, dtls, sideParent, s.options.Output, hello.Path)
		if err != nil {
			return nil, err
		}
		connection := &serverConnection{
			server:        s,
			key:           connectionKey{id: id, psk: psk},
			serverFlight:  buildHandshakeDatagram(id, serverFlight),
			packets:       packetSender{channel: channel, metrics: s.options.Metrics, startTime: now},
			subscriptions: map[subscriptionID]*servedSubscription{},
			receiveTime:   now,
		}
		s.connections[id] = connection
		s.options.Metrics.connections.Inc()
		return connection, nil
	}
	return nil, ErrHandshake
}

// Poll sends what is due, and returns the next deadline or the zero time.
func (s *Server) Poll(now time.Time) (deadline time.Time) {
	if !now.Before(s.nextSendTime) {
		// With a fixed interval, the parent that sends first would have a full bottleneck's free space, and no loss.
		minInterval := sendInterval / 2
		if s.isNetworkLate = s.options.Delay.GetDelay(now) > 0; s.isNetworkLate {
			minInterval = keepaliveInterval - sendInterval
		}
		s.nextSendTime = now.Add(minInterval + time.Duration(s.random.Int64N(int64(sendInterval))))
	}
	for _, connection := range s.connections {
		if !now.Before(connection.deadline) {
			connection.poll(now)
		}
		deadline = transport.PickEarlier(deadline, connection.deadline)
	}
	return deadline
}

// Close ends all connections, and tells the children.
func (s *Server) Close(now time.Time) {
	for _, connection := range s.connections {
		connection.close(now)
	}
}
