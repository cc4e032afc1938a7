package auth

import (
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

const peerCheckInterval = time.Second

// CloseWhenUntrusted closes conn once config.VerifyConnection rejects its peer, as a Keyring's does after the
// retirement of the peer's root key. It blocks until then, or until ctx ends.
func CloseWhenUntrusted(ctx context.Context, conn *tls.Conn, config *tls.Config) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-periodic.After(peerCheckInterval):
		}
		if state := conn.ConnectionState(); state.HandshakeComplete {
			if err := config.VerifyConnection(state); err != nil {
				slog.Info("closed a node connection whose certificate is no longer accepted", "remote_address", conn.RemoteAddr(), "error", err)
				_ = conn.NetConn().Close() // tls.Conn.Close would wait for a peer that does not read.
				return
			}
		}
	}
}
