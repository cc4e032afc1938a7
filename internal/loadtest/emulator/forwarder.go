package emulator

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// FlowShaper returns when a datagram of one forwarded flow leaves, or the zero time to drop it. The uplink
// leads from the client to the target. It runs on the worker's goroutine.
type FlowShaper func(now time.Time, direction link.Direction, size int) (departureTime time.Time)

// forwarder is a UDP proxy. It translates each client to an address of its own toward the target, so a flow
// needs no socket, goroutine or copy.
type forwarder struct {
	target    netip.AddrPort
	startFlow func(client netip.AddrPort) FlowShaper
}

// forwarderKey is the local end of a forwarder.
type forwarderKey struct {
	address     [4]byte
	socketIndex uint32
}

// forwarding says where the datagrams that arrive at a mapping go.
type forwarding struct {
	output    *mapping
	direction link.Direction
	shape     FlowShaper
}

// Forward returns an address whose datagrams the worker passes to target, and back. startFlow is called on the
// worker's goroutine for each new client. Forward is safe on any goroutine.
func (w *Worker) Forward(target netip.AddrPort, startFlow func(netip.AddrPort) FlowShaper) (netip.AddrPort, error) {
	if !w.hosts.canReach(target) {
		return netip.AddrPort{}, fmt.Errorf("target = %v, expected an IPv4 loopback address", target)
	}
	address := AllocateAddress()
	w.forwarders.Store(forwarderKey{address.As4(), 0}, &forwarder{target, startFlow})
	return netip.AddrPortFrom(address, w.poller.firstPort), nil
}

// ForwardAt is Forward at a given address, which other hosts can know beforehand. The worker must have no devices,
// because their NATs would use its socket.
func (w *Worker) ForwardAt(address, target netip.AddrPort, startFlow func(netip.AddrPort) FlowShaper) error {
	descriptor, err := openBoundSocket(address, "")
	if err != nil {
		return fmt.Errorf("listen on UDP address %v: %w", address, err)
	}
	w.Post(func(time.Time) {
		// The shared sockets have the lowest indexes.
		w.fail(w.poller.openSockets(w.sharedSocketCount))
		key := forwarderKey{address.Addr().As4(), w.poller.addSocket(descriptor)}
		w.forwarders.Store(key, &forwarder{target, startFlow})
	})
	return nil
}

// acceptFlow returns the mapping for a new client of a forwarder, or nil if key addresses none.
func (w *Worker) acceptFlow(key mappingKey) *mapping {
	value, exists := w.forwarders.Load(forwarderKey{key.localAddress, key.socketIndex})
	if !exists {
		return nil
	}
	listener, socketIndex := value.(*forwarder), w.pickSharedSocket()
	if err := w.poller.openSockets(socketIndex + 1); err != nil {
		w.fail(err)
		return nil
	}
	clientSide := &mapping{key: key}
	targetSide := &mapping{key: mappingKey{
		localAddress:  AllocateAddress().As4(),
		socketIndex:   uint32(socketIndex),
		remoteAddress: listener.target.Addr().As4(),
		remotePort:    uint32(listener.target.Port()),
	}}
	shape := listener.startFlow(netip.AddrPortFrom(netip.AddrFrom4(key.remoteAddress), uint16(key.remotePort)))
	clientSide.forwarding = &forwarding{targetSide, link.Uplink, shape}
	targetSide.forwarding = &forwarding{clientSide, link.Downlink, shape}
	w.mappings[clientSide.key] = clientSide
	w.mappings[targetSide.key] = targetSide
	return clientSide
}

func (w *Worker) forwardPacket(now time.Time, p *packet) {
	rule := p.mapping.forwarding
	p.mapping = rule.output
	p.deliveryTime = rule.shape(now, rule.direction, p.size)
	switch {
	case p.deliveryTime.IsZero():
		w.releasePacket(p)
	case p.deliveryTime.After(now):
		w.deliveries.pushPacket(p, w.deliveries.getTick(p.deliveryTime))
	default:
		w.deliverPacket(time.Now(), p)
	}
}
