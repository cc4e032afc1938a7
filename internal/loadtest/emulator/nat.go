package emulator

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const carrierIdleTimeout = 30 * time.Second

// mappingKey is a UDP 4-tuple. It has no padding, so a map hashes it in one step.
type mappingKey struct {
	localAddress, remoteAddress [4]byte
	socketIndex, remotePort     uint32
}

// mapping is an interface's public address and port toward one destination. An expired mapping stays
// until its device closes, so that packets to the old address are still captured.
type mapping struct {
	owner     *Interface
	capturer  Capturer
	path      udpio.Path
	key       mappingKey
	isExpired bool
	// hasSocket is set if one of the interface's sockets receives the datagrams.
	hasSocket bool
	// forwarding is set for a mapping of a forwarder, which has only a key besides.
	forwarding *forwarding
	// pool and idleDeadline are set behind a carrier NAT, and toward another host.
	pool         *portPool
	idleDeadline time.Time
	// formerOwners have used the port before. While it is free, its mapping has only this field.
	formerOwners *formerOwner
	captureState prefetch.WorkingSet
}

// portPool allocates the ports of one carrier NAT address toward one destination.
type portPool struct {
	// freeIndexes is a queue, so that a port stays unused for as long as possible.
	freeIndexes []uint32
	nextIndex   uint32
}

// allocatePort returns false if the port needs a new socket, and none is available.
func (w *Worker) allocatePort(pool *portPool) (index uint32, ok bool) {
	if len(pool.freeIndexes) > 0 {
		index, pool.freeIndexes = pool.freeIndexes[0], pool.freeIndexes[1:]
		return index, true
	}
	if int(pool.nextIndex) == w.sharedSocketCount+w.natSocketCount && !w.openNATSocket() {
		w.statistics.PortExhaustionCount++
		return 0, false
	}
	pool.nextIndex++
	return pool.nextIndex - 1, true
}

// openNATSocket returns false if the NATs have used their share of the descriptors, or the machine its ports.
func (w *Worker) openNATSocket() bool {
	select {
	case w.natSocketSlots <- struct{}{}:
	default:
		return false
	}
	err := w.poller.openSockets(w.sharedSocketCount + w.natSocketCount + 1)
	if isExhaustion(err) {
		<-w.natSocketSlots
		return false
	}
	w.fail(err)
	w.natSocketCount++
	return err == nil
}

func (m *mapping) isOpen(now time.Time) bool {
	return !m.isExpired && (m.pool == nil || now.Before(m.idleDeadline))
}

// getMapping returns the mapping for an uplink packet, or nil if remote is unreachable or no port is free.
func (i *Interface) getMapping(now time.Time, remote netip.AddrPort) *mapping {
	for _, m := range slices.Backward(i.mappings) {
		if m.path.Remote == remote && m.isOpen(now) {
			if m.pool != nil && !i.isBlocked(link.Uplink) {
				m.idleDeadline = now.Add(carrierIdleTimeout)
			}
			return m
		}
	}
	w := i.device.worker
	if !w.hosts.canReach(remote) {
		return nil
	}
	m := &mapping{
		owner: i, capturer: i.device.capturer, path: udpio.Path{Remote: remote, Link: i.index}, idleDeadline: now.Add(carrierIdleTimeout),
		key: mappingKey{localAddress: i.address.As4(), remoteAddress: remote.Addr().As4(), remotePort: uint32(remote.Port())},
	}
	m.hasSocket = i.sockets[remote] != nil
	crossesHosts := w.hosts.isOther(remote)
	if crossesHosts {
		m.key.localAddress = w.hosts.Own.As4()
	}
	if i.isCarrierNAT || crossesHosts {
		if m.pool = w.portPools[m.key]; m.pool == nil {
			m.pool = &portPool{}
			w.portPools[m.key] = m.pool
		}
		var ok bool
		if m.key.socketIndex, ok = w.allocatePort(m.pool); !ok {
			return nil
		}
	} else {
		m.key.socketIndex = uint32(i.socketIndex)
	}
	if err := w.poller.openSockets(int(m.key.socketIndex) + 1); err != nil {
		w.fail(err)
		return nil
	}
	if free := w.mappings[m.key]; free != nil {
		m.formerOwners = free.formerOwners
	}
	w.mappings[m.key], i.mappings = m, append(i.mappings, m)
	return m
}

// removeMapping takes the LateCapturer of the closing device, or nil.
func (w *Worker) removeMapping(m *mapping, capturer LateCapturer) {
	if m.pool == nil {
		delete(w.mappings, m.key)
		return
	}
	m.pool.freeIndexes = append(m.pool.freeIndexes, m.key.socketIndex)
	free := &mapping{formerOwners: m.formerOwners}
	if capturer != nil {
		free.formerOwners = &formerOwner{capturer: capturer, path: m.path, previous: m.formerOwners}
	}
	w.mappings[m.key] = free
}

// WatchSocketDrops returns a function that reports whether the kernel has since dropped a datagram, of any device, at
// the UDP socket of path.
func (d *Device) WatchSocketDrops(path udpio.Path) (hasDropped func() bool) {
	for _, m := range slices.Backward(d.interfaces[path.Link].mappings) {
		if m.path == path {
			sockets, index := d.worker.poller, int(m.key.socketIndex)
			initialCount := sockets.countSocketDrops(index)
			return func() bool { return sockets.countSocketDrops(index) != initialCount }
		}
	}
	return func() bool { return false }
}
