package udpio

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// moderatedPoller waits for a socket at most once per interval. The runtime's poller would wake a thread
// for every datagram, whether or not a goroutine waits, so it watches only an epoll instance in which the
// socket is armed for one event at a time. See journal/forwarding.md.
type moderatedPoller struct {
	*os.File // The epoll instance. Its reference count also keeps Close from releasing a socket in use.
	raw      syscall.RawConn
	socket   int
	timer    *kernelTimer

	interval     *time.Duration
	lastWakeTime time.Time
	isBusy       bool

	// The closures are created once and take their argument from a field, so that a call does not allocate.
	operation, runOperation func(fd uintptr)
	tryRead, readOrArm      func(fd uintptr) bool
}

// moderateWakeups moves the socket to a moderatedPoller, and closes udp.
func (s *socket) moderateWakeups(udp *net.UDPConn, interval *time.Duration) (poller, error) {
	timer, err := newKernelTimer()
	if err != nil {
		return nil, err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, timer.Close())
	}
	err = unix.SetNonblock(epoll, true)
	p := &moderatedPoller{File: os.NewFile(uintptr(epoll), "epoll"), socket: -1, timer: timer, interval: interval}
	p.raw, _ = p.SyscallConn() // Fails only for a nil file.
	err = errors.Join(err, controlSocket(s.raw, func(fd int) (err error) {
		if p.socket, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err != nil {
			return err
		}
		return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, p.socket, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	}))
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.runOperation = func(uintptr) { p.operation(uintptr(p.socket)) }
	p.readOrArm = func(epoll uintptr) bool {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		return p.tryRead(uintptr(p.socket)) || unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, p.socket, &event) != nil
	}
	s.raw = p
	s.moderated = p
	s.controlConcurrently = func(operation func(fd uintptr)) error {
		return p.raw.Control(func(uintptr) { operation(uintptr(p.socket)) })
	}
	return p, udp.Close()
}

// Control calls operation with the socket.
func (p *moderatedPoller) Control(operation func(fd uintptr)) error {
	p.operation = operation
	return p.raw.Control(p.runOperation)
}

// sleepIfBusy sleeps for the rest of the wake interval while wake-ups are frequent, and reports whether they are.
func (s *socket) sleepIfBusy() bool {
	p := s.moderated
	if p == nil || !p.isBusy {
		return false
	}
	if delay := *p.interval - time.Since(p.lastWakeTime); delay > 0 {
		p.timer.sleep(delay)
	}
	p.lastWakeTime = time.Now()
	return true
}

// Read calls tryRead until it returns true or the deadline passes.
func (p *moderatedPoller) Read(tryRead func(fd uintptr) bool) error {
	p.tryRead = tryRead
	waitStartTime := time.Now()
	err := p.raw.Read(p.readOrArm)
	p.lastWakeTime = time.Now()
	p.isBusy = p.lastWakeTime.Sub(waitStartTime) < *p.interval/4
	return err
}

// Close ends a Read in progress and closes the socket.
func (p *moderatedPoller) Close() error {
	if err := p.File.Close(); err != nil {
		return err
	}
	return errors.Join(p.timer.Close(), unix.Close(p.socket))
}
