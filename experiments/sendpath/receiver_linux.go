package main

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const socketBufferSize = 8 << 20

// A receiver is one socket for all destinations. It has no UDP_GRO and never blocks, so a send
// includes segmentation and no wake-up.
type receiver struct {
	descriptor int
	timeout    time.Duration
	header     unix.Msghdr
	vector     unix.Iovec
	control    struct {
		header      unix.Cmsghdr
		information unix.Inet4Pktinfo
	}
	payload         [datagramSize + 1]byte
	expectedPayload [datagramSize]byte
}

func openReceiver(owner *resources) (*receiver, error) {
	descriptor, err := owner.openSocket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	r := &receiver{descriptor: descriptor, timeout: 5 * time.Second}
	r.vector = unix.Iovec{Base: &r.payload[0], Len: datagramSize + 1}
	r.header = unix.Msghdr{Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
	return r, errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferSize),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Port: udpPort}),
	)
}

// receiveDatagram avoids unix.Recvmsg, whose allocations would add garbage collection to the samples.
func (r *receiver) receiveDatagram(deadline time.Time) ([]byte, error) {
	for {
		r.header.SetControllen(int(unsafe.Sizeof(r.control)))
		size, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(r.descriptor), uintptr(unsafe.Pointer(&r.header)), 0)
		if errno == 0 {
			return r.payload[:size], nil
		}
		if errno != unix.EAGAIN || time.Now().After(deadline) {
			return nil, errno
		}
	}
}

// verifyBatch checks the order, destination address and contents of every datagram.
func (r *receiver) verifyBatch(b batch) error {
	deadline := time.Now().Add(r.timeout)
	for index := range batchSize {
		sequence := b.firstSequence + index
		payload, err := r.receiveDatagram(deadline)
		if err != nil {
			return fmt.Errorf("datagram %d was not received within %v: %w", sequence, r.timeout, err)
		}
		if b.writePayload(index, r.expectedPayload[:]); !bytes.Equal(payload, r.expectedPayload[:]) {
			return fmt.Errorf("datagram %d has an unexpected payload of %d bytes", sequence, len(payload))
		}
		if actual, expected := r.control.information.Addr, b.getDestination(index); actual != expected {
			return fmt.Errorf("datagram %d has destination %v, expected %v", sequence, actual, expected)
		}
	}
	return nil
}
