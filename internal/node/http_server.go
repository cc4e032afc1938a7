package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/liverelay/liverelay/internal/node/config"
)

// startHTTPServer serves on address until the node stops, with TLS if server has a TLSConfig.
// configKey names the address in errors.
func (n *node) startHTTPServer(configKey string, address config.Address, server *http.Server, wrappers ...func(net.Listener) net.Listener) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return fmt.Errorf("%s: %w", configKey, err)
	}
	for _, wrap := range wrappers {
		listener = wrap(listener)
	}
	n.startTask(configKey, func(ctx context.Context) (err error) {
		context.AfterFunc(ctx, func() { server.Close() })
		if server.TLSConfig != nil {
			err = server.ServeTLS(listener, "", "")
		} else {
			err = server.Serve(listener)
		}
		if errors.Is(err, http.ErrServerClosed) {
			return nil
		}
		return err
	})
	return nil
}
