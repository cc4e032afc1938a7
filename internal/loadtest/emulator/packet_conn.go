package emulator

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	"github.com/pion/transport/v5/packetio"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// packetConn is a net.PacketConn toward one address. Its datagrams bypass the device's Client and Capturer.
type packetConn struct {
	*packetio.Buffer
	device *Device
	path   udpio.Path
}

// OpenSocket returns a UDP socket that exchanges datagrams with remote over the interface, in place of any earlier
// one. It is safe on any goroutine.
func (i *Interface) OpenSocket(remote netip.AddrPort) net.PacketConn {
	path := udpio.Path{Remote: remote, Link: i.index}
	opened := &packetConn{Buffer: packetio.NewBuffer(), device: i.device, path: path}
	i.device.worker.Post(func(time.Time) {
		if i.sockets == nil {
			i.sockets = map[netip.AddrPort]*packetConn{}
		}
		i.sockets[remote] = opened
	})
	return opened
}

func (s *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := s.Read(buffer, nil)
	return size, net.UDPAddrFromAddrPort(s.path.Remote), err
}

func (s *packetConn) WriteTo(data []byte, _ net.Addr) (int, error) {
	datagram := bytes.Clone(data)
	s.device.worker.Post(func(time.Time) { udpio.WriteDatagram(s.device, s.path, datagram) })
	return len(data), nil
}

func (*packetConn) LocalAddr() net.Addr                    { return &net.UDPAddr{} }
func (s *packetConn) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }
func (*packetConn) SetWriteDeadline(time.Time) error       { return nil }

// SetReadBuffer and SetWriteBuffer keep quic-go from logging a warning.
func (*packetConn) SetReadBuffer(int) error  { return nil }
func (*packetConn) SetWriteBuffer(int) error { return nil }
