package main

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants and structures of linux/io_uring.h.
const (
	opcodeSendmsg, opcodeSendmsgZeroCopy = 9, 48

	setupSubmitAll, setupSingleIssuer, setupDeferTaskRun = 1 << 7, 1 << 12, 1 << 13
	sendFixedBuffer, sendReportUsage                     = 1 << 2, 1 << 3
	completionHasMore, completionIsNotification          = 1 << 1, 1 << 3

	enterGetEvents          = 1
	registerBuffers         = 0
	submissionEntriesOffset = 0x10000000
)

type uringParameters struct {
	submissionCount, completionCount, flags uint32
	_                                       [7]uint32
	submission                              struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	completion                              struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

type submissionEntry struct {
	opcode, _  uint8
	sendFlags  uint16
	descriptor int32
	_, address uint64
	_          [5]uint64
}

type completionEntry struct {
	_      uint64
	result int32
	flags  uint32
}

// A uringSender submits the messages of a socketSender through io_uring.
type uringSender struct {
	*socketSender
	ringDescriptor uintptr
	template       submissionEntry
	submissions    ring[submissionEntry]
	completions    ring[completionEntry]
	// copiedCount is the number of zero-copy notifications that report a fallback to copying.
	notificationCount, copiedCount int
}

func openUringSender(owner *resources, opcode uint8, sendFlags uint16) (sender, error) {
	socket, err := openSocketSender(owner)
	if err != nil {
		return nil, err
	}
	parameters := uringParameters{flags: setupSubmitAll | setupSingleIssuer | setupDeferTaskRun}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringSize, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	owner.addDescriptor(int(descriptor))
	// One mapping holds both rings, and ends with the submission index array.
	memory, err := owner.mapMemory(int(descriptor), 0, int(parameters.submission.array)+4*ringSize, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	entryMemory, err := owner.mapMemory(int(descriptor), submissionEntriesOffset, ringSize*int(unsafe.Sizeof(submissionEntry{})), unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	for index := range uint32(ringSize) {
		copy(memory[parameters.submission.array+4*index:], encodeFields(index))
	}
	if sendFlags&sendFixedBuffer != 0 {
		vector := unix.Iovec{Base: &socket.payloads[0], Len: batchSize * datagramSize}
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, descriptor, registerBuffers, uintptr(unsafe.Pointer(&vector)), 1, 0, 0); errno != 0 {
			return nil, os.NewSyscallError("io_uring_register", errno)
		}
	}
	submission, completion := parameters.submission, parameters.completion
	return &uringSender{
		socketSender: socket, ringDescriptor: descriptor,
		template:    submissionEntry{opcode: opcode, sendFlags: sendFlags, descriptor: int32(socket.descriptor)},
		submissions: newRing[submissionEntry](memory, submission.tail, submission.head, entryMemory, parameters.submissionCount),
		completions: newRing[completionEntry](memory, completion.tail, completion.head, memory[completion.entries:], parameters.completionCount),
	}, nil
}

func (s *uringSender) sendBatch(b batch) error {
	pendingCount, tail := uint32(s.prepareMessages(b)), s.submissions.producer.Load()
	for index := range pendingCount {
		entry := s.submissions.getEntry(tail + index)
		*entry = s.template
		entry.address = uint64(uintptr(unsafe.Pointer(&s.messages[index].header)))
	}
	s.submissions.producer.Store(tail + pendingCount)
	for pendingCount > 0 {
		_, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, s.ringDescriptor, uintptr(s.submissions.getPendingCount()), uintptr(pendingCount), enterGetEvents, 0, 0)
		if errno != 0 && errno != unix.EINTR {
			return os.NewSyscallError("io_uring_enter", errno)
		}
		end := s.completions.producer.Load()
		for position := s.completions.consumer.Load(); position != end; position++ {
			entry := s.completions.getEntry(position)
			if err := s.checkCompletion(entry, b.segmentCount*datagramSize); err != nil {
				return err
			}
			if entry.flags&completionHasMore == 0 {
				pendingCount--
			}
		}
		s.completions.consumer.Store(end)
	}
	return nil
}

func (s *uringSender) checkCompletion(entry *completionEntry, expectedSize int) error {
	switch {
	case entry.flags&completionIsNotification != 0:
		// IORING_NOTIF_USAGE_ZC_COPIED is the sign bit.
		if s.notificationCount++; entry.result < 0 {
			s.copiedCount++
		}
	case entry.result < 0:
		return os.NewSyscallError("io_uring send", unix.Errno(-entry.result))
	case int(entry.result) != expectedSize:
		return fmt.Errorf("io_uring sent %d bytes, expected %d", entry.result, expectedSize)
	}
	return nil
}
