// Package httpclient provides an HTTP transport that outlasts a server which dies without closing its connections.
// http.DefaultTransport does not: a timeout resets only the HTTP/2 stream, so all later requests use the dead
// connection until the kernel gives up, after minutes.
package httpclient

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	// A connection is probed after probeDelay without input, and closed if no answer comes within probeCount seconds.
	probeDelay = 2 * time.Second
	probeCount = 3
)

// NewPooledTransport returns a copy of base that probes its connections: HTTP/2 with pings, and idle HTTP/1.1 with
// TCP keepalives. A client with few requests sets http.Request.Close instead, and never waits for a probe.
func NewPooledTransport(base *http.Transport) *http.Transport {
	transport := base.Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: probeDelay, PingTimeout: probeCount * time.Second}
	dial := base.DialContext
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
			// On a system without these options, a request's timeout closes the connection.
			_ = tcpConn.SetKeepAliveConfig(
				net.KeepAliveConfig{Enable: true, Idle: probeDelay, Interval: time.Second, Count: probeCount})
		}
		return conn, err
	}
	return transport
}
