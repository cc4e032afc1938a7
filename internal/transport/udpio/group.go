package udpio

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/net/bpf"
)

// ListenGroup opens count server Conns on one UDP port, and an ICE-TCP listener on the same port number. Each Conn can
// send on every TCP path.
//
// On Linux with Options.ModerateWakeups, the kernel runs steering on each UDP payload: bpf.RetA selects the Conn with
// that index, and bpf.RetConstant selects one by the source port. STUN and DTLS are urgent: they have a second
// socket, so that they neither wait for LongWakeInterval nor displace other datagrams.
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
	conns, err := openConns(options, count, steering)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	links := newTCPAcceptor(listener, conns)
	for _, conn := range conns {
		conn.tcp = links
	}
	return conns, nil
}

func openConns(options Options, count int, steering []bpf.Instruction) (conns []*Conn, err error) {
	socketCount := count
	if options.usesGrid() {
		socketCount *= maxSocketCount
	}
	socketsByConn := make([][]*socket, count)
	defer func() {
		if err != nil {
			closeGroup(conns, socketsByConn[len(conns):])
		}
	}()
	// The kernel numbers the sockets in the order of their binds.
	for index := range socketCount {
		opened, err := openSocket(options, net.ListenConfig{Control: enablePortReuse}, true)
		if err != nil {
			return nil, err
		}
		socketsByConn[index%count] = append(socketsByConn[index%count], opened)
	}
	if options.usesGrid() {
		if err := socketsByConn[0][mainSocket].attachSteering(buildSocketSelector(count, steering)); err != nil {
			return nil, err
		}
	}
	for _, sockets := range socketsByConn {
		conn, err := newConn(options, sockets...)
		if err != nil {
			return conns, err
		}
		conns = append(conns, conn)
	}
	return conns, nil
}

// closeGroup releases an incomplete group, some of whose sockets may be closed already.
func closeGroup(conns []*Conn, remainingSockets [][]*socket) {
	for _, conn := range conns {
		_ = conn.closeSockets()
	}
	for _, s := range slices.Concat(remainingSockets...) {
		_ = s.udp.Close()
	}
}
