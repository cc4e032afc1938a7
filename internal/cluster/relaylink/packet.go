package relaylink

import (
	"encoding/binary"

	"golang.org/x/net/bpf"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Every datagram starts with an RTP header. RFC 5761, section 4, keeps WebRTC peers from using these payload types.
const (
	typeHandshake uint8 = 80
	typeRecords   uint8 = 81
)

const (
	rtpVersion2 = 0x80
	// The first two bytes of a datagram, under prefixMask, equal linkPrefix.
	linkPrefix = rtpVersion2<<8 | uint16(typeHandshake)
	prefixMask = 0xfffe
	// The connection ID fills the header's timestamp and SSRC.
	connectionIDOffset = 4

	srtpTagSize    = 16
	maxPayloadSize = udpio.MaxDatagramSize - srtp.RTPHeaderSize - srtpTagSize
)

// connectionID is the child's random choice. Its first byte selects the parent's shard.
type connectionID uint64

// IsDatagram reports whether datagram belongs to this protocol.
func IsDatagram(datagram []byte) bool {
	return len(datagram) >= srtp.RTPHeaderSize && binary.BigEndian.Uint16(datagram)&prefixMask == linkPrefix
}

// SelectShard returns the index of the shard that owns a datagram that IsDatagram accepts.
func SelectShard(datagram []byte, shardCount int) int {
	return int(datagram[connectionIDOffset]) % shardCount
}

// BuildSteeringProgram returns the kernel's equivalent of SelectShard, which runs otherwise for other datagrams.
func BuildSteeringProgram(shardCount int, otherwise []bpf.Instruction) []bpf.Instruction {
	return append([]bpf.Instruction{
		bpf.LoadAbsolute{Off: 0, Size: 2},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: prefixMask},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(linkPrefix), SkipFalse: 3},
		bpf.LoadAbsolute{Off: connectionIDOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(shardCount)},
		bpf.RetA{},
	}, otherwise...)
}

// parseHeader takes a datagram that IsDatagram accepts.
func parseHeader(datagram []byte) (payloadType uint8, id connectionID) {
	return datagram[1], connectionID(binary.BigEndian.Uint64(datagram[connectionIDOffset:]))
}

// buildHandshakeDatagram puts a header before a DTLS flight.
func buildHandshakeDatagram(id connectionID, flight []byte) []byte {
	header := binary.BigEndian.AppendUint64([]byte{rtpVersion2, typeHandshake, 0, 0}, uint64(id))
	return append(header, flight...)
}
