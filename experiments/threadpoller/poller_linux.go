// Package threadpoller is a rejected way for a shard to wait: blocking system calls keep the runtime's
// monitor thread busy, which costs as much as the saved wake-ups. See journal/forwarding.md.
package threadpoller

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Poller waits for a socket on the calling thread, at most once per interval. The runtime's poller
// would wake a thread for every datagram, whether or not a goroutine waits. See journal/forwarding.md.
type Poller struct {
	interval     time.Duration
	lastWakeTime time.Time
	start        time.Time
	// deadline is an offset from start, or 0 for none.
	deadline            atomic.Int64
	isWaiting, isClosed atomic.Bool

	// mutex keeps Close from releasing the descriptors while they are in use.
	mutex         sync.RWMutex
	socket, event int
}

// New takes ownership of a non-blocking socket that the runtime's poller does not watch.
func New(socket int, interval time.Duration) (*Poller, error) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	return &Poller{interval: interval, start: time.Now(), socket: socket, event: event}, nil
}

// Control calls operation with the socket.
func (p *Poller) Control(operation func(fd uintptr)) error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.isClosed.Load() {
		return net.ErrClosed
	}
	operation(uintptr(p.socket))
	return nil
}

// Read calls tryRead until it returns true or the deadline passes.
func (p *Poller) Read(tryRead func(fd uintptr) bool) error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	defer func() { p.lastWakeTime = time.Now() }()
	if delay := p.interval - time.Since(p.lastWakeTime); delay > 0 {
		timeout := unix.NsecToTimespec(int64(delay))
		_ = unix.Nanosleep(&timeout, nil) // A signal only shortens the delay.
	}
	for !p.isClosed.Load() {
		if tryRead(uintptr(p.socket)) {
			return nil
		}
		if err := p.waitForEvent(); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return net.ErrClosed
}

func (p *Poller) waitForEvent() error {
	p.isWaiting.Store(true)
	defer p.isWaiting.Store(false)
	var timeout *unix.Timespec
	if deadline := time.Duration(p.deadline.Load()); deadline != 0 {
		remaining := deadline - time.Since(p.start)
		if remaining <= 0 {
			return os.ErrDeadlineExceeded
		}
		timeout = new(unix.NsecToTimespec(int64(remaining)))
	}
	events := [2]unix.PollFd{{Fd: int32(p.socket), Events: unix.POLLIN}, {Fd: int32(p.event), Events: unix.POLLIN}}
	_, err := unix.Ppoll(events[:], timeout, nil)
	if events[1].Revents != 0 {
		_, err = unix.Read(p.event, make([]byte, 8))
	}
	return err
}

func (p *Poller) signalEvent(uintptr) {
	_, _ = unix.Write(p.event, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Fails only if the event is already set.
}

// SetReadDeadline also applies to a Read in progress.
func (p *Poller) SetReadDeadline(deadline time.Time) error {
	var offset time.Duration
	if !deadline.IsZero() {
		offset = max(deadline.Sub(p.start), 1)
	}
	if p.deadline.Store(int64(offset)); p.isWaiting.Load() {
		return p.Control(p.signalEvent)
	}
	return nil
}

// Close ends a Read in progress and closes the socket.
func (p *Poller) Close() error {
	if p.isClosed.Swap(true) {
		return net.ErrClosed
	}
	p.signalEvent(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Join(unix.Close(p.socket), unix.Close(p.event))
}
