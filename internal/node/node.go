// Package node assembles and runs one process: a gateway, a relay or a store replica. This file
// holds the life cycle that all roles share, and each role has a file with its start function.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/version"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// startFunctions build each role. They register handlers and start tasks, and do not block. The
// node RPC and admin servers accept requests only after the start function has returned.
var startFunctions = map[config.Role]func(*node) (service, error){
	config.RoleStore:   startStore,
	config.RoleRelay:   startRelay,
	config.RoleGateway: startGateway,
	config.RoleEgress:  startEgress,
}

// service is what the common life cycle needs from a role. A nil function is skipped.
type service struct {
	// checkReadiness returns the reason why the node should not receive traffic.
	checkReadiness func() error
	// drain stops admission and moves sessions away. It returns when done or when ctx ends.
	drain func(ctx context.Context) error
	// The others serve the admin API on a relay.
	getAdmissionCounts func() (joinCount, resumeCount uint64)
	getAvailability    func() (value availability.Value, spareCapacity int)
	listShows          func() []cascade.ShowStatus
	listViewerCounts   func() map[string]int
	visitSessions      admin.SessionSource
}

type node struct {
	*Credentials
	role        config.Role
	config      *config.Config
	logger      *slog.Logger
	metrics     *prometheus.Registry
	rpcClient   *rpc.Client
	rpcMux      *http.ServeMux
	adminMux    *http.ServeMux
	members     *membership.List // Set by joinGossip.
	routes      *route.Table     // Set by joinGossip.
	revocations *revocation.List
	registry    *registry.Client
	voter       *consensus.Group // Set by startVoter.
	service     service

	tasks       *errgroup.Group
	taskContext context.Context // Ends after the drain, or when a task fails.
	clockOffset atomic.Int64    // Nanoseconds. Nonzero only with the testing section.
	isDraining  atomic.Bool
	drainOnce   sync.Once
	// delay stays 0 on a store, which takes no part in gossip.
	delay netdelay.Meter
	// isImportingShows is true while a store's show log of an earlier release is not yet in the registry.
	isImportingShows atomic.Bool
}

// Run runs a node until ctx ends, then drains it. It returns early if a component fails.
func Run(ctx context.Context, role config.Role, configuration *config.Config, logger *slog.Logger) error {
	credentials, err := LoadCredentials(role, configuration, logger)
	if err != nil {
		return err
	}
	n := &node{
		Credentials: credentials, role: role, config: configuration, logger: logger,
		metrics:   prometheus.NewRegistry(),
		rpcClient: rpc.NewClient(credentials.Keyring.GetClientTLSConfig()),
		rpcMux:    http.NewServeMux(), adminMux: http.NewServeMux(),
	}
	n.rpcClient.SetDelayMeter(&n.delay)
	defer n.rpcClient.Close()
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	n.tasks, n.taskContext = errgroup.WithContext(taskContext)
	if err = n.start(); err == nil {
		logger.Info("node started", "version", version.Get(), "region", configuration.Node.Region, "admin", configuration.Admin.Listen)
		select {
		case <-ctx.Done():
			n.drain()
			n.closeRegistrySession()
		case <-n.taskContext.Done():
		}
	}
	if n.members != nil {
		err = errors.Join(err, n.members.Leave())
	}
	stopTasks()
	return errors.Join(err, n.tasks.Wait())
}

func (n *node) start() (err error) {
	n.registerMetrics()
	n.startKeyTasks()
	if n.role == config.RoleStore && n.config.IsWitness() {
		err = n.startWitness()
	} else {
		err = n.startRole()
	}
	if err != nil {
		return err
	}
	n.registerAdminHandlers()
	rpcServer := rpc.NewServer(n.Keyring.GetServerTLSConfig(), n.rpcMux)
	rpc.SetDelayMeter(rpcServer, &n.delay)
	if err := n.startHTTPServer("rpc.listen", n.config.RPC.Listen, rpcServer, rpc.CountSentBytes); err != nil {
		return err
	}
	return n.startAdminServer()
}

func (n *node) startRole() (err error) {
	startService, ok := startFunctions[n.role]
	if !ok {
		return fmt.Errorf("unknown role %q", n.role)
	}
	if err := n.openRevocations(); err != nil {
		return err
	}
	n.openRegistry()
	if n.service, err = startService(n); err != nil {
		return err
	}
	n.startLoop(n.revocations.Run)
	n.startLoop(n.registry.Run)
	return n.startBackendTasks()
}

// startTask runs a component until the node stops. An error from run stops the node.
func (n *node) startTask(name string, run func(context.Context) error) {
	n.tasks.Go(func() error {
		if err := run(n.taskContext); err != nil && n.taskContext.Err() == nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
}

// startLoop runs a component that cannot fail until the node stops.
func (n *node) startLoop(run func(context.Context)) {
	n.tasks.Go(func() error {
		run(n.taskContext)
		return nil
	})
}

func (n *node) checkReadiness() error {
	if n.isDraining.Load() {
		return errors.New("draining")
	}
	if expiry := n.Keyring.GetCertificate().Leaf.NotAfter; time.Now().After(expiry) {
		return fmt.Errorf("the certificate in node.key_file expired at %s: rotate the keys", expiry.Format(time.RFC3339))
	}
	if err := n.checkAccessData(); err != nil {
		return err
	}
	if n.service.checkReadiness == nil {
		return nil
	}
	return n.service.checkReadiness()
}

var errNoTokenKey = errors.New("no token key: tokens.jwks_url has not returned one yet")

// checkAccessData returns the reason why a relay or gateway cannot yet tell whom to admit.
func (n *node) checkAccessData() error {
	switch {
	case n.role == config.RoleStore:
		return nil
	case !n.revocations.IsSynchronized():
		return revocation.ErrNotSynchronized
	case !n.Verifier.HasKeys():
		return errNoTokenKey
	default:
		return nil
	}
}

// drain runs once. A concurrent call waits for the first to return.
func (n *node) drain() {
	n.isDraining.Store(true)
	n.drainOnce.Do(func() {
		if n.service.drain == nil {
			return
		}
		timeout := n.config.Relay.DrainTimeout
		n.logger.Info("draining", "timeout", timeout)
		ctx, cancel := context.WithTimeout(n.taskContext, timeout)
		defer cancel()
		if err := n.service.drain(ctx); err != nil {
			n.logger.Warn("drain is incomplete", "error", err)
			return
		}
		n.logger.Info("drained")
	})
}

// getClockOffset returns the sum of the injected clock steps.
func (n *node) getClockOffset() time.Duration { return time.Duration(n.clockOffset.Load()) }

// getWallTime returns the time against which expiries are checked.
func (n *node) getWallTime() time.Time { return time.Now().Round(0).Add(n.getClockOffset()) }
