package udpio

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/support/descriptors"
)

const (
	// MaxTCPConnections limits the connections that a group holds. At the limit, a new one evicts one without a session.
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
	// tcpCloseTimeout is how long Close waits for a peer to read the last datagrams and close its side. Closing a socket
	// with unread input resets the connection, which can discard them at either end.
	tcpCloseTimeout = 500 * time.Millisecond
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
	// replacementMutex guards closeTimer and isConnected of a client's links.
	replacementMutex sync.Mutex
}

type tcpLink struct {
	mutex   sync.Mutex
	queue   []byte
	isReady chan struct{}
	// mediaTime is when the latest SRTP or SRTCP packet was sent or dropped.
	mediaTime time.Time
	// cancel closes a client's connection, and onInput precedes the delivery of its input. They are nil on a server.
	cancel  context.CancelFunc
	onInput func()
	// closeTimer is nil unless CloseOtherTCPConnections has removed the link.
	closeTimer *time.Timer
	// isConnected is set once a client's dial has succeeded.
	isConnected bool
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
	var slots tcpSlots
	for number := uint32(1); l.ctx.Err() == nil; number++ {
		conn, err := listener.Accept()
		if err != nil {
			l.waitBeforeRetry()
			continue
		}
		path := Path{Remote: unmapAddress(conn.RemoteAddr().(*net.TCPAddr).AddrPort()), Link: number, TCP: true}
		link := l.addLink(path)
		ctx, cancel := context.WithCancel(l.ctx)
		slots.capacity = descriptors.CapConnections(MaxTCPConnections)
		slot := slots.acquireSlot(time.Now(), tcpSlot{link, func() {
			cancel()
			_ = conn.Close()
		}})
		if slot == nil {
			cancel()
			l.links.Delete(path)
			_ = conn.Close()
			continue
		}
		l.goroutines.Go(func() {
			defer cancel()
			link.serveConnection(ctx, conn, path, receivers[path.Link%uint32(len(receivers))], tcpIdleTimeout)
			l.links.Delete(path)
			slots.releaseSlot(slot)
		})
	}
}

func (l *tcpLinks) addLink(path Path) *tcpLink {
	link := &tcpLink{isReady: make(chan struct{}, 1)}
	l.links.Store(path, link)
	return link
}

func (l *tcpLinks) dialLink(path Path) *tcpLink {
	l.replacementMutex.Lock()
	defer l.replacementMutex.Unlock()
	if restored, ok := l.links.Load(path); ok {
		return restored.(*tcpLink)
	}
	link := l.addLink(path)
	ctx, cancel := context.WithCancel(l.ctx)
	link.cancel, link.onInput = cancel, func() { l.restoreLink(path, link) }
	l.goroutines.Go(func() {
		defer cancel()
		if conn, err := l.dialConnection(ctx, path); err == nil {
			l.replacementMutex.Lock()
			link.isConnected = true
			l.replacementMutex.Unlock()
			link.serveConnection(ctx, conn, path, l.client, ClientTCPTimeout)
		}
		l.waitBeforeRetry()
		l.links.CompareAndDelete(path, link)
	})
	return link
}

// dialConnection continues for tcpCloseTimeout after the end of ctx, because a datagram waits for the connection.
func (l *tcpLinks) dialConnection(ctx context.Context, path Path) (net.Conn, error) {
	dialContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(tcpCloseTimeout, cancel) })()
	return l.dialer.DialContext(dialContext, "tcp", path.Remote.String())
}

// CloseOtherTCPConnections implements TCPCloser for a Conn from Listen.
func (c *Conn) CloseOtherTCPConnections(kept Path) {
	c.tcp.replacementMutex.Lock()
	defer c.tcp.replacementMutex.Unlock()
	for path, value := range c.tcp.links.Range {
		if link := value.(*tcpLink); path != kept {
			c.tcp.links.Delete(path)
			link.closeTimer = time.AfterFunc(ClientTCPTimeout, link.cancel)
		}
	}
}

// restoreLink undoes CloseOtherTCPConnections for a link that has input, unless its successor has connected. The link
// takes over the successor's queue, which would otherwise wait for a slow dial.
func (l *tcpLinks) restoreLink(path Path, link *tcpLink) {
	l.replacementMutex.Lock()
	defer l.replacementMutex.Unlock()
	if link.closeTimer == nil {
		return
	}
	value, _ := l.links.Load(path)
	successor, hasSuccessor := value.(*tcpLink)
	if hasSuccessor && successor.isConnected || !link.closeTimer.Stop() {
		return
	}
	link.closeTimer = nil
	l.links.Store(path, link)
	if hasSuccessor {
		successor.cancel()
		successor.mutex.Lock()
		defer successor.mutex.Unlock()
		link.mutex.Lock()
		defer link.mutex.Unlock()
		link.queue, successor.queue = append(link.queue, successor.queue...), nil
		link.wakeWriter()
	}
}

// sendMessage reports whether the message was queued.
func (l *tcpLinks) sendMessage(message message) bool {
	if link, ok := l.links.Load(message.path); ok {
		return link.(*tcpLink).enqueueMessage(message)
	}
	return l.dialer != nil && l.ctx.Err() == nil && l.dialLink(message.path).enqueueMessage(message)
}

func (l *tcpLink) hasSession(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now.Sub(l.mediaTime) < tcpSessionTimeout
}

func (l *tcpLink) enqueueMessage(message message) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(message.data) > 0 && message.data[0]>>6 == 2 { // RTP or RTCP, by RFC 7983.
		l.mediaTime = time.Now()
	}
	if len(l.queue)+len(message.data) > maxTCPQueueSize {
		return false
	}
	for datagram := range slices.Chunk(message.data, max(message.segmentSize, 1)) {
		l.queue = AppendFramed(l.queue, datagram)
	}
	l.wakeWriter()
	return true
}

func (l *tcpLink) wakeWriter() {
	select {
	case l.isReady <- struct{}{}:
	default:
	}
}

// serveConnection returns once conn has failed, or at most tcpCloseTimeout after the end of ctx.
func (l *tcpLink) serveConnection(ctx context.Context, conn net.Conn, path Path, receiver *Conn, idleTimeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	closeConnection := func() { _ = conn.Close() }
	stopTimeout := context.AfterFunc(ctx, func() { time.AfterFunc(tcpCloseTimeout, closeConnection) })
	tcpConn := conn.(*net.TCPConn)
	_ = tcpConn.SetWriteBuffer(tcpKernelBufferSize) // Fails only if the peer has gone, which the read reports.
	var writer sync.WaitGroup
	writer.Go(func() {
		l.writeQueue(ctx, conn)
		_ = tcpConn.CloseWrite() // Fails only if the connection has ended.
		cancel()
	})
	l.readDatagrams(ctx, conn, path, receiver, idleTimeout)
	stopTimeout()
	cancel()
	closeConnection()
	writer.Wait()
}

// writeQueue returns after an error, or once it has written what was queued before the end of ctx.
func (l *tcpLink) writeQueue(ctx context.Context, conn net.Conn) {
	var batch []byte
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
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

func (l *tcpLink) readDatagrams(ctx context.Context, conn net.Conn, path Path, receiver *Conn, idleTimeout time.Duration) {
	var deframer Deframer
	buffer := make([]byte, 2*MaxReceiveSize)
	deadline := time.Now().Add(min(tcpFirstReadTimeout, idleTimeout))
	deliver := func(datagram []byte) {
		deadline = time.Now().Add(idleTimeout)
		if l.onInput != nil {
			l.onInput()
		}
		received := Datagram{Path: path, Data: copyToInboxBuffer(datagram), ReceiveTime: time.Now(), Receiver: receiver}
		select {
		case receiver.inbox <- received:
		default:
			// Blocking here applies TCP flow control to the sender instead of dropping its datagram.
			select {
			case receiver.inbox <- received:
			case <-ctx.Done():
			}
		}
		receiver.Wake()
	}
	for conn.SetReadDeadline(deadline) == nil {
		size, err := conn.Read(buffer)
		if deframer.AddBytes(buffer[:size], deliver) != nil || err != nil {
			return
		}
	}
}

// tcpSessionTimeout is how long an outbound SRTP or SRTCP packet protects a connection from eviction. A relay sends
// those only to an authenticated session, with a keepalive every 200 ms, and gives up on a silent viewer after 5 s.
const tcpSessionTimeout = 5 * time.Second

// tcpSlots limits the accepted connections, and evicts those without a session. It is safe for concurrent use.
type tcpSlots struct {
	capacity int
	mutex    sync.Mutex
	queue    list.List // Of tcpSlot. The next candidate for eviction is first.
}

type tcpSlot struct {
	link            *tcpLink
	closeConnection context.CancelFunc
}

// acquireSlot returns nil if every connection carries a session.
func (s *tcpSlots) acquireSlot(now time.Time, slot tcpSlot) *list.Element {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue.Len() == s.capacity && !s.evictConnection(now) {
		return nil
	}
	return s.queue.PushBack(slot)
}

// evictConnection is a second-chance FIFO: it moves the connections with a session to the back, and closes the first without.
func (s *tcpSlots) evictConnection(now time.Time) bool {
	for range s.queue.Len() {
		element := s.queue.Front()
		if slot := element.Value.(tcpSlot); !slot.link.hasSession(now) {
			s.queue.Remove(element)
			slot.closeConnection()
			return true
		}
		s.queue.MoveToBack(element)
	}
	return false
}

// releaseSlot has no effect on an evicted element.
func (s *tcpSlots) releaseSlot(element *list.Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.Remove(element)
}
