package browser

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Bridge puts other processes on an emulated device. It listens on loopback ports and carries their
// traffic over the device's link. Each UDP socket of a process gets its own instance of the link, and
// all TCP connections share one. Traffic between relays is not shaped.
type Bridge struct {
	ctx    context.Context
	worker *emulator.Worker

	// The worker's goroutine owns these fields.
	device *emulator.Device
	// listeners maps each target to the socket that stands for it.
	listeners map[netip.AddrPort]*net.UDPConn
	// linksBySource and sourcesByLink relate each UDP socket to the index of its interface.
	linksBySource map[datagramSource]uint32
	sourcesByLink map[uint32]netip.AddrPort
	network       *network
	// shapesNativeTraffic is set if the SDK's protocol comes from viewers, and not only from the nodes' probes.
	shapesNativeTraffic bool
	hasOutage           bool
	// bottleneck, unless it is nil, follows the links of all UDP sockets.
	bottleneck *bottleneck
}

// datagramSource identifies a UDP socket. The browser can get the port of a node's closed socket, and must not inherit
// its ideal link.
type datagramSource struct {
	address netip.AddrPort
	isNode  bool
}

// network is one attachment of the device.
type network struct {
	parameters   link.Parameters
	seed         uint64
	interfaces   []*emulator.Interface
	tcpInterface *emulator.Interface
	tcpConns     []net.Conn
}

// StartBridge returns a bridge with an ideal link. It runs until ctx ends.
func StartBridge(ctx context.Context) (*Bridge, error) {
	worker, err := emulator.NewWorker()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	b := &Bridge{
		ctx: ctx, worker: worker, network: &network{}, listeners: map[netip.AddrPort]*net.UDPConn{},
		linksBySource: map[datagramSource]uint32{}, sourcesByLink: map[uint32]netip.AddrPort{},
	}
	b.device = worker.NewDevice(bridgeClient{b})
	go func() { cancel(worker.Run(ctx)) }()
	return b, nil
}

// callWorker runs function on the worker's goroutine and waits for it.
func (b *Bridge) callWorker(function func(time.Time)) {
	done := make(chan struct{})
	b.worker.Post(func(now time.Time) {
		function(now)
		close(done)
	})
	select {
	case <-done:
	case <-b.ctx.Done():
	}
}

// SwitchNetwork cuts off the existing UDP sockets, closes the TCP connections as an operating system
// would, and gives new sockets a link with parameters.
func (b *Bridge) SwitchNetwork(parameters link.Parameters, seed uint64) {
	b.callWorker(func(time.Time) {
		for _, networkInterface := range b.network.interfaces {
			networkInterface.Disconnect()
		}
		for _, conn := range b.network.tcpConns {
			conn.Close()
		}
		b.network = &network{parameters: parameters, seed: seed}
	})
}

// AddNetwork gives new sockets a link with parameters. The existing ones keep theirs.
func (b *Bridge) AddNetwork(parameters link.Parameters, seed uint64) {
	b.callWorker(func(time.Time) { b.network = &network{parameters: parameters, seed: seed} })
}

// SetOutage blocks the device's UDP and TCP packets, or ends that.
func (b *Bridge) SetOutage(hasOutage bool) {
	b.callWorker(func(time.Time) { b.hasOutage = hasOutage })
}

// ShapeNativeTraffic puts SDK viewers on the device too, and with them the nodes' probes.
func (b *Bridge) ShapeNativeTraffic() {
	b.callWorker(func(time.Time) { b.shapesNativeTraffic = true })
}

// Listen returns an address that stands for target, over UDP and TCP.
func (b *Bridge) Listen(target netip.AddrPort) (address netip.AddrPort, err error) {
	const maxAttemptCount = 10 // The kernel picks a free TCP port, whose UDP counterpart may be in use.
	for range maxAttemptCount {
		var listener *net.TCPListener
		if listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			break
		}
		context.AfterFunc(b.ctx, func() { listener.Close() })
		address = listener.Addr().(*net.TCPAddr).AddrPort()
		var socket *net.UDPConn
		if socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address)); err == nil {
			context.AfterFunc(b.ctx, func() { socket.Close() })
			b.callWorker(func(time.Time) { b.listeners[target] = socket })
			go b.forwardDatagrams(socket, target)
			go b.forwardConnections(listener, target)
			break
		}
	}
	return address, err
}

func (b *Bridge) addInterface(now time.Time, n *network) (*emulator.Interface, uint32) {
	added, index := b.device.AddInterface(now, n.parameters, n.seed+uint64(len(n.interfaces)), netip.Addr{})
	n.interfaces, n.parameters.WakeDelay = append(n.interfaces, added), 0 // The radio wakes once.
	return added, index
}

func (b *Bridge) forwardDatagrams(socket *net.UDPConn, target netip.AddrPort) {
	buffer := make([]byte, 1500)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		datagram := bytes.Clone(buffer[:size])
		b.worker.Post(func(now time.Time) {
			_, isFeedback := control.GetFeedbackConnection(datagram)
			key := datagramSource{source, !b.shapesNativeTraffic && (isFeedback || control.IsControl(datagram))}
			index, isKnown := b.linksBySource[key]
			if !isKnown {
				sourceNetwork := b.network
				if key.isNode {
					sourceNetwork = &network{}
				}
				_, index = b.addInterface(now, sourceNetwork)
				b.linksBySource[key], b.sourcesByLink[index] = index, source
			}
			udpio.WriteDatagram(b.device, udpio.Path{Remote: target, Link: index}, datagram)
		})
	}
}

func (b *Bridge) forwardConnections(listener net.Listener, target netip.AddrPort) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(b.ctx, func() { client.Close() })
		b.worker.Post(func(now time.Time) {
			n := b.network
			if n.tcpInterface == nil {
				n.tcpInterface, _ = b.addInterface(now, n)
			}
			n.tcpConns = append(n.tcpConns, client)
			go b.copyConnection(client, n.tcpInterface, target)
		})
	}
}

func (b *Bridge) copyConnection(client net.Conn, networkInterface *emulator.Interface, target netip.AddrPort) {
	defer client.Close()
	server, err := networkInterface.DialContext(b.ctx, "tcp", target.String())
	if err != nil {
		return
	}
	// Either side sees an error as the end of its connection.
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}

// bridgeClient is the emulator.Client of a Bridge.
type bridgeClient struct{ bridge *Bridge }

func (c bridgeClient) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	datagram := queuedDatagram{socket: c.bridge.listeners[path.Remote], destination: c.bridge.sourcesByLink[path.Link], data: data}
	if c.bridge.bottleneck != nil {
		c.bridge.bottleneck.enqueueDatagram(now, datagram)
	} else {
		datagram.send()
	}
}

func (bridgeClient) Poll(time.Time, udpio.Output) time.Time                                 { return time.Time{} }
func (bridgeClient) CapturePacket(time.Time, link.Direction, udpio.Path, []byte, time.Time) {}

func (bridgeClient) CaptureTCPDelivery([]byte) {}

func (c bridgeClient) GetRoute(link.Direction, udpio.Path) link.Route {
	return link.Route{Blocked: c.bridge.hasOutage}
}
