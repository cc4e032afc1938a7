package main

import (
	"encoding/binary"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socketSender sends one GSO message per destination with sendmmsg, as the relay does.
type socketSender struct {
	descriptor int
	payloads   []byte
	// messages is an array of struct mmsghdr.
	messages [batchSize]struct {
		header unix.Msghdr
		_      uint32
	}
	vectors   [batchSize]unix.Iovec
	addresses [batchSize]unix.RawSockaddrInet4
	control   struct {
		header      unix.Cmsghdr
		segmentSize uint16
	}
}

func openSocketSender(owner *resources) (s *socketSender, err error) {
	s = &socketSender{}
	if s.descriptor, err = owner.openSocket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0); err != nil {
		return nil, err
	}
	if s.payloads, err = owner.allocatePages(batchSize * datagramSize); err != nil {
		return nil, err
	}
	s.control.header, s.control.segmentSize = unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, datagramSize
	s.control.header.SetLen(unix.CmsgLen(2))
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, udpPort))
	for index := range s.messages {
		s.addresses[index] = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port}
		s.messages[index].header = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&s.addresses[index])), Namelen: unix.SizeofSockaddrInet4,
			Iov: &s.vectors[index], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control)),
		}
	}
	return s, unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferSize)
}

func (s *socketSender) getPayload(datagramIndex int) []byte {
	return s.payloads[datagramIndex*datagramSize:][:datagramSize]
}

// prepareMessages returns the number of elements of s.messages that describe b.
func (s *socketSender) prepareMessages(b batch) int {
	messageCount, controlSize := batchSize/b.segmentCount, 0
	if b.segmentCount > 1 {
		controlSize = unix.CmsgSpace(2)
	}
	for index := range messageCount {
		s.addresses[index].Addr = b.getDestination(index * b.segmentCount)
		s.vectors[index].Base = &s.getPayload(index * b.segmentCount)[0]
		s.vectors[index].SetLen(b.segmentCount * datagramSize)
		s.messages[index].header.SetControllen(controlSize)
	}
	return messageCount
}

func (s *socketSender) sendBatch(b batch) error {
	for unsent := s.messages[:s.prepareMessages(b)]; len(unsent) > 0; {
		sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&unsent[0])), uintptr(len(unsent)), 0, 0, 0)
		if errno != 0 {
			return os.NewSyscallError("sendmmsg", errno)
		}
		unsent = unsent[sentCount:]
	}
	return nil
}
