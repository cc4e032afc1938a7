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
	captureState prefetch.WorkingSet
}

// portPool allocates the ports of one carrier NAT address toward one destination.
type portPool struct {
	// freeIndexes is a queue, so that a port stays unused for as long as possible.
	freeIndexes []uint32
	nextIndex   uint32
}

func (p *portPool) allocateIndex() (index uint32) {
	if len(p.freeIndexes) == 0 {
		p.nextIndex++
		return p.nextIndex - 1
	}
	index, p.freeIndexes = p.freeIndexes[0], p.freeIndexes[1:]
	return index
}

func (m *mapping) isOpen(now time.Time) bool {
	return !m.isExpired && (m.pool == nil || now.Before(m.idleDeadline))
}

// getMapping returns the mapping for an uplink packet, or nil if remote is unreachable.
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
		m.key.socketIndex = m.pool.allocateIndex()
	} else {
		m.key.socketIndex = uint32(i.socketIndex)
	}
	if err := w.poller.openSockets(int(m.key.socketIndex) + 1); err != nil {
		w.fail(err)
		return nil
	}
	w.mappings[m.key], i.mappings = m, append(i.mappings, m)
	return m
}

func (w *Worker) removeMapping(m *mapping) {
	delete(w.mappings, m.key)
	if m.pool != nil {
		m.pool.freeIndexes = append(m.pool.freeIndexes, m.key.socketIndex)
	}
}
