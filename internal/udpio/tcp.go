package udpio

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxTCPConnections limits the connections that a group accepts.
	MaxTCPConnections = 10_000
	// maxTCPQueueSize and tcpKernelBufferSize together hold about 1.5 s of a 2 Mbit/s show.
	maxTCPQueueSize     = 128 << 10
	tcpKernelBufferSize = 128 << 10

	// ClientTCPTimeout ends a client's dial, or its connection after that much silence. The next datagram dials
	// again, which is far quicker after an outage than the kernel's exponential backoff.
	ClientTCPTimeout = 3500 * time.Millisecond
	// tcpFirstReadTimeout closes a connection that sends no whole datagram.
	tcpFirstReadTimeout = 5 * time.Second
	// tcpIdleTimeout is the ICE consent timeout of RFC 7675.
	tcpIdleTimeout  = 30 * time.Second
	tcpWriteTimeout = 10 * time.Second
	// tcpRetryInterval separates dials to one address, and accepts after an error.
	tcpRetryInterval = 100 * time.Millisecond
)

// tcpLinks holds ICE-TCP connections by path. Each has a reader and a writer goroutine and a bounded
// queue, so a peer that stops reading affects no other.
type tcpLinks struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	links      sync.Map // Path to *tcpLink.

	// dialer and client are nil on a server.
	dialer *net.Dialer
	client *Conn
}

type tcpLink struct {
	mutex   sync.Mutex
	queue   []byte
	isReady chan struct{}
}

func newTCPLinks() *tcpLinks {
	links := &tcpLinks{}
	links.ctx, links.cancel = context.WithCancel(context.Background())
	return links
}

func newTCPDialer(client *Conn, local netip.Addr) *tcpLinks {
	links := newTCPLinks()
	links.client, links.dialer = client, &net.Dialer{Timeout: ClientTCPTimeout}
	if local.IsValid() {
		links.dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	}
	return links
}

func newTCPAcceptor(listener net.Listener, receivers []*Conn) *tcpLinks {
	links := newTCPLinks()
	links.goroutines.Go(func() {
		<-links.ctx.Done()
		_ = listener.Close()
	})
	links.goroutines.Go(func() { links.acceptConnections(listener, receivers) })
	return links
}

func (l *tcpLinks) close() {
	l.cancel()
	l.goroutines.Wait()
}

func (l *tcpLinks) waitBeforeRetry() {
	select {
	case <-l.ctx.Done():
	case <-time.After(tcpRetryInterval):
	}
}

func (l *tcpLinks) acceptConnections(listener net.Listener, receivers []*Conn) {
	var openCount atomic.Int32
	for number := uint32(1); l.ctx.Err() == nil; number++ {
		conn, err := listener.Accept()
		if err != nil {
			l.waitBeforeRetry()
			continue
		}
		if openCount.Load() >= MaxTCPConnections {
			_ = conn.Close()
			continue
		}
		openCount.Add(1)
		path := Path{Remote: unmapAddress(conn.RemoteAddr().(*net.TCPAddr).AddrPort()), Link: number, TCP: true}
		link := l.addLink(path)
		l.goroutines.Go(func() {
			link.serveConnection(l.ctx, conn, path, receivers[path.Link%uint32(len(receivers))], tcpIdleTimeout)
			l.links.Delete(path)
			openCount.Add(-1)
		})
	}
}

func (l *tcpLinks) addLink(path Path) *tcpLink {
	link := &tcpLink{isReady: make(chan struct{}, 1)}
	l.links.Store(path, link)
	return link
}

func (l *tcpLinks) dialLink(path Path) *tcpLink {
	link := l.addLink(path)
	l.goroutines.Go(func() {
		if conn, err := l.dialer.DialContext(l.ctx, "tcp", path.Remote.String()); err == nil {
			link.serveConnection(l.ctx, conn, path, l.client, ClientTCPTimeout)
		}
		l.waitBeforeRetry()
		l.links.Delete(path)
	})
	return link
}

// sendMessage reports whether the message was queued.
func (l *tcpLinks) sendMessage(message message) bool {
	if link, ok := l.links.Load(message.path); ok {
		return link.(*tcpLink).enqueueMessage(message)
	}
	return l.dialer != nil && l.ctx.Err() == nil && l.dialLink(message.path).enqueueMessage(message)
}

func (l *tcpLink) enqueueMessage(message message) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue)+len(message.data) > maxTCPQueueSize {
		return false
	}
	for datagram := range slices.Chunk(message.data, max(message.segmentSize, 1)) {
		l.queue = AppendFramed(l.queue, datagram)
	}
	select {
	case l.isReady <- struct{}{}:
	default:
	}
	return true
}

func (l *tcpLink) serveConnection(ctx context.Context, conn net.Conn, path Path, receiver *Conn, idleTimeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_ = conn.(*net.TCPConn).SetWriteBuffer(tcpKernelBufferSize) // Fails only if the peer has gone, which the read reports.
	var writer sync.WaitGroup
	writer.Go(func() {
		l.writeQueue(ctx, conn)
		cancel()
	})
	readDatagrams(ctx, conn, path, receiver, idleTimeout)
	cancel()
	writer.Wait()
}

func (l *tcpLink) writeQueue(ctx context.Context, conn net.Conn) {
	var batch []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.isReady:
		}
		l.mutex.Lock()
		batch, l.queue = l.queue, batch[:0]
		l.mutex.Unlock()
		_ = conn.SetWriteDeadline(time.Now().Add(tcpWriteTimeout))
		if _, err := conn.Write(batch); err != nil {
			return
		}
	}
}

func readDatagrams(ctx context.Context, conn net.Conn, path Path, receiver *Conn, idleTimeout time.Duration) {
	var deframer Deframer
	buffer := make([]byte, 2*MaxReceiveSize)
	deadline := time.Now().Add(min(tcpFirstReadTimeout, idleTimeout))
	deliver := func(datagram []byte) {
		deadline = time.Now().Add(idleTimeout)
		// Blocking here applies TCP flow control to the sender instead of dropping its datagram.
		select {
		case receiver.inbox <- Datagram{Path: path, Data: bytes.Clone(datagram)}:
			receiver.Wake()
		case <-ctx.Done():
		}
	}
	for conn.SetReadDeadline(deadline) == nil {
		size, err := conn.Read(buffer)
		if deframer.AddBytes(buffer[:size], deliver) != nil || err != nil {
			return
		}
	}
}
