// Package link carries the ticket store's messages over mutual TLS, with bounded queues and redialing.
package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// A connection carries frames over mutual TLS: a 4-byte size and a message. An empty frame is a keepalive.
const (
	maxFrameSize      = 2 << 20
	maxQueuedBytes    = protocol.MaxPendingCalls * protocol.CallSize
	KeepaliveInterval = 500 * time.Millisecond
	// idleTimeout detects a peer that died without a FIN or an RST.
	idleTimeout = 4 * KeepaliveInterval
	// redialInterval is the mean delay between connection attempts.
	redialInterval = 50 * time.Millisecond
	// servedIdleTimeout only frees a connection. A store has no delay meter, so it leaves the decision to the dialer.
	servedIdleTimeout = 10 * idleTimeout
)

// WakeSignal wakes one goroutine. Signals coalesce.
type WakeSignal chan struct{}

// NewWakeSignal returns a signal that is not set.
func NewWakeSignal() WakeSignal { return make(WakeSignal, 1) }

// NotifyWaiter sets the signal, and does not block.
func (w WakeSignal) NotifyWaiter() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// SendQueue holds the frames for one connection. It never blocks, and drops messages when it is full.
type SendQueue struct {
	wake      WakeSignal
	mutex     sync.Mutex
	frames    []byte
	dropCount uint64
}

// NewSendQueue returns an empty queue.
func NewSendQueue() *SendQueue { return &SendQueue{wake: NewWakeSignal()} }

// EnqueueMessage copies message into one frame.
func (q *SendQueue) EnqueueMessage(message []byte) { q.EnqueueMessages(message) }

// EnqueueMessages queues all messages as consecutive frames, or drops all.
func (q *SendQueue) EnqueueMessages(messages ...[]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) > maxQueuedBytes {
		q.dropCount++
		return
	}
	for _, message := range messages {
		q.frames = append(binary.BigEndian.AppendUint32(q.frames, uint32(len(message))), message...)
	}
	q.wake.NotifyWaiter()
}

// takeFrames returns the queued frames, and reuses spare for later ones.
func (q *SendQueue) takeFrames(spare []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames := q.frames
	q.frames = spare[:0]
	return frames
}

// GetDropCount returns how often the queue was full.
func (q *SendQueue) GetDropCount() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.dropCount
}

// ExchangeFrames runs a connection until it fails or ctx ends, and closes it. handleMessage owns its argument.
func ExchangeFrames(
	ctx context.Context,
	conn *tls.Conn,
	tlsConfig *tls.Config,
	queue *SendQueue,
	handleMessage func([]byte) error,
) error {
	input := new(netdelay.Meter).NewIdleReader(conn, servedIdleTimeout, func() { conn.NetConn().Close() })
	return exchangeFrames(ctx, conn, input, tlsConfig, queue, handleMessage)
}

func exchangeFrames(
	ctx context.Context, conn *tls.Conn, input io.Reader, tlsConfig *tls.Config, queue *SendQueue, handleMessage func([]byte) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return readFrames(input, handleMessage) })
	group.Go(func() error { return writeFrames(ctx, conn, queue) })
	go auth.CloseWhenUntrusted(ctx, conn, tlsConfig)
	<-ctx.Done()
	conn.NetConn().Close() // tls.Conn.Close would wait to send an alert to a dead peer.
	return group.Wait()
}

func readFrames(input io.Reader, handleMessage func([]byte) error) error {
	reader := bufio.NewReader(input)
	var header [4]byte
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size == 0 {
			continue
		}
		if size > maxFrameSize {
			return fmt.Errorf("store frame has %d bytes, expected at most %d", size, maxFrameSize)
		}
		message := make([]byte, size)
		if _, err := io.ReadFull(reader, message); err != nil {
			return err
		}
		if err := handleMessage(message); err != nil {
			return err
		}
	}
}

func writeFrames(ctx context.Context, conn net.Conn, queue *SendQueue) error {
	keepalive := periodic.After(KeepaliveInterval)
	var frames []byte
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-keepalive:
			keepalive = periodic.After(KeepaliveInterval)
			queue.EnqueueMessage(nil)
		case <-queue.wake:
			frames = queue.takeFrames(frames)
			if _, err := conn.Write(frames); err != nil {
				return err
			}
		}
	}
}

// Link keeps a connection to one replica open.
type Link struct {
	Address   string
	TLSConfig *tls.Config
	Logger    *slog.Logger
	Queue     *SendQueue
	// Delay, if set, extends the timeouts and the time between attempts.
	Delay *netdelay.Meter
	// OnDialed reports each connection attempt. Messages queued earlier have been discarded.
	OnDialed      func(isConnected bool)
	HandleMessage func(message []byte) error
}

// MaintainConnection dials, and redials after each failure, until ctx ends.
func (l *Link) MaintainConnection(ctx context.Context) {
	const warningInterval = 10 * time.Second
	dialer := tls.Dialer{Config: l.TLSConfig}
	var lastWarningTime time.Time
	for ctx.Err() == nil {
		interval := l.Delay.Extend(time.Now(), redialInterval, netdelay.DatagramRoundTrips)
		redial := time.After(interval/2 + rand.N(interval))
		dialContext, cancel := l.Delay.WithTimeout(ctx, idleTimeout, netdelay.ConnectionRoundTrips)
		conn, err := dialer.DialContext(dialContext, "tcp", l.Address)
		cancel()
		l.Queue.takeFrames(nil)
		l.OnDialed(err == nil)
		if err == nil {
			tlsConn := conn.(*tls.Conn)
			input := l.Delay.NewIdleReader(conn, idleTimeout, func() { tlsConn.NetConn().Close() })
			err = exchangeFrames(ctx, tlsConn, input, l.TLSConfig, l.Queue, l.HandleMessage)
		}
		if ctx.Err() == nil && time.Since(lastWarningTime) > warningInterval {
			lastWarningTime = time.Now()
			l.Logger.Warn("no connection to store replica", "address", l.Address, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-redial:
		}
	}
}
