package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/placement"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

func startGateway(n *node) (service, error) {
	if err := n.joinGossip(membership.Member{}); err != nil {
		return service{}, err
	}
	reachability := gateway.NewReachabilityMonitor(n.members.GetMembers, n.metrics, n.logger)
	reachability.Delay = &n.delay
	reachability.ReportUnreachable = func(relays []ids.RelayID) { placement.ReportUnreachableRelays(n.members, relays) }
	n.startLoop(reachability.Run)
	n.serveTokenKeys()
	options := gateway.Options{
		Keyring: n.Keyring, Tokens: n.Verifier, GetMembers: n.members.GetMembers, Placer: placement.NewPlacer(n.members, n.routes),
		RPCClient: n.rpcClient, MaxConnectionCount: n.config.Gateway.MaxConnections, GetWallTime: n.getWallTime, Registerer: n.metrics, Logger: n.logger,
		Routes: n.routes, ListGuests: n.listGuests,
		FetchShowState: n.fetchShowState, FindShowEnd: n.revocations.FindShowEnd,
		IsUnreachable: reachability.IsUnreachable, GetAccessStatus: n.getAccessStatus,
		CreateCheckpoint: n.revocations.CreateCheckpoint, FindRevocationSince: n.revocations.FindRevocationSince,
		PassLifetime: n.config.Relay.TicketLifetime, HasRevocations: n.revocations.IsSynchronized,
		GetRegionTime: n.revocations.RegionTime, FallbackURLs: n.config.ListGatewayURLs(),
	}
	for _, region := range n.config.Regions {
		options.Regions = append(options.Regions, control.Region{Name: region.Name, Entries: region.Entries})
	}
	server := gateway.NewServer(options)
	drain := server.Shutdown
	if !n.config.Gateway.PlainHTTP {
		server.TLSConfig = &tls.Config{GetCertificate: n.getHTTPSCertificate}
		conn, err := net.ListenPacket("udp", n.config.Gateway.Listen.String())
		if err != nil {
			return service{}, fmt.Errorf("gateway.listen: %w", err)
		}
		http3Server := gateway.NewHTTP3Server(conn, server, options)
		n.startTask("gateway.listen", http3Server.Serve)
		drain = func(ctx context.Context) error {
			defer http3Server.Drain(ctx)
			return server.Shutdown(ctx)
		}
	}
	n.addGauge("liverelay_gateway_certificate_expiry_timestamp_seconds",
		"Expiry of the HTTPS certificate, in Unix time.", n.gatewayCertificateExpiry)
	err := n.startHTTPServer("gateway.listen", n.config.Gateway.Listen, server)
	return service{checkReadiness: n.checkGatewayReadiness, drain: drain}, err
}

func (n *node) checkGatewayReadiness() error {
	if _, err := n.CheckGatewayCertificate(n.getWallTime()); err != nil {
		return err
	}
	if !slices.ContainsFunc(n.members.GetMembers(), func(member membership.Member) bool { return member.Role == membership.RoleRelay }) {
		return errors.New("no relay is in the membership")
	}
	return nil
}
