package quorum

import (
	"context"
	"crypto/tls"
	"io"

	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// encodeIndexRequest returns an empty batch of calls. It changes nothing, and its answer names the replica's index.
func encodeIndexRequest() []byte { return protocol.StartMessage(protocol.KindCalls, 0) }

// ProbeReplica returns an error unless the replica with replicaIndex answers at address.
func ProbeReplica(ctx context.Context, address string, replicaIndex int, tlsConfig *tls.Config) error {
	conn, err := (&tls.Dialer{Config: tlsConfig}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	queue, isConfirmed := link.NewSendQueue(), false
	queue.EnqueueMessage(encodeIndexRequest())
	err = link.ExchangeFrames(ctx, conn.(*tls.Conn), tlsConfig, queue, func(message []byte) error {
		if _, err := protocol.ParseReply(message, protocol.KindResults, replicaIndex); err != nil {
			return err
		}
		isConfirmed = true
		return io.EOF // Closes the connection.
	})
	if isConfirmed {
		return nil
	}
	return err
}
