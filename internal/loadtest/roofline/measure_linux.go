package roofline

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
)

const (
	viewerCount = 1024
	// maxBatchPackets keeps one sendmmsg within a receive buffer at the default net.core.rmem_max.
	maxBatchPackets = 112
	headerSize      = 12
	datagramSize    = packetSize + 16
)

type viewer struct {
	aead    cipher.AEAD
	address *net.UDPAddr
}

// newViewers gives each viewer its own loopback address on one socket, as the generator does.
func newViewers(descriptor int) ([]viewer, error) {
	local, err := unix.Getsockname(descriptor)
	if err != nil {
		return nil, err
	}
	viewers := make([]viewer, viewerCount)
	for index := range viewers {
		block, err := aes.NewCipher([]byte(rand.Text())[:16])
		if err != nil {
			return nil, err
		}
		aead, err := cipher.NewGCM(block)
		if err != nil {
			return nil, err
		}
		viewers[index] = viewer{aead, &net.UDPAddr{IP: net.IPv4(127, 1, byte(index>>8), byte(index)), Port: local.(*unix.SockaddrInet4).Port}}
	}
	return viewers, nil
}

func newMessages(segmentCount int) []ipv4.Message {
	option := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&option[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(option[unix.CmsgLen(0):], datagramSize)
	messages := make([]ipv4.Message, maxBatchPackets/segmentCount)
	for index := range messages {
		messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, segmentCount*datagramSize)}, OOB: option}
	}
	return messages
}

// MeasureCost forwards at least packetCount packets, segmentCount (1 to 53) in each GSO send. It
// returns an error unless all of them arrive. Receiving is not timed.
func MeasureCost(segmentCount, packetCount int) (Cost, error) {
	receiver, err := emulator.OpenSocket()
	if err != nil {
		return Cost{}, fmt.Errorf("open the receiving socket: %w", err)
	}
	defer func() { _ = unix.Close(receiver) }()
	viewers, err := newViewers(receiver)
	if err != nil {
		return Cost{}, err
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return Cost{}, err
	}
	defer conn.Close()
	sender, messages := ipv4.NewPacketConn(conn), newMessages(segmentCount)
	packet, nonce := make([]byte, packetSize), make([]byte, 12)
	var encryptTime, sendTime time.Duration
	packetIndex := 0
	for packetIndex < packetCount {
		startTime := time.Now()
		for index := range messages {
			target, buffer := viewers[packetIndex/segmentCount%viewerCount], messages[index].Buffers[0][:0]
			for range segmentCount {
				packetIndex++
				binary.BigEndian.PutUint64(nonce, uint64(packetIndex))
				buffer = target.aead.Seal(append(buffer, packet[:headerSize]...), nonce, packet[headerSize:], packet[:headerSize])
			}
			messages[index].Buffers[0], messages[index].Addr = buffer, target.address
		}
		sendStartTime := time.Now()
		for unsent := messages; len(unsent) > 0; {
			sentCount, err := sender.WriteBatch(unsent, 0)
			if err != nil {
				return Cost{}, err
			}
			unsent = unsent[sentCount:]
		}
		sendTime += time.Since(sendStartTime)
		encryptTime += sendStartTime.Sub(startTime)
		if err := receiveDatagrams(receiver, len(messages)*segmentCount); err != nil {
			return Cost{}, err
		}
	}
	return Cost{float64(encryptTime) / float64(packetIndex), float64(sendTime) / float64(packetIndex)}, nil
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
