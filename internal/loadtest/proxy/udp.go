package proxy

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// udpOverhead is the size of the IPv4 and UDP headers.
const udpOverhead = 20 + 8

// UDPPath returns the present conditions of one client's flow. The uplink leads to the target.
type UDPPath func(link.Direction) Conditions

// ListenUDP forwards datagrams to target and back while worker runs, and returns its address. The worker's
// statistics count the lag and drops. findPath is called once for each client.
func ListenUDP(
	worker *emulator.Worker, target netip.AddrPort, seed uint64, findPath func(client netip.AddrPort) UDPPath,
) (netip.AddrPort, error) {
	return worker.Forward(target, ShapeFlows(seed, findPath))
}

// ShapeFlows returns the function with which an emulator's forwarder applies each client's conditions.
func ShapeFlows(seed uint64, findPath func(client netip.AddrPort) UDPPath) func(netip.AddrPort) emulator.FlowShaper {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(client netip.AddrPort) emulator.FlowShaper {
		getConditions := findPath(client)
		return func(now time.Time, direction link.Direction, size int) time.Time {
			return getConditions(direction).scheduleDatagram(now, size, random)
		}
	}
}

// scheduleDatagram returns the zero time for a datagram that is dropped.
func (c Conditions) scheduleDatagram(now time.Time, size int, random *rand.Rand) time.Time {
	departureTime, isAccepted := now, !c.Blocked
	if isAccepted && c.Traffic != nil {
		c.Traffic.UDPBytes.Add(int64(size))
	}
	if isAccepted && c.Bottleneck != nil {
		departureTime, isAccepted = c.Bottleneck.SchedulePacket(now, size+udpOverhead)
	}
	if !isAccepted || c.drawLoss(random) {
		return time.Time{}
	}
	return departureTime.Add(c.Delay)
}
