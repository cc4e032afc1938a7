//go:build unix

package udpio

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// rawConn is the part of syscall.RawConn that this package uses.
type rawConn interface {
	Control(operation func(fd uintptr)) error
	Read(tryRead func(fd uintptr) bool) error
}

func controlSocket(raw rawConn, operation func(fd int) error) error {
	var operationErr error
	err := raw.Control(func(fd uintptr) { operationErr = operation(int(fd)) })
	return errors.Join(err, operationErr)
}

func enableOption(raw syscall.RawConn, level, option int) error {
	return controlSocket(raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, 1) })
}

func enablePortReuse(_, _ string, raw syscall.RawConn) error {
	return enableOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT)
}
