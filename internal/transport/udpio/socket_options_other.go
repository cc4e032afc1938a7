//go:build !unix

package udpio

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"
)

// enablePortReuse fails: Windows runs only the SDK, and WebAssembly only simulations.
func enablePortReuse(_, _ string, _ syscall.RawConn) error {
	return fmt.Errorf("SO_REUSEPORT on %s: %w", runtime.GOOS, errors.ErrUnsupported)
}
