package bridge

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedListener fails with EMFILE for each nil connection.
type scriptedListener struct {
	net.Listener
	connections chan net.Conn
}

func (l scriptedListener) Accept() (net.Conn, error) {
	switch conn, isOpen := <-l.connections; {
	case !isOpen:
		return nil, net.ErrClosed
	case conn == nil:
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	default:
		return conn, nil
	}
}

func (l scriptedListener) Close() error {
	close(l.connections)
	return nil
}

func TestServeRTMPContinuesAfterAcceptError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, accepted := net.Pipe()
		listener := scriptedListener{connections: make(chan net.Conn, 2)}
		listener.connections <- nil
		listener.connections <- accepted
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			_ = client.SetDeadline(time.Now().Add(time.Second))
			const rtmpVersion = 3
			if _, err := client.Write([]byte{rtmpVersion}); err != nil {
				t.Errorf("the server has not read the connection after the error: %v", err)
			}
		}()
		if err := NewServer(Options{Logger: slog.New(slog.DiscardHandler)}).ServeRTMP(ctx, listener); err != nil {
			t.Error(err)
		}
		<-ctx.Done()
	})
}
