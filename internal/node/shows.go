package node

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webhook"
)

func (n *node) directoryClient() origin.DirectoryClient {
	return origin.DirectoryClient{Members: n.members, RPCClient: n.rpcClient}
}

func (n *node) fetchShowState(ctx context.Context, show string) (control.ShowState, error) {
	entry, err := n.directoryClient().FetchEntry(ctx, show)
	if err != nil {
		return control.ShowStateUnknown, err
	}
	return entry.Record.ShowState(time.Now(), n.revocations.IsShowEnded), nil
}

func (n *node) startWebhooks() {
	endpoint := webhook.Endpoint{URL: n.config.Gateway.WebhookURL, Secrets: n.webhookSecrets}
	sender := webhook.NewSender(endpoint, n.members, n.logger)
	n.addGauge("liverelay_gateway_pending_webhooks", "Events that the backend has not confirmed.",
		func() float64 { return float64(sender.PendingCount()) })
	if endpoint.URL != "" {
		startDelivery := func(event webhook.Event) { sender.StartDelivery(n.taskContext, event) }
		n.startLoop(webhook.NewTracker(n.members, n.revocations.IsShowEnded, startDelivery).Run)
	}
}
