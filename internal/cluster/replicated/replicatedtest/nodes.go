// Package replicatedtest runs the replicated logs of a region in one test process.
package replicatedtest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/store"
)

// Log is a type that embeds a replicated.Log.
type Log interface {
	RegisterHandlers(*http.ServeMux)
	Run(context.Context)
}

// Node is an RPC server on loopback, which keeps its address across restarts of its Log.
type Node struct {
	Options replicated.Options
	// Stop is set by Start.
	Stop func()
	mux  atomic.Pointer[http.ServeMux]
}

// NewNodes returns count stopped nodes, of which the first three are stores.
func NewNodes(t *testing.T, keyring *auth.Keyring, count int) (nodes []*Node) {
	client := rpc.NewClient(keyring.GetClientTLSConfig())
	t.Cleanup(client.Close)
	addresses := make([]string, count)
	for index := range count {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addresses[index] = listener.Addr().String()
		node := &Node{Options: replicated.Options{
			IsStore: index < store.ReplicaCount, StoreAddresses: addresses[:store.ReplicaCount],
			RPCClient: client, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		}}
		node.mux.Store(http.NewServeMux())
		server := rpc.NewServer(keyring.GetServerTLSConfig(), node)
		go func() { _ = server.ServeTLS(listener, "", "") }()
		t.Cleanup(func() { _ = server.Close() })
		nodes = append(nodes, node)
	}
	return nodes
}

func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.mux.Load().ServeHTTP(writer, request)
}

// Start serves and runs log until Stop, or until the test ends.
func (n *Node) Start(t *testing.T, log Log) {
	mux := http.NewServeMux()
	log.RegisterHandlers(mux)
	n.mux.Store(mux)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { log.Run(ctx) })
	n.Stop = func() {
		n.mux.Store(http.NewServeMux())
		cancel()
		running.Wait()
	}
	t.Cleanup(n.Stop)
}
