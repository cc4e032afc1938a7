package node

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/webhook"
)

// showLogTimeout is how long a gateway waits for a current show log before it relies on its own copy.
const showLogTimeout = 3 * time.Second

// openShowLog sets n.showLog. Its Run must start after the role has set n.members.
func (n *node) openShowLog() (err error) {
	options := n.makeLogOptions("shows", func(m *membership.Member) bool { return m.Role == membership.RoleGateway })
	options.FollowsOnDemand = !options.IsStore && !n.tracksShows()
	if n.showLog, err = showlog.Open(options); err != nil {
		return err
	}
	n.showLog.RegisterHandlers(n.rpcMux)
	rpc.Handle(n.rpcMux, origin.LoggedRecordsPath, n.showLog.HandleRecordLookup)
	return nil
}

// tracksShows is true also without webhooks, because restarted relays take a show's state from its events.
func (n *node) tracksShows() bool { return n.role == config.RoleGateway }

func (n *node) sendsWebhooks() bool { return n.config.Gateway.WebhookURL != "" }

func (n *node) directoryClient() origin.DirectoryClient {
	return origin.DirectoryClient{
		Members: n.members, RPCClient: n.rpcClient, PeerRegions: n.config.GetPeerRegions(), IsCutOff: n.contact.IsCutOff,
		StoreAddresses: n.config.Store.RPCAddresses, RecordLookup: n.cueTransfer.RecordLookup,
	}
}

// startCueTransfer sets n.cueTransfer.
func (n *node) startCueTransfer() {
	n.cueTransfer = origin.NewCueTransfer(origin.DirectoryClient{Members: n.members, RPCClient: n.rpcClient}, n.showLog.FetchAllCues)
	n.startLoop(n.cueTransfer.Run)
}

// fetchShowState is for players. They get no media from a silent region, and so take it for dead.
func (n *node) fetchShowState(ctx context.Context, show string) (control.ShowState, error) {
	state, _, err := n.directoryClient().FetchShowState(ctx, show, n.revocations.IsShowEnded)
	return state, err
}

// fetchConfirmedShowState is for the backend, which must not end a sale because a region is silent.
func (n *node) fetchConfirmedShowState(ctx context.Context, show string) (control.ShowState, error) {
	isJoining := n.contact.IsJoining()
	state, isPresumed, err := n.directoryClient().FetchShowState(ctx, show, n.revocations.IsShowEnded)
	if isPresumed || isJoining && state != control.ShowStateLive {
		return control.ShowStateUnknown, nil
	}
	return state, err
}

func (n *node) startWebhooks() {
	n.addGauge("liverelay_gateway_pending_webhooks", "Events that the backend has not confirmed.", func() float64 {
		if !n.sendsWebhooks() {
			return 0
		}
		return float64(len(n.showLog.ListUndeliveredEvents(time.Now())))
	})
	n.startLoop(n.runWebhooks)
}

func (n *node) runWebhooks(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-n.showLog.Synchronized():
	case <-time.After(showLogTimeout):
	}
	probe := &webhook.RegionProbe{
		PeerRegions: n.config.GetPeerRegions(),
		ProbePeer: func(ctx context.Context, address string) error {
			_, err := admin.FetchNodeStatus(ctx, n.rpcClient, address)
			return err
		},
	}
	n.startLoop(probe.Run)
	n.startLoop(webhook.NewTracker(webhook.TrackerOptions{
		Members: n.members, Log: n.showLog, IsShowEnded: n.revocations.IsShowEnded, FindEndTime: n.revocations.FindShowEndTime,
		Contact: n.contact, Regions: probe, HasRestoredGatewayDeparture: n.departures.HasRestoredGatewayDeparture,
	}).Run)
	if !n.sendsWebhooks() {
		return
	}
	endpoint := webhook.Endpoint{URL: n.config.Gateway.WebhookURL, Secrets: n.webhookSecrets}
	webhook.NewSender(endpoint, n.members, n.showLog, n.logger).Run(ctx)
}
