package emulator

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Linux routes all of 127.0.0.0/8 to loopback. Nodes use 127.0.0.0/16.
const (
	firstCarrierAddress = 127<<24 | 1<<16
	firstOwnAddress     = 127<<24 | 64<<16
	ownAddressCount     = 128 << 16
)

var ownAddressCounter atomic.Uint32

// GetCarrierAddress returns the carrier NAT address with the given index.
func GetCarrierAddress(index int) netip.Addr { return makeAddress(firstCarrierAddress + uint32(index)) }

// AllocateAddress returns an address for one interface. It is safe on any goroutine.
func AllocateAddress() netip.Addr {
	return makeAddress(firstOwnAddress + ownAddressCounter.Add(1)%ownAddressCount)
}

func makeAddress(number uint32) netip.Addr {
	var address [4]byte
	binary.BigEndian.PutUint32(address[:], number)
	return netip.AddrFrom4(address)
}

// Interface is a device's attachment to one network: a link, a public address and a NAT that accepts
// packets only from destinations that the device has used.
type Interface struct {
	device *Device
	index  uint32
	shaper *link.Shaper
	rtt    time.Duration
	isDown bool

	address      netip.Addr
	isCarrierNAT bool
	// socketIndex selects the port of an interface without carrier NAT.
	socketIndex int
	mappings    []*mapping
	streams     []*stream
	sockets     map[netip.AddrPort]*packetConn
}

// AddInterface attaches the device to a network, and returns the interface with its Path.Link. The
// address is from GetCarrierAddress or AllocateAddress. The zero value allocates one.
func (d *Device) AddInterface(
	now time.Time, parameters link.Parameters, seed uint64, address netip.Addr,
) (*Interface, uint32) {
	w := d.worker
	added := &Interface{
		device: d, index: uint32(len(d.interfaces)), shaper: link.NewShaper(now, parameters, seed), rtt: parameters.RTT,
		socketIndex: w.pickSharedSocket(),
	}
	added.setAddress(address)
	d.limitLookahead(parameters.RTT)
	w.hasShortLink = w.hasShortLink || parameters.RTT < minCoarseRTT
	d.interfaces = append(d.interfaces, added)
	return added, added.index
}

func (i *Interface) setAddress(address netip.Addr) {
	if i.address = address; !address.IsValid() {
		i.address = AllocateAddress()
	}
	i.isCarrierNAT = i.address.Less(makeAddress(firstOwnAddress))
}

// Address returns the IP address that relays see.
func (i *Interface) Address() netip.Addr { return i.address }

// Disconnect takes the interface down permanently.
func (i *Interface) Disconnect() { i.isDown = true }

// ChangePort closes the interface's UDP ports, after the datagrams that the client has already written.
// Further datagrams leave from new ports.
func (i *Interface) ChangePort() {
	i.device.sendOutput()
	i.socketIndex++
	for _, m := range i.mappings {
		m.isExpired = true
	}
}

// Rebind makes the NAT forget its UDP and TCP mappings.
func (i *Interface) Rebind() {
	i.ChangePort()
	for _, s := range i.streams {
		s.isUnmapped = true
	}
}

// ChangeAddress is Rebind with a new address, chosen as in AddInterface.
func (i *Interface) ChangeAddress(address netip.Addr) {
	i.Rebind()
	i.setAddress(address)
}

func (i *Interface) isBlocked(direction link.Direction) bool {
	return i.isDown || i.device.blockCounts[direction] > 0
}

func (i *Interface) getRoute(direction link.Direction, path udpio.Path) link.Route {
	route := i.device.client.GetRoute(direction, path)
	route.Blocked = route.Blocked || i.isBlocked(direction)
	return route
}

func (i *Interface) sendDatagram(now time.Time, path udpio.Path, p *packet) {
	w := i.device.worker
	if path.TCP {
		i.device.realTimeEndTime = now.Add(realTimeDuration)
		i.getFramedStream(now, path).sendDatagram(now, p.getData())
	} else if p.mapping, p.direction = i.getMapping(now, path.Remote), link.Uplink; p.mapping != nil {
		w.sendPacket(now, p)
		return
	}
	w.releasePacket(p)
}

func (i *Interface) close(capturer LateCapturer) {
	for _, m := range i.mappings {
		i.device.worker.removeMapping(m, capturer)
	}
	for _, s := range slices.Clone(i.streams) {
		s.close()
	}
	i.mappings = nil
}
