package proxy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

const (
	tcpReadSize = 64 << 10
	// tcpQueueLength reads may be in flight each way before the sender blocks.
	tcpQueueLength = 256
	// retransmissionDelay is added to a round trip for data that is lost once.
	retransmissionDelay   = 200 * time.Millisecond
	partitionPollInterval = 5 * time.Millisecond
)

// ListenTCP forwards connections to target until ctx ends, and returns its address. A blocked path
// holds data, new connections and closes until it is open again, as TCP's retransmissions would.
func ListenTCP(ctx context.Context, target netip.AddrPort, seed uint64, getConditions func(*rand.Rand) Conditions) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(anyLoopbackPort))
	if err != nil {
		return netip.AddrPort{}, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		seeds := rand.NewPCG(seed, 0)
		newPath := func() *tcpPath {
			return &tcpPath{getConditions, rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))}
		}
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(ctx, client, target, newPath(), newPath())
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

// tcpPath is one direction of a connection.
type tcpPath struct {
	getConditions func(*rand.Rand) Conditions
	random        *rand.Rand
}

func forwardConnection(ctx context.Context, client net.Conn, target netip.AddrPort, requests, responses *tcpPath) {
	defer client.Close()
	requests.waitUntilOpen(ctx, requests.random)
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

func (p *tcpPath) waitUntilOpen(ctx context.Context, random *rand.Rand) {
	for p.getConditions(random).Blocked && ctx.Err() == nil {
		time.Sleep(partitionPollInterval)
	}
}

// copyData calls finish once the end of source has crossed the path.
func (p *tcpPath) copyData(ctx context.Context, finish func(), destination, source net.Conn) {
	defer finish()
	queue, writerRandom := make(chan delayedData, tcpQueueLength), rand.New(rand.NewPCG(p.random.Uint64(), 0))
	go p.readData(ctx, source, queue)
	runDelayLine(ctx, queue, func(data []byte) {
		p.waitUntilOpen(ctx, writerRandom)
		_, _ = destination.Write(data) // The opposite direction reads the failure.
	})
	p.waitUntilOpen(ctx, writerRandom)
}

func (p *tcpPath) readData(ctx context.Context, source net.Conn, queue chan<- delayedData) {
	defer close(queue)
	buffer := make([]byte, tcpReadSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		conditions := p.getConditions(p.random)
		if conditions.drawLoss(p.random) {
			conditions.Delay += 2*conditions.Delay + retransmissionDelay
		}
		select {
		case queue <- delayedData{time.Now().Add(conditions.Delay), bytes.Clone(buffer[:size])}:
		case <-ctx.Done():
			return
		}
	}
}
