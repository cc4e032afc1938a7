package node

import (
	"errors"
	"fmt"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// checkStoreDirectory fails if another replica runs in store.directory, whose logs this process must not rewrite.
func (n *node) checkStoreDirectory() error {
	lock, err := replica.LockDirectory(n.config.Store.Directory)
	if err != nil {
		return err
	}
	return lock.Close()
}

func startStore(n *node) (service, error) {
	listener, err := net.Listen("tcp", n.config.Store.Listen.String())
	if err != nil {
		return service{}, fmt.Errorf("store.listen: %w", err)
	}
	options := replica.ServerOptions{
		Index: n.config.Store.Index, Directory: n.config.Store.Directory,
		Listener: listener, Addresses: [store.ReplicaCount]string(n.config.Store.Addresses),
		ServerTLSConfig: n.Keyring.GetServerTLSConfig(), ClientTLSConfig: n.Keyring.GetClientTLSConfig(),
		Logger: n.logger, Now: n.getWallTime,
	}
	testing := n.config.Testing
	if testing != nil {
		options.Testing = replica.TestingOptions{LoseUnsyncedWrites: testing.LoseUnsyncedWrites, HistoryFile: testing.HistoryFile}
	}
	server, err := replica.NewServer(options)
	if err != nil {
		listener.Close()
		return service{}, err
	}
	if testing != nil {
		server.SetFsyncDelay(testing.FsyncDelayMin, testing.FsyncDelayMax)
		n.getAdminRouter().RegisterFsyncDelay(server.SetFsyncDelay)
	}
	n.startTask("store", server.Run)
	n.startTask("revocations", n.revocations.WaitForDiskError)
	n.registerStoreMetrics(server.GetStatus)
	if err := n.startRegistryService(n.revocations.RegionTime); err != nil {
		return service{}, err
	}
	return service{drain: n.drainVoter, checkReadiness: func() error {
		if !server.GetStatus().Voting {
			return errors.New("not voting until the records of both other replicas are merged")
		}
		if !n.revocations.IsSynchronized() {
			return errors.New("fetching revocations: needs all replicas in store.rpc_addresses")
		}
		if n.isImportingShows.Load() {
			return errors.New("importing the show log: needs a majority of shows.voters")
		}
		return n.checkVoterReadiness()
	}}, nil
}

func (n *node) registerStoreMetrics(getStatus func() replica.ServerStatus) {
	n.addGauge("liverelay_store_voting", "1 if this replica votes.", func() float64 { return countTrue(getStatus().Voting) })
	n.addGauge("liverelay_store_sessions", "Session records in this replica.", func() float64 { return float64(getStatus().SessionCount) })
	n.addResultCounters("liverelay_store_calls_total", "Calls that this replica answered.", map[string]func() uint64{
		"issued":      func() uint64 { return getStatus().IssueCount },
		"redeemed":    func() uint64 { return getStatus().RedemptionCount },
		"spent":       func() uint64 { return getStatus().SpentCount },
		"unavailable": func() uint64 { return getStatus().UnavailableCount },
	})
	n.addCounter("liverelay_store_dropped_messages_total", "Requests ignored because too many were waiting for the disk.",
		func() uint64 { return getStatus().DroppedMessageCount })
	n.addCounter("liverelay_store_commits_total", "Group commits.", func() uint64 { return getStatus().CommitCount })
	n.metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "liverelay_store_commit_seconds_total", Help: "Write and fsync time of all group commits."},
		func() float64 { return getStatus().CommitDuration.Seconds() }))
}
