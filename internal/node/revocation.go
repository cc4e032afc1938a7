package node

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/liverelay/liverelay/internal/config"
	"github.com/liverelay/liverelay/internal/revocation"
)

// revocationSyncTimeout bounds the wait for readiness, so that a region without a store quorum still plays.
const revocationSyncTimeout = 10 * time.Second

func (n *node) startRevocations() (err error) {
	options := revocation.Options{
		StoreAddresses: n.config.Store.RPCAddresses, PeerRegions: n.config.GetPeerRegions(),
		RPCClient: n.rpcClient, Logger: n.logger,
	}
	if n.role == config.RoleStore {
		options.Directory = filepath.Join(n.config.Store.Directory, "revocations")
	}
	if n.revocations, err = revocation.Open(options); err != nil {
		return err
	}
	n.revocations.RegisterHandlers(n.rpcMux)
	n.startLoop(n.revocations.Run)
	n.startLoop(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, revocationSyncTimeout)
		defer cancel()
		if errors.Is(n.revocations.WaitUntilSynchronized(ctx), context.DeadlineExceeded) {
			n.logger.Warn("no store quorum: earlier revocations are not enforced until two replicas answer", "timeout", revocationSyncTimeout)
		}
		n.hasAwaitedRevocations.Store(true)
	})
	n.addGauge("liverelay_revocations", "Revocations that this node holds.", func() float64 { return float64(n.revocations.GetEntryCount()) })
	return nil
}
