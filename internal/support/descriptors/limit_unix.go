//go:build unix

package descriptors

import (
	"math"
	"syscall"
)

// readLimit returns the soft limit, which the Go runtime has raised to the hard limit.
func readLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return limit.Cur
}
