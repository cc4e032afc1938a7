package descriptors

import (
	"errors"
	"log/slog"
	"net"
	"time"
)

const acceptRetryInterval = 500 * time.Millisecond

// RetryingListener is a listener whose Accept fails only after Close. Any other error, usually the limit of open
// files, is temporary and does not affect the open connections.
type RetryingListener struct {
	net.Listener
	Logger *slog.Logger
}

// Accept implements net.Listener.
func (l RetryingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return conn, err
		}
		l.Logger.Warn("cannot accept a connection", "error", err)
		time.Sleep(acceptRetryInterval)
	}
}
