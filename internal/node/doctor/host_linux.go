package doctor

import (
	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// probeSocketOption sets an option on an unbound UDP socket, and returns the value in effect.
func probeSocketOption(level, option, value int) (int, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptInt(descriptor, level, option, value); err != nil {
		return 0, err
	}
	return unix.GetsockoptInt(descriptor, level, option)
}

func probeGSO() error {
	_, err := probeSocketOption(unix.SOL_UDP, unix.UDP_SEGMENT, 1200)
	return err
}

func checkSocketBuffers() error {
	var sizes [2]int
	for index, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF} {
		size, err := probeSocketOption(unix.SOL_SOCKET, option, udpio.SocketBufferSize)
		if err != nil {
			return err
		}
		sizes[index] = size / 2 // Linux reports twice the granted size: see socket(7).
	}
	if min(sizes[0], sizes[1]) < udpio.SocketBufferSize {
		return newWarning("limited to %d bytes for receiving and %d for sending, so bursts are dropped: run `sysctl -w net.core.rmem_max=%[3]d net.core.wmem_max=%[3]d`",
			sizes[0], sizes[1], udpio.SocketBufferSize)
	}
	return nil
}
