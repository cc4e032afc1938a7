package membership

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"
)

const (
	// These are the sizes that memberlist's own transport uses.
	maxPacketSize     = 64 << 10
	receiveBufferSize = 2 << 20
	// socketRetryDelay follows an error of a socket that is still open, such as the open file limit.
	socketRetryDelay = 50 * time.Millisecond
)

// gossipTransport is a memberlist.Transport. memberlist.NetTransport allocates maxPacketSize for each datagram, and
// does not tell when it has fallen behind its socket. See journal/isolation-under-load.md.
type gossipTransport struct {
	packetConn *net.UDPConn
	listener   *net.TCPListener
	packets    chan *memberlist.Packet
	streams    chan net.Conn
	counters   *counters
	stop       context.CancelFunc
	readBuffer [maxPacketSize]byte
	// isDelivering is true from the read of a datagram until memberlist has taken it.
	isDelivering atomic.Bool
}

func listenForGossip(address netip.AddrPort, counters *counters) (*gossipTransport, error) {
	t := &gossipTransport{packets: make(chan *memberlist.Packet), streams: make(chan net.Conn), counters: counters}
	// With port 0, the TCP port that the kernel picks may be in use for UDP.
	const maxPortAttempts = 20
	err := t.bindSockets(address)
	for attempt := 1; err != nil && address.Port() == 0 && attempt < maxPortAttempts; attempt++ {
		err = t.bindSockets(address)
	}
	if err != nil {
		return nil, err
	}
	_ = t.packetConn.SetReadBuffer(receiveBufferSize) // The default size works too.
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	go forwardInput(ctx, t.readPacket, t.packets)
	go forwardInput(ctx, t.listener.Accept, t.streams)
	return t, nil
}

func (t *gossipTransport) bindSockets(address netip.AddrPort) (err error) {
	if t.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)); err != nil {
		return err
	}
	address = netip.AddrPortFrom(address.Addr(), t.boundAddress().AddrPort().Port())
	if t.packetConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)); err != nil {
		return errors.Join(err, t.listener.Close())
	}
	return nil
}

func (t *gossipTransport) boundAddress() *net.TCPAddr { return t.listener.Addr().(*net.TCPAddr) }

// forwardInput passes the results of read to output until ctx ends.
func forwardInput[Input any](ctx context.Context, read func() (Input, error), output chan<- Input) {
	for ctx.Err() == nil {
		input, err := read()
		if err != nil {
			time.Sleep(socketRetryDelay)
			continue
		}
		select {
		case output <- input:
		case <-ctx.Done():
		}
	}
}

func (t *gossipTransport) readPacket() (*memberlist.Packet, error) {
	t.isDelivering.Store(false)
	for {
		size, source, err := t.packetConn.ReadFrom(t.readBuffer[:])
		if err != nil {
			return nil, err
		}
		if size > 0 { // memberlist expects a type byte.
			t.isDelivering.Store(true)
			return &memberlist.Packet{Buf: slices.Clone(t.readBuffer[:size]), From: source, Timestamp: time.Now()}, nil
		}
	}
}

func (t *gossipTransport) FinalAdvertiseAddr(ip string, port int) (net.IP, int, error) {
	if ip == "" {
		return t.boundAddress().IP, t.boundAddress().Port, nil
	}
	advertised, err := netip.ParseAddr(ip)
	return advertised.Unmap().AsSlice(), port, err
}

func (t *gossipTransport) WriteTo(packet []byte, address string) (time.Time, error) {
	t.counters.sentPackets.Add(1)
	t.counters.sentBytes.Add(uint64(len(packet)))
	destination, err := netip.ParseAddrPort(address)
	if err == nil {
		_, err = t.packetConn.WriteToUDPAddrPort(packet, destination)
	}
	return time.Now(), err
}

func (*gossipTransport) DialTimeout(address string, timeout time.Duration) (net.Conn, error) {
	return (&net.Dialer{Timeout: timeout}).Dial("tcp", address)
}

func (t *gossipTransport) PacketCh() <-chan *memberlist.Packet { return t.packets }
func (t *gossipTransport) StreamCh() <-chan net.Conn           { return t.streams }

func (t *gossipTransport) Shutdown() error {
	t.stop()
	return errors.Join(t.listener.Close(), t.packetConn.Close())
}
