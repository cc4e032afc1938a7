package udpio

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// monotonicGridOrigin is gridOrigin on CLOCK_MONOTONIC, or slightly later, so that no timer expires early.
var monotonicGridOrigin = func() time.Duration {
	elapsed := time.Since(gridOrigin)
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Fails only for an unknown clock.
	return time.Duration(now.Nano()) - elapsed
}()

// gridPoller waits as a wakeSchedule says. The runtime's poller would wake a thread for every datagram, whether or not
// a goroutine waits, so it watches only an epoll instance, which holds a timerfd and the sockets that are not polled.
// A runtime timer would wake three threads, and a system call that is not raw wakes the runtime's monitor thread.
type gridPoller struct {
	*os.File // The epoll instance. Its reference count also keeps Close from releasing a descriptor in use.
	raw      syscall.RawConn
	timer    int
	sockets  []*polledSocket

	wakeTime, timerTime gridTime
	hasWaited           bool
	err                 error
	// armOrFinish is created once, so that a wait does not allocate.
	armOrFinish func(epoll uintptr) bool
}

// polledSocket is a descriptor that the runtime's poller does not watch.
type polledSocket struct {
	poller               *gridPoller
	descriptor           int
	isWatched, mustWatch bool
	// runOperation is created once and takes its argument from a field, so that a call does not allocate.
	operation, runOperation func(fd uintptr)
}

// newGridPoller takes over sockets.
func newGridPoller(sockets []*socket) (*gridPoller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	nonblockErr := unix.SetNonblock(epoll, true)
	p := &gridPoller{File: os.NewFile(uintptr(epoll), "epoll"), timerTime: noWakeTime}
	p.raw, _ = p.SyscallConn() // Fails only for a nil file.
	p.armOrFinish = p.armOnce
	p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err = errors.Join(nonblockErr, err, setWatched(uintptr(epoll), p.timer, true))
	for _, s := range sockets {
		err = errors.Join(err, p.addSocket(s))
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *gridPoller) addSocket(s *socket) error {
	added := &polledSocket{poller: p}
	added.runOperation = func(uintptr) { added.operation(uintptr(added.descriptor)) }
	err := controlSocket(s.raw, func(fd int) (err error) {
		added.descriptor, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return err
	}
	p.sockets = append(p.sockets, added)
	s.control = added.control
	s.controlConcurrently = func(operation func(fd uintptr)) error {
		return p.raw.Control(func(uintptr) { operation(uintptr(added.descriptor)) })
	}
	return s.udp.Close()
}

func (s *polledSocket) control(operation func(fd uintptr)) error {
	s.operation = operation
	return s.poller.raw.Control(s.runOperation)
}

// waitUntil returns at wakeTime, at the read deadline, or when a socket that is not polled at readTime has a datagram.
func (p *gridPoller) waitUntil(wakeTime, readTime gridTime, schedule *wakeSchedule) error {
	for index, s := range p.sockets {
		s.mustWatch = !schedule.activities[index].isPolled(readTime)
	}
	p.wakeTime, p.hasWaited, p.err = wakeTime, false, nil
	if err := p.raw.Read(p.armOrFinish); err != nil {
		return err
	}
	return p.err
}

// armOnce reports whether the wait has ended.
func (p *gridPoller) armOnce(epoll uintptr) bool {
	if p.hasWaited {
		return true
	}
	p.hasWaited = true
	p.err = p.setTimer()
	for _, s := range p.sockets {
		// EPOLLONESHOT is no substitute: a socket stays armed until epoll_wait on this instance has returned it.
		if s.isWatched != s.mustWatch && p.err == nil {
			s.isWatched, p.err = s.mustWatch, setWatched(epoll, s.descriptor, s.mustWatch)
		}
	}
	// The runtime has discarded the events from before this Read.
	var event unix.EpollEvent
	readyCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return readyCount != 0 || p.err != nil
}

// setTimer also clears an expiration, unless it is that of wakeTime.
func (p *gridPoller) setTimer() error {
	if p.timerTime == p.wakeTime {
		return nil
	}
	var setting unix.ItimerSpec
	if p.timerTime = p.wakeTime; p.wakeTime != noWakeTime {
		setting.Value = unix.NsecToTimespec(int64(monotonicGridOrigin + p.wakeTime))
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), unix.TFD_TIMER_ABSTIME,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return convertErrno("timerfd_settime", errno)
}

func setWatched(epoll uintptr, descriptor int, isWatched bool) error {
	operation, event := uintptr(unix.EPOLL_CTL_DEL), unix.EpollEvent{Events: unix.EPOLLIN}
	if isWatched {
		operation = unix.EPOLL_CTL_ADD
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, operation, uintptr(descriptor),
		uintptr(unsafe.Pointer(&event)), 0, 0)
	return convertErrno("epoll_ctl", errno)
}

func convertErrno(callName string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(callName, errno)
}

// Close ends a wait in progress and closes the sockets.
func (p *gridPoller) Close() error {
	if err := p.File.Close(); err != nil {
		return err
	}
	err := unix.Close(p.timer)
	for _, s := range p.sockets {
		err = errors.Join(err, unix.Close(s.descriptor))
	}
	return err
}
