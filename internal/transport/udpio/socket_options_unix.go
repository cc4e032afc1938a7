//go:build unix

package udpio

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func controlSocket(raw syscall.RawConn, operation func(fd int) error) error {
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
