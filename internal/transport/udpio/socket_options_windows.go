package udpio

import (
	"errors"
	"fmt"
	"syscall"
)

// enablePortReuse fails: Windows runs only the SDK, and has no SO_REUSEPORT for a relay's shards.
func enablePortReuse(_, _ string, _ syscall.RawConn) error {
	return fmt.Errorf("SO_REUSEPORT on Windows: %w", errors.ErrUnsupported)
}
