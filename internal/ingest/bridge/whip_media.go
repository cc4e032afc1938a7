package bridge

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// WHIPServer accepts WHIP hosts for a Server. All their media uses one port.
type WHIPServer struct {
	server      *Server
	conn        *udpio.Conn
	addresses   []netip.AddrPort
	certificate *tls.Certificate
	fingerprint peer.Fingerprint
	running     sync.WaitGroup

	// mutex also guards the fields of each whipConnection.
	mutex sync.Mutex
	// sessions has the offers in progress, the running sessions and the recently ended ones. connections has the running ones.
	sessions    map[string]*whipHost
	connections map[string]*whipConnection
	isStopped   bool
}

// ListenWHIP opens address for UDP and TCP. Answers name the advertised addresses, or address if there are none.
// The caller must run ServeMedia.
func (s *Server) ListenWHIP(address netip.AddrPort, advertised []netip.AddrPort) (*WHIPServer, error) {
	certificate, err := peer.GenerateCertificate()
	if err != nil {
		return nil, err
	}
	conns, err := udpio.ListenGroup(udpio.Options{Address: address}, 1, nil)
	if err != nil {
		return nil, err
	}
	if len(advertised) == 0 {
		advertised = []netip.AddrPort{conns[0].GetLocalAddress()}
	}
	return &WHIPServer{
		server: s, conn: conns[0], addresses: advertised, certificate: certificate, fingerprint: peer.GetFingerprint(certificate),
		sessions: map[string]*whipHost{}, connections: map[string]*whipConnection{},
	}, nil
}

// ServeMedia returns when ctx and all sessions have ended. Their hosts get a close_notify, and so reconnect at once.
func (w *WHIPServer) ServeMedia(ctx context.Context) error {
	defer w.conn.Close()
	socketContext, stopSocket := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSocket()
	defer context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		w.isStopped = true
		w.mutex.Unlock()
		w.running.Wait()
		stopSocket()
	})()
	machine := &whipMachine{WHIPServer: w}
	if err := udpio.Drive(socketContext, w.conn, machine); socketContext.Err() == nil {
		return fmt.Errorf("receive WHIP media: %w", err)
	}
	machine.Poll(time.Now(), w.conn)
	w.conn.Flush()
	return nil
}

// startSession returns false if the server has stopped.
func (w *WHIPServer) startSession(host *whipHost, publish func() error) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		return false
	}
	w.sessions[host.key] = host
	w.running.Go(func() {
		host.endErr = publish()
		close(host.ended)
		var lifetime time.Duration
		if host.isAccepted {
			lifetime = endReasonLifetime
		}
		time.AfterFunc(lifetime, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			delete(w.sessions, host.key)
		})
	})
	return true
}

func (w *WHIPServer) describeTransport(local peer.Credentials) signaling.Transport {
	return signaling.Transport{Credentials: local, Fingerprint: w.fingerprint, Addresses: w.addresses}
}

// whipMachine is the udpio.Machine of all connections.
type whipMachine struct {
	*WHIPServer
	scratch []byte
}

// HandleDatagram offers all but checks to every peer, which ignores a path that it has not authenticated. A server has
// few shows, so it needs no table of paths.
func (m *whipMachine) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	check := peer.ParseCheck(data)
	for key, connection := range m.connections {
		if check == nil || signaling.DeriveSessionKey(check.LocalUfrag) == key {
			m.scratch = append(m.scratch[:0], data...) // A peer decrypts in place.
			connection.peer.HandleDatagram(now, path, m.scratch)
		}
	}
}

func (m *whipMachine) Poll(now time.Time, output udpio.Output) (deadline time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, connection := range m.connections {
		deadline = transport.PickEarlier(deadline, connection.peer.Poll(now, output))
		if connection.checkFailure(); connection.ctx.Err() != nil {
			connection.peer.Close(now, output)
			delete(m.connections, key)
		}
	}
	return deadline
}

func (*whipMachine) Err() error { return nil }
