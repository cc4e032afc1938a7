package processors

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// After each blocking system call of an idle process, the runtime's monitor thread polls every 20 µs. Timer slack
// lengthens those sleeps, and does not apply to the sockets' timerfd. With a second processor it would also lengthen
// the scheduler's sleep of 3 µs before it steals a goroutine.
const singleProcessorTimerSlack = 2 * time.Millisecond

// defaultTimerSlack is the kernel's.
const defaultTimerSlack = 50 * time.Microsecond

var timerSlack = defaultTimerSlack

func adaptTimerSlack(processorCount int) {
	slack := defaultTimerSlack
	if processorCount == 1 {
		slack = singleProcessorTimerSlack
	}
	if slack != timerSlack {
		timerSlack = slack
		// This fails in a binary that uses cgo, which then only needs more CPU time.
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	}
}
