package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// HTTP/3 saves a new connection one round trip, and repeats a lost first packet after 0.2 s instead of TCP's 1 s.
// See journal/whep-first-frame.md.

const (
	// minQUICPacketSize fits every path. The library's default of 1,280 bytes exceeds an IPv6 path's minimum MTU.
	minQUICPacketSize = 1200
	// maxUnverifiedHandshakeRate, per second, is about one core of handshakes whose source may be forged. Further
	// clients first prove their address, which costs them a round trip.
	maxUnverifiedHandshakeRate = 2000
)

var errTooManyConnections = errors.New("the gateway has reached its connection limit")

// HTTP3Server serves a gateway over QUIC. It accepts no 0-RTT data, because a replayed offer would take a slot.
type HTTP3Server struct {
	server    http3.Server
	transport quic.Transport
}

// NewHTTP3Server returns a server on conn with the handler, limits and certificate of tcpServer, and makes tcpServer
// advertise it.
func NewHTTP3Server(conn net.PacketConn, tcpServer *http.Server, options Options) *HTTP3Server {
	handler := tcpServer.Handler
	tcpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Behind a load balancer, only the request names the public port.
		port := cmp.Or((&url.URL{Host: request.Host}).Port(), "443")
		writer.Header().Set("Alt-Svc", fmt.Sprintf(`h3=":%s"`, port))
		handler.ServeHTTP(writer, request)
	})
	serveWithTimeouts := func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		// These fail only on a stream that has ended.
		_ = controller.SetReadDeadline(time.Now().Add(tcpServer.ReadTimeout))
		_ = controller.SetWriteDeadline(time.Now().Add(tcpServer.WriteTimeout))
		handler.ServeHTTP(writer, request)
	}
	// The key outlives the process, so that a restarted gateway resets its clients instead of ignoring them.
	resetSeed := options.Keyring.SignNodeMessage([]byte("liverelay QUIC stateless reset"))
	unverifiedHandshakes := rate.NewLimiter(maxUnverifiedHandshakeRate, maxUnverifiedHandshakeRate)
	return &HTTP3Server{
		server: http3.Server{
			Handler:           http.HandlerFunc(serveWithTimeouts),
			TLSConfig:         http3.ConfigureTLSConfig(tcpServer.TLSConfig),
			ReadHeaderTimeout: tcpServer.ReadHeaderTimeout,
			IdleTimeout:       tcpServer.IdleTimeout,
			MaxHeaderBytes:    tcpServer.MaxHeaderBytes,
		},
		transport: quic.Transport{
			Conn:                conn,
			StatelessResetKey:   new(quic.StatelessResetKey(sha256.Sum256(resetSeed[:]))),
			VerifySourceAddress: func(net.Addr) bool { return !unverifiedHandshakes.Allow() },
			ConnContext:         limitQUICConnections(options.MaxConnectionCount),
		},
	}
}

// limitQUICConnections returns a ConnContext that refuses connections beyond maxCount. Their clients then use TCP.
func limitQUICConnections(maxCount int) func(context.Context, *quic.ClientInfo) (context.Context, error) {
	slots := semaphore.NewWeighted(int64(maxCount))
	return func(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
		if hasSlot := slots.TryAcquire(1); !hasSlot {
			return nil, errTooManyConnections
		}
		context.AfterFunc(ctx, func() { slots.Release(1) })
		return ctx, nil
	}
}

// Serve runs until Drain or the end of ctx, and then closes the socket.
func (s *HTTP3Server) Serve(ctx context.Context) error {
	defer s.transport.Conn.Close()
	defer s.transport.Close()
	listener, err := s.transport.ListenEarly(s.server.TLSConfig, &quic.Config{InitialPacketSize: minQUICPacketSize})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { s.server.Close() })
	if err := s.server.ServeListener(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	listener.Close()
	<-ctx.Done() // A drain still has requests in progress.
	return nil
}

// Drain asks clients to close their connections. It waits only as long as an offer takes, because a client that has
// left never closes.
func (s *HTTP3Server) Drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	_ = s.server.Shutdown(ctx) // It fails only by that timeout.
}
