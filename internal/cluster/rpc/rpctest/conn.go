package rpctest

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// conn is one end of a TCP connection with an unlimited buffer. It has no addresses and no deadlines.
type conn struct {
	net.Conn
	node *Node
	peer *conn
	// ctx ends when this end is closed, or its node dies.
	ctx    context.Context
	cancel context.CancelFunc

	arrival  chan struct{}
	mutex    sync.Mutex
	segments []segment
}

// segment is one write of the peer. Without data, it is the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
	// isDelivered is set if the link worked at the write.
	isDelivered bool
}

func newConnPair(first, second *Node) (*conn, *conn) {
	newConn := func(node *Node) *conn {
		c := &conn{node: node, arrival: make(chan struct{}, 1)}
		c.ctx, c.cancel = context.WithCancel(node.ctx)
		return c
	}
	local, remote := newConn(first), newConn(second)
	local.peer, remote.peer = remote, local
	return local, remote
}

func (c *conn) Write(data []byte) (int, error) {
	if c.node.WaitWhilePaused(c.ctx); c.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	c.node.SentByteCount.Add(int64(len(data)))
	c.node.SentMessageCount.Add(1)
	if len(data) > 0 {
		c.sendSegment(slices.Clone(data))
	}
	return len(data), nil
}

func (c *conn) sendSegment(data []byte) {
	peer := c.peer
	sent := segment{data, time.Now().Add(c.node.getDelay(peer.node)), c.node.isConnected(peer.node)}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.segments = append(peer.segments, sent)
	select {
	case peer.arrival <- struct{}{}:
	default:
	}
}

func (c *conn) Read(buffer []byte) (int, error) {
	for {
		if c.node.WaitWhilePaused(c.ctx); c.ctx.Err() != nil {
			return 0, net.ErrClosed
		}
		size, wait, err := c.takeData(buffer)
		if size > 0 || err != nil {
			return size, err
		}
		select {
		case <-c.ctx.Done():
		case <-c.arrival:
		case <-wait:
		}
	}
}

// takeData returns data, the end of the stream, or when to try again. wait is nil if no segment is in flight.
func (c *conn) takeData(buffer []byte) (size int, wait <-chan time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.segments) == 0 {
		return 0, nil, nil
	}
	next := &c.segments[0]
	switch delay := time.Until(next.arrivalTime); {
	case delay > 0:
		return 0, time.After(delay), nil
	case !next.isDelivered && !c.node.isConnected(c.peer.node):
		return 0, time.After(retransmissionInterval), nil
	case next.data == nil:
		return 0, nil, io.EOF
	}
	size = copy(buffer, next.data)
	if next.data = next.data[size:]; len(next.data) == 0 {
		c.segments = c.segments[1:]
	}
	return size, nil, nil
}

func (c *conn) Close() error {
	if c.ctx.Err() == nil {
		c.cancel()
		c.sendSegment(nil)
	}
	return nil
}
