package store

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A connection carries frames over mutual TLS: a 4-byte size and a message. An empty frame is a keepalive.
const (
	maxFrameSize      = 2 << 20
	maxQueuedBytes    = maxPendingCalls * callSize
	keepaliveInterval = 500 * time.Millisecond
	// idleTimeout detects a peer that died without a FIN or an RST.
	idleTimeout = 4 * keepaliveInterval
	// redialInterval is the mean delay between connection attempts.
	redialInterval = 50 * time.Millisecond
)

// wakeSignal wakes one goroutine. Signals coalesce.
type wakeSignal chan struct{}

func newWakeSignal() wakeSignal { return make(wakeSignal, 1) }

func (w wakeSignal) notifyWaiter() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// sendQueue holds the frames for one connection. It never blocks, and drops messages when it is full.
type sendQueue struct {
	wake      wakeSignal
	mutex     sync.Mutex
	frames    []byte
	dropCount uint64
}

func newSendQueue() *sendQueue { return &sendQueue{wake: newWakeSignal()} }

func (q *sendQueue) enqueueMessage(message []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) > maxQueuedBytes {
		q.dropCount++
		return
	}
	q.frames = append(byteOrder.AppendUint32(q.frames, uint32(len(message))), message...)
	q.wake.notifyWaiter()
}

// takeFrames returns the queued frames, and reuses spare for later ones.
func (q *sendQueue) takeFrames(spare []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames := q.frames
	q.frames = spare[:0]
	return frames
}

func (q *sendQueue) getDropCount() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.dropCount
}

// exchangeFrames runs a connection until it fails or ctx ends, and closes it. handleMessage owns its argument.
func exchangeFrames(ctx context.Context, conn *tls.Conn, queue *sendQueue, handleMessage func([]byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return readFrames(conn, handleMessage) })
	group.Go(func() error { return writeFrames(ctx, conn, queue) })
	<-ctx.Done()
	conn.NetConn().Close() // tls.Conn.Close would wait to send an alert to a dead peer.
	return group.Wait()
}

func readFrames(conn net.Conn, handleMessage func([]byte) error) error {
	reader := bufio.NewReader(conn)
	var header [4]byte
	for {
		if err := conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
			return err
		}
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		size := byteOrder.Uint32(header[:])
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

func writeFrames(ctx context.Context, conn net.Conn, queue *sendQueue) error {
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	var frames []byte
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-keepalive.C:
			queue.enqueueMessage(nil)
		case <-queue.wake:
			frames = queue.takeFrames(frames)
			if _, err := conn.Write(frames); err != nil {
				return err
			}
		}
	}
}

// replicaLink keeps a connection to one replica open.
type replicaLink struct {
	address   string
	tlsConfig *tls.Config
	logger    *slog.Logger
	queue     *sendQueue
	// onDialed reports each connection attempt. Messages queued earlier have been discarded.
	onDialed      func(isConnected bool)
	handleMessage func(message []byte) error
}

func (l *replicaLink) maintainConnection(ctx context.Context) {
	const warningInterval = 10 * time.Second
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: idleTimeout}, Config: l.tlsConfig}
	var lastWarningTime time.Time
	for ctx.Err() == nil {
		redial := time.After(redialInterval/2 + rand.N(redialInterval))
		conn, err := dialer.DialContext(ctx, "tcp", l.address)
		l.queue.takeFrames(nil)
		l.onDialed(err == nil)
		if err == nil {
			err = exchangeFrames(ctx, conn.(*tls.Conn), l.queue, l.handleMessage)
		}
		if ctx.Err() == nil && time.Since(lastWarningTime) > warningInterval {
			lastWarningTime = time.Now()
			l.logger.Warn("no connection to store replica", "address", l.address, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-redial:
		}
	}
}
