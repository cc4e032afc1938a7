package srtp

import "encoding/binary"

const (
	// RTPHeaderSize is the size of an RTP header without CSRCs and extension.
	RTPHeaderSize  = 12
	rtcpHeaderSize = 8
	rtcpIndexSize  = 4

	versionMask       = 0xc0
	version2          = 0x80
	extensionFlag     = 0x10
	csrcCountMask     = 0x0f
	markerFlag        = 0x80
	rtcpEncryptedFlag = 1 << 31

	// MaxSSRCCount bounds the streams of a Sender or Receiver. A simulcast host needs 4 renditions
	// with RTX, audio with RTX, and one SSRC for probing.
	MaxSSRCCount = 16
)

// IsRTP reports whether datagram is RTP by RFC 7983 and RFC 5761, and has a whole fixed header.
func IsRTP(datagram []byte) bool {
	return len(datagram) >= RTPHeaderSize && datagram[0]&versionMask == version2 && !isRTCPType(datagram[1])
}

// IsRTCP reports whether datagram is RTCP by RFC 7983 and RFC 5761, and has a sender SSRC.
func IsRTCP(datagram []byte) bool {
	return len(datagram) >= rtcpHeaderSize && datagram[0]&versionMask == version2 && isRTCPType(datagram[1])
}

func isRTCPType(packetType byte) bool { return packetType >= 192 && packetType <= 223 }

// parseHeaderSize returns the size of an RTP header with its CSRCs and extension, and false if
// packet is not RTP or is shorter than that.
func parseHeaderSize(packet []byte) (int, bool) {
	if !IsRTP(packet) {
		return 0, false
	}
	size := RTPHeaderSize + 4*int(packet[0]&csrcCountMask)
	if packet[0]&extensionFlag != 0 {
		if len(packet) < size+4 {
			return 0, false
		}
		size += 4 + 4*int(binary.BigEndian.Uint16(packet[size+2:]))
	}
	return size, size <= len(packet)
}
