//go:build !wasm

package processors

import (
	"syscall"
	"time"
)

// ReadCPUTime returns the process's user and system time.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
