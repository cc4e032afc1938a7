package relay

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
)

const (
	backboneDelay     = 40 * time.Millisecond
	gossipQueueLength = 1024
)

var errNodeDown = errors.New("the node is down")

// getNodeAddress returns the address of all protocols of a node.
func getNodeAddress(regionIndex, nodeIndex int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(regionIndex), byte(nodeIndex)}), 443)
}

func getNodeDelay(from, to netip.AddrPort) time.Duration {
	if from.Addr().As4()[2] != to.Addr().As4()[2] {
		return backboneDelay
	}
	return fleetTick
}

// controlNetwork carries gossip and node RPC, whose code has its own goroutines.
type controlNetwork struct {
	// endpoints maps each address, as a string, to its latest *controlEndpoint.
	endpoints sync.Map
	calls     rpctest.Network
}

func newControlNetwork() *controlNetwork {
	n := &controlNetwork{}
	isPaused := func(address string) bool {
		endpoint, _ := n.endpoints.Load(address)
		return endpoint.(*controlEndpoint).getRemainingPause() > 0
	}
	n.calls.IsCut = func(from, to string) bool { return isPaused(from) || isPaused(to) }
	n.calls.GetDelay = func(from, to string) time.Duration {
		return getNodeDelay(netip.MustParseAddrPort(from), netip.MustParseAddrPort(to))
	}
	return n
}

// controlEndpoint is one process on a controlNetwork. It implements memberlist.Transport.
type controlEndpoint struct {
	*rpctest.Node
	network *controlNetwork
	address netip.AddrPort
	packets chan *memberlist.Packet
	streams chan net.Conn
	isDown  atomic.Bool
	// pauseEnd is in Unix nanoseconds.
	pauseEnd atomic.Int64
}

func (n *controlNetwork) addEndpoint(ctx context.Context, address netip.AddrPort) *controlEndpoint {
	endpoint := &controlEndpoint{
		network: n, address: address,
		packets: make(chan *memberlist.Packet, gossipQueueLength), streams: make(chan net.Conn, gossipQueueLength),
	}
	n.endpoints.Store(address.String(), endpoint)
	endpoint.Node = n.calls.AddNode(ctx, address.String())
	return endpoint
}

func (e *controlEndpoint) getRemainingPause() time.Duration {
	return max(time.Until(time.Unix(0, e.pauseEnd.Load())), 0)
}

// waitForDelivery returns the receiver of a message to address, after the network's delay and any pause of either end.
func (e *controlEndpoint) waitForDelivery(address string) (*controlEndpoint, error) {
	time.Sleep(e.getRemainingPause())
	value, exists := e.network.endpoints.Load(address)
	if !exists || e.isDown.Load() {
		return nil, errNodeDown
	}
	receiver := value.(*controlEndpoint)
	time.Sleep(getNodeDelay(e.address, receiver.address))
	time.Sleep(receiver.getRemainingPause())
	if receiver.isDown.Load() {
		return nil, errNodeDown
	}
	return receiver, nil
}

func (e *controlEndpoint) WriteTo(data []byte, address string) (time.Time, error) {
	packet := &memberlist.Packet{Buf: bytes.Clone(data), From: net.UDPAddrFromAddrPort(e.address)}
	go func() {
		if receiver, err := e.waitForDelivery(address); err == nil {
			packet.Timestamp = time.Now()
			select {
			case receiver.packets <- packet:
			default:
			}
		}
	}()
	return time.Now(), nil
}

func (e *controlEndpoint) DialTimeout(address string, _ time.Duration) (net.Conn, error) {
	receiver, err := e.waitForDelivery(address)
	if err != nil {
		return nil, err
	}
	local, remote := net.Pipe()
	receiver.streams <- remote
	return local, nil
}

func (e *controlEndpoint) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return e.address.Addr().AsSlice(), int(e.address.Port()), nil
}

func (e *controlEndpoint) PacketCh() <-chan *memberlist.Packet { return e.packets }
func (e *controlEndpoint) StreamCh() <-chan net.Conn           { return e.streams }
func (*controlEndpoint) Shutdown() error                       { return nil }
