package udpio

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer lets a goroutine sleep on a timerfd. time.Sleep wakes the runtime's polling thread three times: to
// shorten its timeout, after the whole milliseconds, and after the rest. See journal/forwarding.md.
type kernelTimer struct {
	*os.File
	raw     syscall.RawConn
	setting unix.ItimerSpec
	isArmed bool
	// armOrFinish is created once, so that a sleep does not allocate.
	armOrFinish func(fd uintptr) bool
}

func newKernelTimer() (*kernelTimer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &kernelTimer{File: os.NewFile(uintptr(fd), "timerfd")}
	t.raw, _ = t.SyscallConn() // Fails only for a nil file.
	t.armOrFinish = func(fd uintptr) bool {
		if t.isArmed {
			return true
		}
		t.isArmed = true
		// Setting the timer also clears its count of expirations. A raw call does not wake the runtime's monitor.
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
		return errno != 0
	}
	return t, nil
}

// sleep requires a positive duration. Close ends it early.
func (t *kernelTimer) sleep(duration time.Duration) {
	t.setting.Value = unix.NsecToTimespec(duration.Nanoseconds())
	t.isArmed = false
	_ = t.raw.Read(t.armOrFinish) // Fails only when closed, which the socket's next call reports.
}
