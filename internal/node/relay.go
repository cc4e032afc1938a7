package node

import (
	"errors"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay"
)

func startRelay(n *node) (service, error) {
	settings := &n.config.Relay
	self := membership.Member{
		Capacity: settings.Capacity, OriginOnly: settings.OriginOnly,
		InternalAddress: settings.InternalAdvertise.AddrPort, BackboneAddress: settings.BackboneAdvertise.AddrPort,
	}
	for _, address := range settings.Advertise {
		self.MediaAddresses = append(self.MediaAddresses, address.AddrPort)
	}
	if err := n.joinGossip(self); err != nil {
		return service{}, err
	}
	manager, err := n.startCascade()
	if err != nil {
		return service{}, err
	}
	server, err := relay.New(relay.Options{
		ListenAddress: settings.Listen.AddrPort, ShardCount: settings.ShardCount, DisableGSO: !settings.GSO, MaxHostCount: settings.MaxHosts,
		SessionLifetime: settings.SessionLifetime, TicketLifetime: settings.TicketLifetime,
		MaxSessionsPerSubject: settings.MaxSessionsPerSubject, Keyring: n.Keyring, Tokens: n.Verifier,
		Store: n.startStoreClient(), Members: n.members, Cascade: manager,
		GetAccessStatus: n.getAccessStatus, CanCheckAccess: n.revocations.IsCurrent,
		GetWallTime: n.getWallTime, Registerer: n.metrics, Logger: n.logger,
	})
	if err != nil {
		return service{}, err
	}
	manager.RegisterHandlers(n.rpcMux)
	server.RegisterHandlers(n.rpcMux)
	n.startIsolationDetector()
	n.watchTokenKeys()
	n.startTask("relay", server.Run)
	return service{
		checkReadiness: func() error { return checkAvailability(server) },
		drain:          server.Drain, getAvailability: server.Availability,
		listShows: manager.ListShows, listViewerCounts: manager.ListViewerCounts, visitSessions: server.VisitSessionRecords,
		getAdmissionCounts: server.GetAdmissionCounts,
	}, nil
}

// checkAvailability leaves a full or overloaded relay ready, because the other relays cannot spare it.
func checkAvailability(server *relay.Relay) error {
	switch value, _ := server.Availability(); {
	case value.Reason == availability.ReasonIsolated:
		return errIsolated
	case value.State == availability.Evacuating:
		return errors.New(value.Reason.String())
	default:
		return nil
	}
}

func (n *node) getAccessStatus(identity auth.Identity, show string) control.Status {
	switch {
	case n.revocations.IsRevoked(identity):
		return control.StatusRevoked
	case n.revocations.IsShowEnded(show, identity):
		return control.StatusShowEnded
	case n.Verifier.HasRemovedKey(identity):
		return control.StatusSessionExpired // Its client may join again with the token of another key.
	default:
		return control.StatusOK
	}
}
