package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// This file finds the nodes that memberlist does not know, or knows only from before their restart. memberlist
// itself would need its periodic state exchange for that, which takes 10 s and more, and never includes the dead.

const (
	// The time between two rounds for one seed grows with the region, so that the nodes behind a seed get about
	// 4 contacts a second at any size.
	seedIntervalPerMember = 250 * time.Millisecond
	// maxExchangesPerRound lets a node join in its first round even if most addresses of a name are dead.
	maxExchangesPerRound = 3
	// restartGossipTime is how long a restarted node's description may take to arrive by gossip: 5 rounds.
	restartGossipTime = 5 * gossipInterval
)

// Resolver is the part of *net.Resolver that finds the addresses of a seed.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

func (l *List) contactSeed(ctx context.Context, resolver Resolver, seed string) {
	for {
		addresses, err := resolveSeed(ctx, resolver, seed)
		if err != nil {
			l.logger.Debug("gossip seed has no address", "seed", seed, "error", err)
		}
		l.contactAddresses(l.selectOwnFamily(addresses))
		select {
		case <-ctx.Done():
			return
		case <-periodic.After((time.Duration(len(l.GetMembers())) * seedIntervalPerMember).Truncate(gossipInterval)):
		}
	}
}

func resolveSeed(ctx context.Context, resolver Resolver, seed string) ([]netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(seed)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("port: %w", err)
	}
	ips, err := resolver.LookupNetIP(ctx, "ip", host)
	addresses := make([]netip.AddrPort, len(ips))
	for index, ip := range ips {
		addresses[index] = netip.AddrPortFrom(ip.Unmap(), uint16(port))
	}
	return addresses, err
}

// selectOwnFamily omits the second address that a dual-stack name has for each node, at which no member is ever known.
func (l *List) selectOwnFamily(addresses []netip.AddrPort) []netip.AddrPort {
	isOtherFamily := func(address netip.AddrPort) bool { return address.Addr().Is4() != l.address.Addr().Is4() }
	if sameFamily := slices.DeleteFunc(slices.Clone(addresses), isOtherFamily); len(sameFamily) > 0 {
		return sameFamily
	}
	return addresses
}

// contactAddresses exchanges state with a few non-members among one seed's addresses, and greets one member.
func (l *List) contactAddresses(addresses []netip.AddrPort) {
	memberIDs := map[netip.AddrPort]ids.RelayID{}
	for _, member := range l.GetMembers() {
		memberIDs[member.GossipAddress] = member.ID
	}
	exchangeCount := 0
	hasGreeted := false
	for _, index := range rand.Perm(len(addresses)) {
		id, isMember := memberIDs[addresses[index]]
		if !isMember && exchangeCount < maxExchangesPerRound {
			exchangeCount++
			l.startExchange(addresses[index])
		} else if isMember && id != l.selfID && !hasGreeted {
			hasGreeted = true
			l.SendMessage(id, kindGreeting, []byte(l.address.String()))
		}
	}
}

// handleGreeting makes a restarted seed find the nodes that still count it as a member.
func (l *List) handleGreeting(payload []byte) {
	if address, err := netip.ParseAddrPort(string(payload)); err == nil && !l.hasMemberAt(address) {
		l.startExchange(address)
	}
}

func (l *List) hasMemberAt(address netip.AddrPort) bool {
	return slices.ContainsFunc(l.GetMembers(), func(member Member) bool { return member.GossipAddress == address })
}

// NotifyAlive sees every description, also one that memberlist then ignores because its incarnation number is
// not higher. A restarted node counts from 1 again, and raises its number only when it sees its old description.
func (d delegate) NotifyAlive(node *memberlist.Node) error {
	if described, err := d.decodeMember(node); err == nil {
		// memberlist.Create receives gossip before it stores this node's description, and could keep an earlier run's.
		if described.ID == d.selfID && described.Instance == d.GetSelf().Instance {
			d.isDescribed.Store(true)
		} else if described.ID == d.selfID && !d.isDescribed.Load() {
			return errors.New("it precedes this node's own description")
		}
		d.recordConflict(&described)
		d.checkInstance(&described)
		d.checkAddress(makePeer(described, node))
	}
	return nil
}

func (l *List) checkInstance(described *Member) {
	isOtherInstance := func() bool {
		known := l.GetSnapshot().FindMember(described.ID)
		return known != nil && known.ID != l.selfID && known.Instance != described.Instance
	}
	if isOtherInstance() {
		time.AfterFunc(restartGossipTime, func() {
			if isOtherInstance() {
				l.startExchange(described.GossipAddress)
			}
		})
	}
}

// Ping reports whether peer answers a datagram within 500 ms, and is a member. A former member that answers
// is joined again.
func (l *List) Ping(peer *Member) bool {
	if !l.pingAddress(peer) {
		return false
	}
	isMember := l.GetSnapshot().FindMember(peer.ID) != nil
	if !isMember && l.countAnsweredExchanges() < maxExchangesPerRound { // After a partition, the whole region may answer.
		l.startMarkedExchange(peer.GossipAddress, true)
	}
	return isMember
}

// countAnsweredExchanges counts the exchanges that an answer to Ping has started. Those with unreachable seeds last until
// their timeout and are then repeated, so they would keep an isolated relay from returning.
func (l *List) countAnsweredExchanges() (count int) {
	for _, hasAnswered := range l.exchanges.Range {
		if hasAnswered.(bool) {
			count++
		}
	}
	return count
}

func (l *List) pingAddress(peer *Member) bool {
	if l.echoes.meter.GetDelay(time.Now()) > 0 {
		return l.awaitEcho(peer, pingTimeout)
	}
	_, err := l.gossip.Ping(peer.Name, net.UDPAddrFromAddrPort(peer.GossipAddress))
	return err == nil
}

// HasInputBacklog reports whether received datagrams, which may answer a Ping, are waiting to be handled.
func (l *List) HasInputBacklog() bool { return l.transport != nil && l.transport.isDelivering.Load() }

// startExchange exchanges the whole state with the node at address, unless such an exchange is in progress.
func (l *List) startExchange(address netip.AddrPort) { l.startMarkedExchange(address, false) }

// startMarkedExchange is startExchange, and records whether the node has just answered a ping.
func (l *List) startMarkedExchange(address netip.AddrPort, hasAnswered bool) {
	if l.isStopped.Load() {
		return
	}
	if _, isInProgress := l.exchanges.LoadOrStore(address, hasAnswered); isInProgress {
		return
	}
	l.counters.exchanges.Add(1)
	// memberlist takes no context, so Leave does not wait for this goroutine.
	go func() {
		defer l.exchanges.Delete(address)
		if _, err := l.gossip.Join([]string{address.String()}); err != nil {
			l.logger.Debug("gossip state exchange failed", "address", address, "error", err)
		}
	}()
}

func getGossipAddress(node *memberlist.Node) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(node.Addr)
	return netip.AddrPortFrom(ip.Unmap(), node.Port)
}
