package testtool

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// FailingServer is an HTTP/2 server whose connections can die without FIN or RST, as behind a load balancer.
type FailingServer struct {
	*httptest.Server
	failureCount atomic.Int64
}

// StartFailingServer starts a server, and makes http.DefaultTransport trust it. The test must not be parallel.
func StartFailingServer(t testing.TB, handler http.HandlerFunc) *FailingServer {
	server := &FailingServer{Server: httptest.NewUnstartedServer(handler)}
	server.Listener = failingListener{server.Listener, server}
	server.EnableHTTP2 = true
	server.StartTLS()
	previous := http.DefaultTransport
	http.DefaultTransport = server.Client().Transport
	t.Cleanup(func() {
		http.DefaultTransport = previous
		server.CloseClientConnections()
		server.Close()
	})
	return server
}

// SilenceConnections makes the present connections discard their input. Later connections work.
func (s *FailingServer) SilenceConnections() { s.failureCount.Add(1) }

type failingListener struct {
	net.Listener
	server *FailingServer
}

func (l failingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return failingConn{conn, l.server, l.server.failureCount.Load()}, err
}

type failingConn struct {
	net.Conn
	server              *FailingServer
	initialFailureCount int64
}

func (c failingConn) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if err != nil || c.server.failureCount.Load() == c.initialFailureCount {
			return count, err
		}
	}
}
