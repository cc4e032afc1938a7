package emulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	batchSize = 64
	// maxBatchesPerTick keeps one flooded socket from starving the timers.
	maxBatchesPerTick = 64
	// maxSegmentCount datagrams of any size fit the 65,507 bytes of one UDP send.
	maxSegmentCount = 65507 / udpio.MaxReceiveSize
	// messageBufferSize holds any segmented send. At a power of 2, all buffers would start in the same cache sets.
	messageBufferSize = 1<<16 + 1280
)

// poller owns a worker's UDP sockets. Each socket is one port on every loopback address: IP_PKTINFO
// selects the source address and reports the destination. So thousands of devices share a descriptor
// and a system call.
type poller struct {
	worker *Worker
	// events is for poll(2). With epoll, the relay would pay for a callback on each datagram.
	events            []unix.PollFd
	sockets           []socket
	sendingIndexes    []uint32
	receiveBufferSize int
	// firstPort is the port of sockets[0].
	firstPort uint16

	receiveBatch, sendBatch batch
	sendVectors             [batchSize * maxSegmentCount]unix.Iovec
	receiveBuffers          [batchSize][messageBufferSize]byte
}

type socket struct {
	descriptor int
	sendQueue  []*packet
}

// batch is the argument of recvmmsg or sendmmsg.
type batch struct {
	headers [batchSize]struct {
		unix.Msghdr
		length uint32
	}
	messages [batchSize]message
}

// message is the memory to which a header points.
type message struct {
	vector unix.Iovec
	// The control messages are in the kernel's order. A message of one datagram has no segmentSize: a received
	// one has its local in that position, and a sent one starts at local.
	time        controlMessage[unix.Timespec]
	segmentSize controlMessage[int32]
	local       controlMessage[unix.Inet4Pktinfo]
	remote      [unix.SizeofSockaddrInet4]byte
}

// controlMessage has the size and alignment of cmsg(3).
type controlMessage[T any] struct {
	unix.Cmsghdr
	value T
}

func newControlMessage[T any](level, messageType int32, value T) controlMessage[T] {
	m := controlMessage[T]{unix.Cmsghdr{Level: level, Type: messageType}, value}
	m.SetLen(unix.CmsgLen(int(unsafe.Sizeof(value))))
	return m
}

// setControl makes the control messages of message index start at first.
func (b *batch) setControl(index int, first *unix.Cmsghdr) {
	start := unsafe.Pointer(first)
	b.headers[index].Control = (*byte)(start)
	b.headers[index].SetControllen(int(uintptr(unsafe.Pointer(&b.messages[index].remote)) - uintptr(start)))
}

func (b *batch) initialize() {
	for index := range b.headers {
		m := &b.messages[index]
		b.headers[index].Msghdr = unix.Msghdr{
			Name: &m.remote[0], Namelen: unix.SizeofSockaddrInet4, Iov: &m.vector, Iovlen: 1,
		}
		binary.NativeEndian.PutUint16(m.remote[:], unix.AF_INET)
	}
}

func (b *batch) invoke(trap uintptr, descriptor, count int) (int, unix.Errno) {
	result, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers[0])), uintptr(count), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(result), 0
}

func newPoller(worker *Worker) (*poller, error) {
	p := &poller{worker: worker}
	p.sendBatch.initialize()
	p.receiveBatch.initialize()
	for index := range batchSize {
		m := &p.receiveBatch.messages[index]
		m.vector = unix.Iovec{Base: &p.receiveBuffers[index][0], Len: messageBufferSize}
		p.receiveBatch.setControl(index, &m.time.Cmsghdr)
	}
	err := p.openSockets(1)
	if err == nil {
		p.receiveBufferSize, err = unix.GetsockoptInt(p.sockets[0].descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	}
	var address unix.Sockaddr
	if err == nil {
		address, err = unix.Getsockname(p.sockets[0].descriptor)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	p.firstPort = uint16(address.(*unix.SockaddrInet4).Port)
	return p, nil
}

// OpenSocket returns the descriptor of a non-blocking UDP socket with a worker's options.
func OpenSocket() (int, error) { return openBoundSocket(anyAddress, loopbackDevice) }

const loopbackDevice = "lo"

var anyAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// openBoundSocket takes an empty device for all network devices.
func openBoundSocket(address netip.AddrPort, device string) (int, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = errors.Join(
		unix.BindToDevice(descriptor, device),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, udpio.SocketBufferSize),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, udpio.SocketBufferSize),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	if err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// openSockets opens sockets until there are count.
func (p *poller) openSockets(count int) error {
	device := loopbackDevice
	if p.worker.hosts.Own.IsValid() {
		device = ""
	}
	for len(p.sockets) < count {
		descriptor, err := openBoundSocket(anyAddress, device)
		if err != nil {
			return fmt.Errorf("open UDP socket %d of a worker: %w", len(p.sockets)+1, err)
		}
		p.addSocket(descriptor)
		if p.worker.usesGRO {
			if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1); err != nil {
				return fmt.Errorf("setsockopt UDP_GRO: %w", err)
			}
		}
	}
	return nil
}

func (p *poller) addSocket(descriptor int) (index uint32) {
	p.sockets = append(p.sockets, socket{descriptor: descriptor})
	p.events = append(p.events, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return uint32(len(p.sockets) - 1)
}

// receivePackets passes the datagrams of all sockets to the worker, without waiting.
func (p *poller) receivePackets() error {
	if _, err := unix.Poll(p.events, 0); err != nil && !errors.Is(err, unix.EINTR) {
		return fmt.Errorf("poll: %w", err)
	}
	for index, event := range p.events {
		if event.Revents == 0 {
			continue
		}
		for range maxBatchesPerTick {
			count, errno := p.receiveBatch.invoke(unix.SYS_RECVMMSG, int(event.Fd), batchSize)
			if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
				return fmt.Errorf("recvmmsg: %w", errno)
			}
			if p.dispatchBatch(uint32(index), count); count < batchSize {
				break
			}
		}
	}
	return nil
}

// parseControl returns the flow of a received message, and the size of its datagrams.
func (m *message) parseControl(socketIndex uint32) (key mappingKey, segmentSize int) {
	local := &m.local
	segmentSize = int(m.segmentSize.value)
	if m.segmentSize.Level != unix.IPPROTO_UDP {
		local = (*controlMessage[unix.Inet4Pktinfo])(unsafe.Pointer(&m.segmentSize))
		segmentSize = messageBufferSize
	}
	return mappingKey{
		localAddress: local.value.Addr, socketIndex: socketIndex,
		remoteAddress: [4]byte(m.remote[4:]), remotePort: uint32(binary.BigEndian.Uint16(m.remote[2:])),
	}, segmentSize
}

// dispatchBatch looks up all mappings first, so that their cache misses overlap.
func (p *poller) dispatchBatch(socketIndex uint32, count int) {
	var mappings [batchSize]*mapping
	var segmentSizes [batchSize]int
	for index := range count {
		key, segmentSize := p.receiveBatch.messages[index].parseControl(socketIndex)
		mappings[index] = p.worker.findMapping(key)
		segmentSizes[index] = segmentSize
	}
	for index, m := range mappings[:count] {
		if m != nil && (index == 0 || m != mappings[index-1]) {
			m.captureState.Load()
		}
	}
	now := time.Now()
	wallTime := now.UnixNano()
	for index, m := range mappings[:count] {
		received := &p.receiveBatch.messages[index]
		arrivalTime := now.Add(time.Duration(min(received.time.value.Nano()-wallTime, 0)))
		data := p.receiveBuffers[index][:p.receiveBatch.headers[index].length]
		p.worker.handleReceived(arrivalTime, m, data, segmentSizes[index])
		p.receiveBatch.setControl(index, &received.time.Cmsghdr)
		if m != nil && m.owner != nil && (index == count-1 || m != mappings[index+1]) {
			m.listCaptureState()
		}
	}
}

func (p *poller) queuePacket(queued *packet) {
	index := queued.mapping.key.socketIndex
	if len(p.sockets[index].sendQueue) == 0 {
		p.sendingIndexes = append(p.sendingIndexes, index)
	}
	p.sockets[index].sendQueue = append(p.sockets[index].sendQueue, queued)
}

// sendPackets sends and releases the queued packets. The sockets are unconnected, so they see no ICMP
// error from a killed relay.
func (p *poller) sendPackets() {
	statistics := &p.worker.statistics
	for _, socketIndex := range p.sendingIndexes {
		s := &p.sockets[socketIndex]
		for queue := s.sendQueue; len(queue) > 0; {
			sentCount, errno := p.sendBatch.invoke(unix.SYS_SENDMMSG, s.descriptor, p.fillSendBatch(queue))
			// A failure is that of the first message.
			packetCount := 0
			for index := range max(sentCount, 1) {
				packetCount += int(p.sendBatch.headers[index].Iovlen)
			}
			if errno == 0 {
				statistics.PacketCount += int64(packetCount)
			} else {
				statistics.DropCount += int64(packetCount)
			}
			queue = queue[packetCount:]
		}
		for _, queued := range s.sendQueue {
			p.worker.releasePacket(queued)
		}
		s.sendQueue = s.sendQueue[:0]
	}
	p.sendingIndexes = p.sendingIndexes[:0]
}

// fillSendBatch describes the first packets of queue, and returns the number of messages.
func (p *poller) fillSendBatch(queue []*packet) (messageCount int) {
	for vectors := p.sendVectors[:]; len(queue) > 0 && messageCount < batchSize; messageCount++ {
		header, m := &p.sendBatch.headers[messageCount], &p.sendBatch.messages[messageCount]
		key, segmentCount := &queue[0].mapping.key, countSegments(queue)
		m.local = newControlMessage(unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: key.localAddress})
		binary.BigEndian.PutUint16(m.remote[2:], uint16(key.remotePort))
		copy(m.remote[4:], key.remoteAddress[:])
		p.sendBatch.setControl(messageCount, &m.local.Cmsghdr)
		if segmentCount > 1 {
			// UDP_GRO gives 32 bits, and UDP_SEGMENT takes 16.
			segmentSize := (*controlMessage[uint16])(unsafe.Pointer(&m.segmentSize))
			*segmentSize = newControlMessage(unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(queue[0].size))
			p.sendBatch.setControl(messageCount, &segmentSize.Cmsghdr)
		}
		for index, queued := range queue[:segmentCount] {
			vectors[index].Base = &queued.buffer[0]
			vectors[index].SetLen(queued.size)
		}
		header.Iov = &vectors[0]
		header.SetIovlen(segmentCount)
		vectors = vectors[segmentCount:]
		queue = queue[segmentCount:]
	}
	return messageCount
}

// countSegments returns how many of the first packets one send with UDP_SEGMENT can carry: those of one flow
// and one size, and then a shorter one. A forwarded video frame arrives as such a series.
func countSegments(queue []*packet) int {
	first, count := queue[0], 1
	for ; count < min(len(queue), maxSegmentCount) && queue[count-1].size == first.size; count++ {
		if next := queue[count]; next.mapping != first.mapping || next.size > first.size || next.size == 0 {
			break
		}
	}
	return count
}

// countKernelDrops returns how many datagrams found a receive buffer full.
func (p *poller) countKernelDrops() (dropCount int64) {
	for index := range p.sockets {
		dropCount += p.countSocketDrops(index)
	}
	return dropCount
}

func (p *poller) countSocketDrops(index int) int64 {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(p.sockets[index].descriptor),
		unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		p.worker.fail(fmt.Errorf("getsockopt SO_MEMINFO: %w", errno))
	}
	return int64(memory[unix.SK_MEMINFO_DROPS])
}

func (p *poller) close() {
	for _, s := range p.sockets {
		_ = unix.Close(s.descriptor)
	}
	p.sockets = nil
}

func readDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Fails only for an unknown resource.
	return int(limit.Cur)
}
