package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// watchedConn stops its auth.CloseWhenUntrusted on Close, which http.Transport reports in no other way.
type watchedConn struct {
	net.Conn
	stopWatch context.CancelFunc
}

func (c watchedConn) Close() error {
	c.stopWatch()
	return c.Conn.Close()
}

// dialWatchedConn returns a *tls.Conn that closes when the server's key is retired.
func dialWatchedConn(ctx context.Context, address string, tlsConfig *tls.Config) (net.Conn, error) {
	tcpConn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	watchContext, stopWatch := context.WithCancel(context.Background())
	conn := tls.Client(&watchedConn{countingConn{tcpConn}, stopWatch}, tlsConfig)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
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
