// Package storetest runs ticket stores in tests, and holds the tests and benchmarks that every
// store.TicketStore implementation shares.
package storetest

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
)

const waitTimeout = 30 * time.Second

// Cluster is three replicas in this process, on loopback TCP and real files.
type Cluster struct {
	Addresses [store.ReplicaCount]string
	Servers   [store.ReplicaCount]ReplicaServer
	// Options are used at each replica's next start.
	Options [store.ReplicaCount]replica.ServerOptions

	tb             testing.TB
	implementation Implementation
	stops          [store.ReplicaCount]func()
}

// StartCluster returns once all replicas vote in one generation. They stop when the test ends.
func StartCluster(tb testing.TB, keyring *auth.Keyring, implementation Implementation) *Cluster {
	c := &Cluster{tb: tb, implementation: implementation}
	var listeners [store.ReplicaCount]net.Listener
	for index := range listeners {
		listeners[index] = c.openListener("127.0.0.1:0")
		c.Addresses[index] = listeners[index].Addr().String()
	}
	for index, listener := range listeners {
		c.Options[index] = replica.ServerOptions{
			Index:           index,
			Directory:       filepath.Join(tb.TempDir(), "store"),
			Addresses:       c.Addresses,
			ServerTLSConfig: keyring.GetServerTLSConfig(),
			ClientTLSConfig: keyring.GetClientTLSConfig(),
			Logger:          slog.New(slog.DiscardHandler),
		}
		c.startServer(index, listener)
	}
	c.WaitUntilRecovered()
	return c
}

// openListener retries, because an outgoing connection may hold a stopped replica's port briefly.
func (c *Cluster) openListener(address string) (listener net.Listener) {
	WaitUntil(c.tb, "a listener on "+address, func() bool {
		var err error
		listener, err = net.Listen("tcp", address)
		return err == nil
	})
	return listener
}

func (c *Cluster) startServer(index int, listener net.Listener) {
	c.Options[index].Listener = listener
	server, err := c.implementation.NewServer(c.Options[index])
	if err != nil {
		c.tb.Fatal(err)
	}
	c.Servers[index], c.stops[index] = server, runInBackground(c.tb, server.Run)
}

// StartReplica restarts a stopped replica on its address, and does not wait for its recovery.
func (c *Cluster) StartReplica(index int) { c.startServer(index, c.openListener(c.Addresses[index])) }

// StopReplica stops a replica and keeps its disk.
func (c *Cluster) StopReplica(index int) { c.stops[index]() }

// EraseDisk removes the directory of a stopped replica.
func (c *Cluster) EraseDisk(index int) {
	if err := os.RemoveAll(c.Options[index].Directory); err != nil {
		c.tb.Fatal(err)
	}
}

// SetFsyncDelay slows one replica's disk.
func (c *Cluster) SetFsyncDelay(index int, delay time.Duration) {
	c.Servers[index].SetFsyncDelay(delay, delay)
}

// WaitUntilRecovered waits until all replicas vote in one generation.
func (c *Cluster) WaitUntilRecovered() {
	WaitUntil(c.tb, "all replicas to vote", func() bool {
		for _, server := range c.Servers {
			if status := server.GetStatus(); !status.Voting || status.Generation != c.Servers[0].GetStatus().Generation {
				return false
			}
		}
		return true
	})
}

// StartClient returns a running client. A timeout of 0 is the default.
func (c *Cluster) StartClient(timeout time.Duration) store.TicketStore {
	options := c.Options[0]
	client := c.implementation.NewClient(quorum.ClientOptions{Addresses: c.Addresses, TLSConfig: options.ClientTLSConfig, Timeout: timeout, Logger: options.Logger})
	runInBackground(c.tb, client.Run)
	return client
}

func runInBackground(tb testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(ctx); err != nil {
			tb.Errorf("Run returned %v, expected nil", err)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	tb.Cleanup(stop)
	return stop
}

// WaitUntil polls isDone, and fails the test after 30 s.
func WaitUntil(tb testing.TB, description string, isDone func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout of %v while waiting for %s", waitTimeout, description)
		}
	}
}
