package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/probe"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
)

// addAdvertiseChecks checks that each advertised address leads back to this node.
func (l *checklist) addAdvertiseChecks() {
	rpcListen := l.config.RPC.Listen
	err := checkNodeIsRunning(rpcListen.AddrPort)
	l.addResult("rpc.listen "+rpcListen.String(), err)
	addCheck := func(key string, address config.Address, run func(context.Context, string) error) {
		l.addCheck(key+" "+address.String(), func(ctx context.Context) error {
			if err == nil {
				if err := run(ctx, address.String()); err != nil {
					return err
				}
			}
			if scopeErr := l.checkScope(key, address.Addr()); scopeErr != nil || err == nil {
				return scopeErr
			}
			return newWarning("not probed, because the node is not running")
		})
	}
	addCheck("rpc.advertise", l.config.RPC.Advertise, l.checkOwnRPCAddress)
	if l.role != config.RoleStore {
		addCheck("gossip.advertise", l.config.Gossip.Advertise, l.checkOwnGossipAddress)
	}
	if l.role == config.RoleRelay {
		for _, address := range l.config.Relay.Advertise {
			addCheck("relay.advertise", address, l.checkOwnMediaAddress)
		}
		addCheck("relay.internal_advertise", l.config.Relay.InternalAdvertise, l.checkOwnUDPAddress)
		addCheck("relay.backbone_advertise", l.config.Relay.BackboneAdvertise, l.checkOwnUDPAddress)
	}
}

func checkNodeIsRunning(listen netip.AddrPort) error {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(listen.Addr(), 0).String())
	if err != nil {
		return fmt.Errorf("%s is not an address of this host; check node.ip: %w", listen.Addr(), err)
	}
	listener.Close()
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	if err := probeTCP(ctx, listen.String()); err != nil {
		return newWarning("the node is not running: %w", err)
	}
	return nil
}

// checkScope finds addresses that answer on this host and that their users cannot reach.
func (l *checklist) checkScope(key string, ip netip.Addr) error {
	hasRemotePeer := slices.ContainsFunc(slices.Concat(l.config.Store.Addresses, l.config.Gossip.Seeds), func(address string) bool {
		host, _, _ := net.SplitHostPort(address)
		return !auth.IsLoopbackHost(host)
	})
	switch {
	case ip.IsLoopback() && hasRemotePeer:
		return errors.New("a loopback address, which the nodes on other hosts cannot reach")
	case ip.IsPrivate() && key == "relay.advertise":
		return newWarning("a private address, which viewers on the internet cannot reach")
	default:
		return nil
	}
}

func (l *checklist) checkOwnRPCAddress(ctx context.Context, address string) error {
	status, err := admin.FetchNodeStatus(ctx, l.rpcClient, address)
	if err != nil {
		return err
	}
	if status.Name != l.config.Node.Name {
		return fmt.Errorf("answered by node %s, expected %s", status.Name, l.config.Node.Name)
	}
	return l.checkKeys(ctx, address)
}

// checkOwnGossipAddress reports a conflict only if the other process confirms that it runs, because gossip also
// describes processes that have exited.
func (l *checklist) checkOwnGossipAddress(ctx context.Context, address string) error {
	probeErr := cmp.Or(probeTCP(ctx, address), l.checkIsolation(ctx))
	if probeErr == nil && address == l.config.RPC.Advertise.String() {
		probeErr = fmt.Errorf("this is rpc.advertise, but it must lead to gossip.listen %s", l.config.Gossip.Listen)
	}
	own, err := admin.FetchGossipIdentity(ctx, l.rpcClient, l.config.RPC.Advertise.String())
	if err != nil || own.ConflictAddress == "" || own.IsDraining {
		return probeErr
	}
	other, err := admin.FetchGossipIdentity(ctx, l.rpcClient, own.ConflictAddress)
	if err != nil || other.Instance != own.ConflictInstance || other.IsDraining {
		return probeErr
	}
	key := "gossip.advertise"
	if other.Name == own.Name {
		key = "node.name"
	}
	return fmt.Errorf("node %s at %s has the same %s", other.Name, own.ConflictAddress, key)
}

func (l *checklist) checkIsolation(ctx context.Context) error {
	status, err := admin.FetchNodeStatus(ctx, l.rpcClient, l.config.RPC.Advertise.String())
	if err == nil && status.Availability != nil && status.Availability.Reason == availability.ReasonIsolated.String() {
		return fmt.Errorf("the relay is isolated; check that this address leads to gossip.listen %s, and the firewall", l.config.Gossip.Listen)
	}
	return nil
}

func (l *checklist) checkOwnUDPAddress(ctx context.Context, address string) error {
	answer, err := probe.IdentifyRelay(ctx, address)
	if err == nil && answer.Relay != ids.DeriveRelayID(l.config.Node.Name) {
		return fmt.Errorf("answered by a relay other than %s", l.config.Node.Name)
	}
	return err
}

func (l *checklist) checkOwnMediaAddress(ctx context.Context, address string) error {
	if err := l.checkOwnUDPAddress(ctx, address); err != nil {
		return err
	}
	if err := probeTCP(ctx, address); err != nil {
		return newWarning("UDP works, but viewers without UDP need this TCP port: %w", err)
	}
	return nil
}
