package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// watchedConn stops its auth.CloseWhenUntrusted on Close, which http.Transport reports in no other way.
type watchedConn struct {
	net.Conn
	stopWatch context.CancelFunc
	input     io.Reader
}

func (c watchedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c watchedConn) Close() error {
	c.stopWatch()
	return c.Conn.Close()
}

// dialWatchedConn returns a *tls.Conn that closes when the server's key is retired, and after a silence of idleTimeout unless
// that is 0.
func (c *Client) dialWatchedConn(ctx context.Context, address string, tlsConfig *tls.Config, idleTimeout time.Duration) (net.Conn, error) {
	dialContext, cancelDial := c.delay.WithTimeout(ctx, connectTimeout, netdelay.DatagramRoundTrips)
	defer cancelDial()
	tcpConn, err := new(net.Dialer).DialContext(dialContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	watchContext, stopWatch := context.WithCancel(context.Background())
	watched := &watchedConn{countingConn{tcpConn}, stopWatch, tcpConn}
	if idleTimeout > 0 {
		watched.input = c.delay.NewIdleReader(tcpConn, idleTimeout, func() { _ = tcpConn.Close() })
	}
	conn := tls.Client(watched, tlsConfig)
	ctx, cancel := c.delay.WithTimeout(ctx, connectTimeout, netdelay.ConnectionRoundTrips)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	go auth.CloseWhenUntrusted(watchContext, conn, tlsConfig)
	return conn, nil
}

// newConnStateHook returns an http.Server.ConnState that closes each connection when its client's key is retired.
func newConnStateHook(tlsConfig *tls.Config) func(net.Conn, http.ConnState) {
	var watches sync.Map // net.Conn to context.CancelFunc.
	return func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			ctx, stopWatch := context.WithCancel(context.Background())
			watches.Store(conn, stopWatch)
			go auth.CloseWhenUntrusted(ctx, conn.(*tls.Conn), tlsConfig)
		}
		if state == http.StateClosed || state == http.StateHijacked { // A Stream has a watch of its own.
			stopWatch, _ := watches.LoadAndDelete(conn)
			stopWatch.(context.CancelFunc)()
		}
	}
}
