package proxy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/system"
)

const (
	tcpReadSize = 64 << 10
	// tcpQueueLength reads may be in flight each way before the sender blocks.
	tcpQueueLength = 256
	// retransmissionDelay is added to a round trip for data that is lost once.
	retransmissionDelay   = 200 * time.Millisecond
	partitionPollInterval = 5 * time.Millisecond
	// timerSlack is how late a Go timer can be. The rest of a delay blocks a thread instead.
	timerSlack = 2 * time.Millisecond
)

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

// TCPPath returns the present conditions of one connection. Several goroutines call it.
type TCPPath func(*rand.Rand) Conditions

// TCPGroup is a set of TCP proxies with common statistics. The zero value is ready for use.
type TCPGroup struct {
	mutex      sync.Mutex
	statistics emulator.Statistics
}

// Statistics returns the delays from the due time of data to its forwarding, since the start.
func (g *TCPGroup) Statistics() *emulator.Statistics {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return new(g.statistics)
}

func (g *TCPGroup) addLag(lag time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.statistics.AddLag(lag)
}

// Listen forwards connections to target until ctx ends, and returns its address. findPath is called once for
// each connection. A blocked path holds data, new connections and closes until it is open again, as TCP's
// retransmissions would.
func (g *TCPGroup) Listen(
	ctx context.Context, target netip.AddrPort, seed uint64, findPath func(client net.Conn) TCPPath,
) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(anyLoopbackPort))
	if err != nil {
		return netip.AddrPort{}, err
	}
	go g.Serve(ctx, listener, target, seed, findPath)
	return listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

// Serve is Listen on a given listener. It closes the listener and returns when ctx ends.
func (g *TCPGroup) Serve(
	ctx context.Context, listener net.Listener, target netip.AddrPort, seed uint64, findPath func(net.Conn) TCPPath,
) {
	context.AfterFunc(ctx, func() { listener.Close() })
	seeds := rand.NewPCG(seed, 0)
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())) }
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		path := findPath(client)
		requests := &tcpDirection{g, path, newRandom(), newRandom()}
		responses := &tcpDirection{g, path, newRandom(), newRandom()}
		go forwardConnection(ctx, client, target, requests, responses)
	}
}

// tcpDirection is one direction of a connection.
type tcpDirection struct {
	group                      *TCPGroup
	getConditions              TCPPath
	readerRandom, writerRandom *rand.Rand
}

type delayedData struct {
	dueTime time.Time
	data    []byte
}

func forwardConnection(ctx context.Context, client net.Conn, target netip.AddrPort, requests, responses *tcpDirection) {
	defer client.Close()
	requests.waitUntilOpen(ctx)
	server, err := new(net.Dialer).DialContext(ctx, "tcp4", target.String())
	if err != nil {
		return
	}
	defer server.Close()
	ctx, cancel := context.WithCancel(ctx)
	go requests.copyData(ctx, cancel, server, client)
	go responses.copyData(ctx, cancel, client, server)
	<-ctx.Done()
}

func (d *tcpDirection) waitUntilOpen(ctx context.Context) (wasBlocked bool) {
	for d.getConditions(d.writerRandom).Blocked && ctx.Err() == nil {
		wasBlocked = true
		time.Sleep(partitionPollInterval)
	}
	return wasBlocked
}

// copyData calls finish once the end of source has crossed the path.
func (d *tcpDirection) copyData(ctx context.Context, finish func(), destination, source net.Conn) {
	defer finish()
	queue := make(chan delayedData, tcpQueueLength)
	go d.readData(ctx, source, queue)
	// Data is not due before earlier data, nor before the end of a partition.
	var dueTime time.Time
	for item := range queue {
		if item.dueTime.After(dueTime) {
			dueTime = item.dueTime
		}
		time.Sleep(time.Until(dueTime) - timerSlack)
		system.SleepUntil(dueTime)
		d.group.addLag(time.Since(dueTime))
		if wasBlocked := d.waitUntilOpen(ctx); wasBlocked {
			dueTime = time.Now()
		}
		_, _ = destination.Write(item.data) // The opposite direction reads the failure.
	}
	d.waitUntilOpen(ctx)
}

func (d *tcpDirection) readData(ctx context.Context, source net.Conn, queue chan<- delayedData) {
	defer close(queue)
	buffer := make([]byte, tcpReadSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		conditions := d.getConditions(d.readerRandom)
		if conditions.Traffic != nil && !conditions.Blocked {
			conditions.Traffic.TCPBytes.Add(int64(size))
		}
		if conditions.drawLoss(d.readerRandom) {
			conditions.Delay += 2*conditions.Delay + retransmissionDelay
		}
		select {
		case queue <- delayedData{time.Now().Add(conditions.Delay), bytes.Clone(buffer[:size])}:
		case <-ctx.Done():
			return
		}
	}
}
