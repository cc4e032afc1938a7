package node

import (
	"context"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/version"
	"github.com/liverelay/liverelay/internal/shows/audience"
	"github.com/liverelay/liverelay/web"
)

func (n *node) getAdminRouter() admin.Router {
	return admin.Router{Mux: n.adminMux, Token: n.AdminToken, BackendToken: n.backendToken, ReadToken: n.readToken, Logger: n.logger}
}

func (n *node) registerAdminHandlers() {
	admin.RegisterMonitoring(n.adminMux, n.metrics, n.checkReadiness)
	n.registerIndirectProbe()
	admin.RegisterKeyFingerprints(n.rpcMux, n.Keyring)
	if n.config.Admin.Pprof {
		admin.RegisterProfiles(n.adminMux)
	}
	if n.config.Testing != nil {
		n.logger.Warn("fault injection is enabled by the testing section")
		n.getAdminRouter().RegisterClockStep(func(step time.Duration) { n.clockOffset.Add(int64(step)) })
	}
	if n.members != nil {
		admin.RegisterGossipIdentity(n.rpcMux, n.members, n.isDraining.Load)
		region := &admin.Region{
			Name: n.config.Node.Region, PeerRegions: n.config.GetPeerRegions(), StoreAddresses: n.config.Store.RPCAddresses,
			RPCClient: n.rpcClient, Registry: n.registry, Routes: n.routes, ListGuests: n.listGuests, Egress: n.newEgressClient(),
			Revoke: n.revocations.Revoke, FindShowEnd: n.revocations.FindShowEnd,
			GetTime: n.revocations.RegionTime, WaitForStoreClocks: n.revocations.WaitForStoreClocks,
		}
		region.Audience = audience.NewCollector(n.taskContext, audience.Options{
			Name: n.config.Node.Name, Region: region.Name, PeerRegions: region.PeerRegions,
			StoreAddresses: region.StoreAddresses, RPCClient: n.rpcClient,
			GetMembers: n.members.GetMembers, ListDepartures: n.members.ListDepartures, ListNodes: n.registry.ListNodes,
		})
		region.Audience.ServeRegion(n.taskContext, n.rpcMux)
		for _, address := range region.StoreAddresses {
			n.startLoop(func(ctx context.Context) { region.LearnStoreName(ctx, address) })
		}
		region.RegisterHandlers(n.rpcMux)
		n.getAdminRouter().RegisterRegion(region)
		web.RegisterStatusPage(n.adminMux, "")
	}
	audience.ServeNode(n.taskContext, n.rpcMux, n.config.Node.Name, n.service.listViewerCounts)
	admin.LocalNode{
		GetStatus: n.getStatus, ListShows: n.service.listShows, VisitSessions: n.service.visitSessions,
		StartDrain: func() {
			n.isDraining.Store(true)
			go n.drain()
		},
	}.RegisterHandlers(n.rpcMux)
}

func (n *node) getStatus() admin.NodeStatus {
	status := admin.NodeStatus{
		Name: n.config.Node.Name, Role: string(n.role), Region: n.config.Node.Region, Version: version.Get(),
		Zone: n.config.Node.Zone,
		Time: n.getWallTime(), Ready: true, KeyRevision: n.Keyring.GetRevision(),
		Voters: n.config.ListVoterNames(), HasRegistry: n.registry != nil && n.registry.IsConnected(),
	}
	if err := n.checkReadiness(); err != nil {
		status.Ready, status.NotReadyReason = false, err.Error()
	}
	if n.voter != nil {
		status.Voter = new(n.voter.GetStatus())
	}
	if n.members != nil {
		self := n.members.GetSelf()
		status.ViewerCount, status.Capacity = self.ViewerCount, self.Capacity
		status.OriginOnly = self.OriginOnly
	}
	if n.service.getAdmissionCounts != nil {
		status.JoinCount, status.ResumeCount = n.service.getAdmissionCounts()
		value, spareCapacity := n.service.getAvailability()
		status.Availability = &admin.Availability{
			State: value.State.String(), Reason: value.Reason.String(), SpareCapacity: spareCapacity,
		}
		status.Playback = admin.ReadPlayback(n.metrics)
	}
	return status
}

func (n *node) startAdminServer() error {
	server := &http.Server{Handler: n.adminMux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	return n.startHTTPServer("admin.listen", n.config.Admin.Listen, server)
}
