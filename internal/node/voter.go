package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/store/replica"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// leadershipTransferTimeout covers the pending commits and an election, each a few round trips.
	leadershipTransferTimeout = 2 * time.Second
	voterStatusTimeout        = 2 * time.Second
)

// OpenVoterDisk returns a store's part of the registry. The caller holds the lock of store.directory.
func OpenVoterDisk(configuration *config.Config) (consensus.Disk, error) {
	return consensus.OpenDirectory(filepath.Join(configuration.Store.Directory, "registry"))
}

// startVoter sets n.voter, unless this store is no voter. version is the highest that machine applies.
func (n *node) startVoter(machine consensus.StateMachine, version int, getTime func() time.Time) error {
	index := n.config.FindVoterIndex()
	if index < 0 {
		return nil
	}
	disk, err := OpenVoterDisk(n.config)
	if err != nil {
		return err
	}
	addresses := n.config.ListVoterAddresses()
	options := consensus.Options{
		Voters: addresses, Names: n.config.ListVoterNames(), Address: addresses[index], Disk: disk, Client: n.rpcClient,
		StateMachine: machine, Version: version, Now: getTime, Logger: n.logger.With("component", "registry"),
	}
	if err := consensus.CheckDisk(disk, options.Names); err != nil {
		return fmt.Errorf("shows.voters: %w", err)
	}
	n.voter = consensus.New(options)
	n.voter.RegisterHandlers(n.rpcMux)
	n.registerVoterMetrics()
	n.startLoop(func(ctx context.Context) {
		n.waitForSingleGroup(ctx)
		if err := n.voter.Run(ctx); err != nil {
			n.logger.Error("the registry's voter has stopped, and the ticket store goes on", "error", err)
		}
	})
	return nil
}

// startWitness runs only the voter.
func (n *node) startWitness() error {
	lock, err := replica.LockDirectory(n.config.Store.Directory)
	if err != nil {
		return err
	}
	n.startLoop(func(ctx context.Context) {
		<-ctx.Done()
		_ = lock.Close()
	})
	n.service = service{checkReadiness: n.checkVoterReadiness, drain: n.drainVoter}
	return n.startRegistryService(n.getWallTime)
}

// waitForSingleGroup returns once no relay of another region names voters that could form a group without this node's.
func (n *node) waitForSingleGroup(ctx context.Context) {
	for ctx.Err() == nil {
		var calls errgroup.Group
		callContext, cancel := context.WithTimeout(ctx, voterStatusTimeout/2)
		for _, address := range slices.Concat(slices.Collect(maps.Values(n.config.GetPeerRegions()))...) {
			calls.Go(func() error {
				status, err := admin.FetchNodeStatus(callContext, n.rpcClient, address)
				if own := n.config.ListVoterNames(); err == nil && !consensus.KeepsMajority(own, status.Voters) {
					return fmt.Errorf("%s has the shows.voters %v, and this node has %v", status.Name, status.Voters, own)
				}
				return nil
			})
		}
		err := calls.Wait()
		if cancel(); err == nil {
			return
		}
		n.logger.Error("not starting the voter, because the deployment could have two registries", "error", err)
		periodic.Sleep(ctx, voterStatusTimeout)
	}
}

// FetchVoterStatuses asks all voters. One that does not answer, or is not the expected one, gets the state "unreachable".
func FetchVoterStatuses(ctx context.Context, client *rpc.Client, voters []config.Voter) []consensus.Status {
	ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
	defer cancel()
	statuses := make([]consensus.Status, len(voters))
	var calls sync.WaitGroup
	for index, voter := range voters {
		calls.Go(func() {
			status, err := admin.FetchNodeStatus(ctx, client, voter.Address)
			if err == nil && (status.Voter == nil || status.Voter.Name != voter.GetName()) {
				err = fmt.Errorf("the node %s is not the voter %s", status.Name, voter.GetName())
			}
			if err != nil {
				status.Voter = &consensus.Status{Name: voter.GetName(), State: "unreachable", Problem: err.Error()}
			}
			statuses[index] = *status.Voter
		})
	}
	calls.Wait()
	return statuses
}

// checkVoterReadiness makes a rolling restart wait for the disk. It does not wait for other regions.
func (n *node) checkVoterReadiness() error {
	if n.voter != nil && n.voter.GetStatus().State == consensus.StateLoading {
		return errors.New("the voter is reading its disk, or another region has other shows.voters: see the log")
	}
	return nil
}

func (n *node) drainVoter(ctx context.Context) error {
	if n.voter != nil {
		ctx, cancel := context.WithTimeout(ctx, leadershipTransferTimeout)
		defer cancel()
		n.voter.TransferLeadership(ctx)
	}
	return nil
}

func (n *node) registerVoterMetrics() {
	const prefix = "liverelay_registry_"
	status := n.voter.GetStatus
	metric.NewFactory(n.metrics).AddStateFunc(prefix+"voter_state", "Always 1. The label is this voter's state.", []string{"state"},
		func() []string { return []string{string(status().State)} })
	n.addGauge(prefix+"has_leader", "1 if this voter knows a leader.", func() float64 { return countTrue(status().Leader != "") })
	n.addGauge(prefix+"unreachable_voters", "Other voters to which this one has no link.",
		func() float64 { return float64(len(status().UnreachableVoters)) })
	n.addGauge(prefix+"pending_bytes", "Commands that wait for a commit at the leader.", func() float64 { return float64(status().PendingSize) })
	n.addGauge(prefix+"snapshot_bytes", "Size of the snapshot on disk.", func() float64 { return float64(status().SnapshotSize) })
	n.addGauge(prefix+"applied_index", "The last log entry that this voter has applied.", func() float64 { return float64(status().AppliedIndex) })
	n.addCounter(prefix+"leader_changes_total", "Leaders that this voter has seen.", func() uint64 { return status().LeaderChangeCount })
	n.addCounter(prefix+"snapshots_total", "Snapshots that this voter has saved.", func() uint64 { return status().SnapshotCount })
}
