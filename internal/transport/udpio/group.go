package udpio

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/bpf"
)

// ListenGroup opens count server sockets on one UDP port, and an ICE-TCP listener on the same port
// number. On Linux the kernel runs steering on each UDP payload: a result below count selects that
// socket, and any other selects one by the source address. Each Conn can send on every TCP path.
func ListenGroup(options Options, count int, steering []bpf.Instruction) ([]*Conn, error) {
	for attempt := 1; ; attempt++ {
		conns, err := openGroup(options, count, steering)
		if options.Address.Port() != 0 || !errors.Is(err, syscall.EADDRINUSE) || attempt == maxPortAttempts {
			return conns, err
		}
	}
}

// maxPortAttempts applies to port 0, where the TCP port that the kernel picks may be in use for UDP.
const maxPortAttempts = 20

func openGroup(options Options, count int, steering []bpf.Instruction) ([]*Conn, error) {
	// The TCP port is exclusive, so it also keeps a second process out of the SO_REUSEPORT group.
	network, address := formatListenAddress("tcp", options.Address)
	listener, err := new(net.ListenConfig).Listen(context.Background(), network, address)
	if err != nil {
		return nil, err
	}
	options.Address = netip.AddrPortFrom(options.Address.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	var conns []*Conn
	for len(conns) < count && err == nil {
		var conn *Conn
		if conn, err = openConn(options, net.ListenConfig{Control: enablePortReuse}, true); err == nil {
			conns = append(conns, conn)
		}
	}
	if err == nil && count > 1 && len(steering) > 0 {
		err = conns[0].socket.attachSteering(steering)
	}
	if err != nil {
		for _, conn := range conns {
			err = errors.Join(err, conn.poller.Close())
		}
		return nil, errors.Join(err, listener.Close())
	}
	links := newTCPAcceptor(listener, conns)
	for _, conn := range conns {
		conn.tcp = links
	}
	return conns, nil
}
