package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	chunkSize         = 2048
	completionTimeout = 5 * time.Second
)

// An xdpSender writes whole Ethernet frames to an AF_XDP socket. It uses copy mode, because veth has
// no zero-copy support. The UDP checksum is zero, which IPv4 permits.
type xdpSender struct {
	descriptor  int
	chunks      []byte
	header      [frameHeaderSize]byte
	transmits   ring[unix.XDPDesc]
	completions ring[uint64]
}

func openXDPSender(owner *resources, l *link) (_ sender, err error) {
	s := &xdpSender{header: newFrameHeader(l.nextHopMAC)}
	if s.descriptor, err = owner.openSocket(unix.AF_XDP, unix.SOCK_RAW, 0); err != nil {
		return nil, err
	}
	if s.chunks, err = owner.allocatePages(ringSize * chunkSize); err != nil {
		return nil, err
	}
	region := unix.XDPUmemReg{Addr: uint64(uintptr(unsafe.Pointer(&s.chunks[0]))), Len: ringSize * chunkSize, Size: chunkSize}
	if err := errors.Join(
		unix.SetsockoptString(s.descriptor, unix.SOL_XDP, unix.XDP_UMEM_REG, string(encodeFields(region))),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_UMEM_FILL_RING, ringSize),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_UMEM_COMPLETION_RING, ringSize),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_TX_RING, ringSize),
	); err != nil {
		return nil, os.NewSyscallError("setsockopt", err)
	}
	var offsets unix.XDPMmapOffsets
	size := uint32(unsafe.Sizeof(offsets))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS,
		uintptr(unsafe.Pointer(&offsets)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return nil, os.NewSyscallError("getsockopt", errno)
	}
	if s.transmits, err = mapXDPRing[unix.XDPDesc](owner, s.descriptor, unix.XDP_PGOFF_TX_RING, offsets.Tx); err != nil {
		return nil, err
	}
	if s.completions, err = mapXDPRing[uint64](owner, s.descriptor, unix.XDP_UMEM_PGOFF_COMPLETION_RING, offsets.Cr); err != nil {
		return nil, err
	}
	return s, os.NewSyscallError("bind", unix.Bind(s.descriptor, &unix.SockaddrXDP{Flags: unix.XDP_COPY, Ifindex: senderIndex}))
}

func mapXDPRing[Entry any](owner *resources, descriptor int, fileOffset int64, offsets unix.XDPRingOffset) (ring[Entry], error) {
	var entry Entry
	memory, err := owner.mapMemory(descriptor, fileOffset, int(offsets.Desc)+ringSize*int(unsafe.Sizeof(entry)), unix.MAP_SHARED)
	if err != nil {
		return ring[Entry]{}, err
	}
	return newRing[Entry](memory, offsets.Producer, offsets.Consumer, memory[offsets.Desc:], ringSize), nil
}

// newFrameHeader returns the headers without the destination IP address and the IP checksum.
func newFrameHeader(nextHopMAC [6]byte) (header [frameHeaderSize]byte) {
	copy(header[:], encodeFields(nextHopMAC, senderMAC))
	binary.BigEndian.PutUint16(header[12:], unix.ETH_P_IP)
	ip, udp := header[14:], header[34:]
	const versionAndLength, dontFragment, timeToLive = 0x45, 0x40, 64
	ip[0], ip[6], ip[8], ip[9] = versionAndLength, dontFragment, timeToLive, unix.IPPROTO_UDP
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)+datagramSize))
	copy(ip[12:], senderAddress[:])
	binary.BigEndian.PutUint16(udp, udpPort)
	binary.BigEndian.PutUint16(udp[2:], udpPort)
	binary.BigEndian.PutUint16(udp[4:], uint16(len(udp)+datagramSize))
	return header
}

func (s *xdpSender) setDestination(address [4]byte) {
	ip := s.header[14:34]
	copy(ip[16:], address[:])
	clear(ip[10:12])
	var sum uint32
	for offset := 0; offset < len(ip); offset += 2 {
		sum += uint32(binary.BigEndian.Uint16(ip[offset:]))
	}
	sum = sum&0xffff + sum>>16
	binary.BigEndian.PutUint16(ip[10:], ^uint16(sum+sum>>16))
}

func (s *xdpSender) getPayload(datagramIndex int) []byte {
	return s.chunks[datagramIndex*chunkSize+frameHeaderSize:][:datagramSize]
}

func (s *xdpSender) sendBatch(b batch) error {
	tail := s.transmits.producer.Load()
	for firstIndex := 0; firstIndex < batchSize; firstIndex += b.segmentCount {
		s.setDestination(b.getDestination(firstIndex))
		for index := firstIndex; index < firstIndex+b.segmentCount; index++ {
			copy(s.chunks[index*chunkSize:], s.header[:])
			*s.transmits.getEntry(tail + uint32(index)) = unix.XDPDesc{Addr: uint64(index * chunkSize), Len: frameHeaderSize + datagramSize}
		}
	}
	s.transmits.producer.Store(tail + batchSize)
	// In copy mode one call transmits a limited number of frames, and returns EAGAIN if more remain.
	for deadline := time.Now().Add(completionTimeout); s.completions.getPendingCount() < batchSize; {
		if time.Now().After(deadline) {
			return fmt.Errorf("AF_XDP completed %d frames in %v, expected %d", s.completions.getPendingCount(), completionTimeout, batchSize)
		}
		if _, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), 0, 0, unix.MSG_DONTWAIT, 0, 0); errno != 0 && errno != unix.EAGAIN {
			return os.NewSyscallError("sendto", errno)
		}
	}
	s.completions.consumer.Add(batchSize)
	return nil
}
