package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/webhook"
)

const (
	endReplayInterval = 250 * time.Millisecond
	// maxReplayedEndAge is the time for which the registry keeps an event.
	maxReplayedEndAge = 24 * time.Hour
	// registryCallTimeout applies to the calls that are repeated until they succeed.
	registryCallTimeout = 5 * time.Second
)

// startBackendTasks starts what the node does for the backend besides the admin API. It requires n.registry.
func (n *node) startBackendTasks() error {
	if n.role == config.RoleGateway {
		n.startWebhooks()
	}
	if n.voter != nil {
		n.startLoop(n.replayEnds)
	}
	if n.role == config.RoleRelay {
		return nil
	}
	log, err := showlog.FindLog(n.makeLogOptions("shows").Directory)
	if log != nil {
		n.isImportingShows.Store(true)
		n.startTask("import of the show log", func(ctx context.Context) error {
			defer n.isImportingShows.Store(false)
			return log.Import(ctx, n.getWallTime(), n.logger, n.importShows)
		})
	}
	return err
}

func (n *node) startWebhooks() {
	settings := n.config.Gateway
	n.addGauge("liverelay_gateway_pending_webhooks", "Events that the backend has not confirmed.", func() float64 {
		return countTrue(settings.WebhookURL != "") * float64(n.registry.GetPendingEventCount())
	})
	if settings.WebhookURL != "" {
		endpoint := webhook.Endpoint{URL: settings.WebhookURL, Secrets: n.webhookSecrets, Concurrency: settings.WebhookConcurrency}
		sender := webhook.NewSender(endpoint, n.logger)
		n.startLoop(func(ctx context.Context) { n.registry.DeliverEvents(ctx, endpoint.Concurrency, sender.DeliverEvent) })
	}
}

// callUntilAnswered repeats an idempotent call to the registry. It fails only when ctx ends.
func callUntilAnswered(ctx context.Context, call func(context.Context) error) error {
	for ctx.Err() == nil {
		callContext, cancel := context.WithTimeout(ctx, registryCallTimeout)
		err := call(callContext)
		cancel()
		if err == nil {
			return nil
		}
		time.Sleep(endReplayInterval)
	}
	return ctx.Err()
}

func (n *node) importShows(ctx context.Context, shows []state.ImportedShow) error {
	return callUntilAnswered(ctx, func(ctx context.Context) error { return n.registry.ImportShows(ctx, shows) })
}

// replayEnds passes each end in the revocations to the registry, because the node that stored it may have found no
// majority of the voters, or may have died.
func (n *node) replayEnds(ctx context.Context) {
	var sequence uint64
	periodic.Run(ctx, endReplayInterval, func() {
		var entries []revocation.Entry
		entries, sequence = n.revocations.ListEntriesAfter(sequence)
		var calls errgroup.Group
		calls.SetLimit(256)
		for _, entry := range slices.Backward(entries) { // After a restart, the newest are the ones that may be missing.
			if end := entry.GetEnd(); entry.Show != "" && n.getWallTime().Sub(time.UnixMicro(end.Time)) < maxReplayedEndAge {
				calls.Go(func() error {
					return callUntilAnswered(ctx, func(ctx context.Context) error { return n.registry.EndShow(ctx, entry.Show, end) })
				})
			}
		}
		_ = calls.Wait() // A call fails only when the node stops.
	})
}
