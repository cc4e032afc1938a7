package emulator

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations of futex(2), with FUTEX_PRIVATE_FLAG.
const (
	futexWait = 128
	futexWake = 129
)

// sleeper is an interruptible sleep of a thread. The runtime's timers round short delays up to about 1 ms.
type sleeper struct {
	isWoken       atomic.Uint32
	ownsProcessor bool
}

// sleepUntil returns at deadline, or earlier if wake has been called since the previous return.
func (s *sleeper) sleepUntil(deadline time.Time) {
	for delay := time.Until(deadline); delay > 0 && s.isWoken.Load() == 0; delay = time.Until(deadline) {
		timeout := unix.NsecToTimespec(delay.Nanoseconds())
		// The loop's condition covers every result. The runtime's preemption signal also ends a raw call.
		if s.ownsProcessor {
			_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isWoken)), futexWait, 0,
				uintptr(unsafe.Pointer(&timeout)), 0, 0)
		} else {
			_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isWoken)), futexWait, 0,
				uintptr(unsafe.Pointer(&timeout)), 0, 0)
		}
	}
	s.isWoken.Store(0)
}

// wake is safe on any goroutine.
func (s *sleeper) wake() {
	if previous := s.isWoken.Swap(1); previous == 0 {
		_, _, _ = unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.isWoken)), futexWake, 1) // Cannot fail.
	}
}
