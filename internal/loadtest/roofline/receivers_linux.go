package roofline

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
)

// sockets holds the descriptors on which the viewers receive.
type sockets []int

func openSockets(layout Layout) (opened sockets, closeAll func(), err error) {
	if layout != SocketPerViewer {
		descriptor, err := emulator.OpenSocket()
		return sockets{descriptor}, func() { _ = unix.Close(descriptor) }, err
	}
	var conns []*net.UDPConn
	closeAll = func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
	}
	for range viewerCount {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: getViewerIP(len(conns))})
		if err != nil {
			closeAll()
			return nil, nil, fmt.Errorf("open receiving socket %d of %d: %w", len(conns)+1, viewerCount, err)
		}
		conns = append(conns, conn)
		raw, _ := conn.SyscallConn() // Both calls fail only for a closed socket.
		_ = raw.Control(func(descriptor uintptr) { opened = append(opened, int(descriptor)) })
	}
	return opened, closeAll, nil
}

// receiveAll reads an equal share of totalCount datagrams from each socket.
func (s sockets) receiveAll(totalCount int) error {
	for _, descriptor := range s {
		if err := receiveDatagrams(descriptor, totalCount/len(s)); err != nil {
			return err
		}
	}
	return nil
}

// moveToOtherCore returns a function that runs task on another goroutine and waits for it. Both goroutines
// spin, so that each keeps its own core.
func moveToOtherCore(task func() error) (run func() error, stop func()) {
	var isRequested, isStopped atomic.Bool
	var group sync.WaitGroup
	var err error
	yield := func() {
		if runtime.GOMAXPROCS(0) == 1 {
			runtime.Gosched()
		}
	}
	group.Go(func() {
		for ; !isStopped.Load(); yield() {
			if isRequested.Load() {
				err = task()
				isRequested.Store(false)
			}
		}
	})
	run = func() error {
		for isRequested.Store(true); isRequested.Load(); {
			yield()
		}
		return err
	}
	return run, func() { isStopped.Store(true); group.Wait() }
}

func receiveDatagrams(descriptor, count int) error {
	const timeoutMs = 5000
	var buffer [2 * datagramSize]byte
	for receivedCount := 0; receivedCount < count; {
		size, err := unix.Read(descriptor, buffer[:])
		switch {
		case errors.Is(err, unix.EAGAIN):
			if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, timeoutMs); readyCount == 0 && err == nil {
				return fmt.Errorf("received %d datagrams in %d ms, expected %d", receivedCount, timeoutMs, count)
			}
		case err != nil:
			return fmt.Errorf("receive a datagram: %w", err)
		case size != datagramSize:
			return fmt.Errorf("received a datagram of %d bytes, expected %d", size, datagramSize)
		default:
			receivedCount++
		}
	}
	return nil
}
