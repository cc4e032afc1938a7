package bridge

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// acceptConnections serves each accepted connection in its own goroutine, and refuses those beyond
// maxShowCount + maxHandshakeCount. When ctx ends, it waits for the goroutines and returns nil.
func acceptConnections[Connection any](
	ctx context.Context, maxShowCount int, acceptConnection func() (Connection, error),
	serveConnection func(context.Context, Connection), refuseConnection func(Connection),
) error {
	var connections errgroup.Group
	connections.SetLimit(maxShowCount + maxHandshakeCount)
	for {
		connection, err := acceptConnection()
		if ctx.Err() != nil {
			return connections.Wait()
		} else if err != nil {
			return err
		}
		hasStarted := connections.TryGo(func() error {
			serveConnection(ctx, connection)
			return nil
		})
		if !hasStarted {
			refuseConnection(connection)
		}
	}
}
