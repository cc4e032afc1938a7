package emulator

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	pumpReadSize = 16 << 10
	// tcpReceiveBufferSize is small, so that a backlog on the link reaches the server's socket.
	tcpReceiveBufferSize = 32 << 10
	tcpSegmentSize       = 1448
	// bindAddressNoPort is IP_BIND_ADDRESS_NO_PORT. Without it, a closed connection holds its port for a minute.
	bindAddressNoPort = 24
	// pumpDrainTimeout bounds the writes that remain when a pump closes.
	pumpDrainTimeout = time.Second
)

// pump connects a blocking net.Conn to a worker, with one goroutine each way.
type pump struct {
	// isWaiting is true while the reader waits for resumeReading. Only the worker uses it.
	isWaiting          bool
	mayRead, hasWrites chan struct{}
	closed             chan struct{}
	close              func()

	mutex  sync.Mutex
	unsent []byte
}

// opener returns a pump's connection. canceled closes with the pump.
type opener func(canceled <-chan struct{}) (net.Conn, error)

// startPump calls open, then handleRead for each read. The last call has no data.
func startPump(open opener, handleRead func(data []byte)) *pump {
	p := &pump{mayRead: make(chan struct{}, 1), hasWrites: make(chan struct{}, 1), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	go func() {
		conn, err := open(p.closed)
		if err != nil {
			handleRead(nil)
			return
		}
		go p.runWriter(conn)
		go p.runReader(conn, handleRead)
		<-p.closed
		_ = conn.SetWriteDeadline(time.Now().Add(pumpDrainTimeout)) // Fails only if conn is closed.
	}()
	return p
}

func (p *pump) runReader(conn net.Conn, handleRead func(data []byte)) {
	buffer := make([]byte, pumpReadSize)
	for {
		// A read returns data or an error, and an error ends the stream whatever its cause.
		size, _ := conn.Read(buffer)
		if handleRead(bytes.Clone(buffer[:size])); size == 0 {
			return
		}
		select {
		case <-p.mayRead:
		case <-p.closed:
			return
		}
	}
}

func (p *pump) runWriter(conn net.Conn) {
	defer conn.Close()
	for isOpen := true; isOpen; {
		select {
		case <-p.hasWrites:
		case _, isOpen = <-p.closed:
		}
		p.mutex.Lock()
		data := p.unsent
		p.unsent = nil
		p.mutex.Unlock()
		if len(data) > 0 {
			_, _ = conn.Write(data) // The reader reports a failed connection.
		}
	}
}

func (p *pump) write(data []byte) {
	p.mutex.Lock()
	p.unsent = append(p.unsent, data...)
	p.mutex.Unlock()
	select {
	case p.hasWrites <- struct{}{}:
	default:
	}
}

func (p *pump) resumeReading() {
	if p.isWaiting {
		p.isWaiting = false
		p.mayRead <- struct{}{}
	}
}

// isExhaustion reports whether the machine is out of descriptors or ports.
func isExhaustion(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// dialServer counts an exhaustion, which would otherwise look like a fault of the server.
func (w *Worker) dialServer(local netip.Addr, remote netip.AddrPort) (net.Conn, error) {
	if w.hosts.isOther(remote) {
		local = w.hosts.Own
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: local.AsSlice()}, KeepAlive: -1, Control: configureTCPSocket}
	conn, err := dialer.Dial("tcp4", remote.String())
	if isExhaustion(err) {
		w.Post(func(time.Time) { w.statistics.PortExhaustionCount++ })
	}
	return conn, err
}

// configureTCPSocket also lowers the segment size: loopback's 64 KB segments would stall in a small window.
func configureTCPSocket(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, bindAddressNoPort, 1),
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, tcpReceiveBufferSize),
			syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, tcpSegmentSize))
	})
	return errors.Join(err, optionErr)
}
