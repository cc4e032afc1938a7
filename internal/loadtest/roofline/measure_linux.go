package roofline

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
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

func getViewerIP(index int) net.IP { return net.IPv4(127, 1, byte(index>>8), byte(index)) }

func newViewers(receivers sockets) ([]viewer, error) {
	viewers := make([]viewer, viewerCount)
	for index := range viewers {
		local, err := unix.Getsockname(receivers[index%len(receivers)])
		if err != nil {
			return nil, err
		}
		block, err := aes.NewCipher([]byte(rand.Text())[:16])
		if err != nil {
			return nil, err
		}
		aead, err := cipher.NewGCM(block)
		if err != nil {
			return nil, err
		}
		viewers[index] = viewer{aead, &net.UDPAddr{IP: getViewerIP(index), Port: local.(*unix.SockaddrInet4).Port}}
	}
	return viewers, nil
}

func newMessages(count, segmentCount int) []ipv4.Message {
	option := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&option[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(option[unix.CmsgLen(0):], datagramSize)
	messages := make([]ipv4.Message, count)
	for index := range messages {
		messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, segmentCount*datagramSize)}, OOB: option}
	}
	return messages
}

// MeasureCost forwards at least packetCount packets, segmentCount (1 to 53) in each GSO send. It
// returns an error unless all of them arrive. Receiving is not timed.
func MeasureCost(layout Layout, segmentCount, packetCount int) (Cost, error) {
	// A round is the sends between two reads.
	batchSize, roundSize := maxBatchPackets/segmentCount, maxBatchPackets/segmentCount
	if layout == SocketPerViewer {
		batchSize, roundSize = 16, viewerCount
	}
	receivers, closeReceivers, err := openSockets(layout)
	if err != nil {
		return Cost{}, err
	}
	defer closeReceivers()
	receiveRound := func() error { return receivers.receiveAll(roundSize * segmentCount) }
	if layout == OtherCore {
		var stop func()
		receiveRound, stop = moveToOtherCore(receiveRound)
		defer stop()
	}
	viewers, err := newViewers(receivers)
	if err != nil {
		return Cost{}, err
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return Cost{}, err
	}
	defer conn.Close()
	sender, messages := ipv4.NewPacketConn(conn), newMessages(batchSize, segmentCount)
	packet, nonce := make([]byte, packetSize), make([]byte, 12)
	var encryptTime, sendTime time.Duration
	packetIndex := 0
	isRoundComplete := func() bool { return packetIndex%(roundSize*segmentCount) == 0 }
	for packetIndex < packetCount || !isRoundComplete() {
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
		if !isRoundComplete() {
			continue
		}
		if err := receiveRound(); err != nil {
			return Cost{}, err
		}
	}
	return Cost{float64(encryptTime) / float64(packetIndex), float64(sendTime) / float64(packetIndex)}, nil
}
