// Package transport defines the boundary between a peer's secure transport and its media logic, and the
// amplification budget that both protocol stacks keep for each path.
package transport

import "time"

// PacketIndex is the 48-bit SRTP index: the rollover counter, then the sequence number.
type PacketIndex uint64

// RTPHeader holds the header fields that media logic chooses. The transport assigns the sequence
// number, so that no caller can repeat an index.
type RTPHeader struct {
	SSRC        uint32
	Timestamp   uint32
	PayloadType uint8
	Marker      bool
	// Extension is empty or a whole RFC 8285 block, including its 4-byte profile and length.
	Extension []byte
}

// PacketWriter encrypts packets and queues them on the peer's current path. It retains no argument.
type PacketWriter interface {
	// WriteRTP sends one packet under the next index of header.SSRC and returns that index.
	WriteRTP(header RTPHeader, payload []byte) PacketIndex
	// WriteRTCP sends one plaintext compound RTCP packet.
	WriteRTCP(packet []byte)
	// GetBudget returns how many more UDP payload bytes the path accepts. The caller must not write a packet that
	// exceeds it.
	GetBudget() int
	// IsValidated reports whether the peer has shown that it receives at the path's address.
	IsValidated() bool
}

// Endpoint is the media logic of one peer. One goroutine calls all methods. Packets are plaintext,
// authenticated, free of replays, and valid only during the call.
type Endpoint interface {
	HandleRTP(now time.Time, packet []byte)
	HandleRTCP(now time.Time, packet []byte)
	// Poll writes the packets that are due and returns the next deadline, or the zero time if there
	// is none. The owner also calls it after input and after each new frame of the peer's show.
	Poll(now time.Time, writer PacketWriter) time.Time
}

// PathObserver is an Endpoint with estimates that hold only for one path.
type PathObserver interface {
	// HandlePathChange is called before the first Poll on each path but the first.
	HandlePathChange(now time.Time)
}

// RTTObserver is an Endpoint whose first packets depend on the round-trip time.
type RTTObserver interface {
	// SetInitialRTT is called before the first Poll, if the transport has an upper bound of the RTT.
	SetInitialRTT(rtt time.Duration)
}

// PickEarlier returns the earlier of two deadlines, where the zero time means no deadline.
func PickEarlier(first, second time.Time) time.Time {
	if first.IsZero() || (!second.IsZero() && second.Before(first)) {
		return second
	}
	return first
}

// PickLater returns the later of two times.
func PickLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
