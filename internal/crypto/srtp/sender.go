package srtp

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// A stream starts below initialIndexLimit, so that a receiver that misses the first packets
	// still infers a rollover counter of 0.
	initialIndexLimit = 1 << 15
	gcmIndexLimit     = 1 << 48
	// RFC 5764, section 4.1.2, allows 2^31 packets over all streams of an AES-CM key.
	cmPacketLimit  = 1 << 31
	rtcpIndexLimit = 1 << 31
	csrcSize       = 4
)

// ErrKeyExhausted means that the key has protected all the packets that its profile allows.
var ErrKeyExhausted = errors.New("srtp: key has reached its packet limit")

// Sender owns a key together with all its indexes, which only count up. A key must be given to only
// one Sender. It implements transport.PacketWriter.
type Sender struct {
	Output udpio.Output
	Path   udpio.Path
	// Budget is that of Path, or nil if Path needs no validation. Each packet reduces it, and a packet that exceeds it
	// is dropped.
	Budget *transport.AmplificationBudget
	// CSRC, if not 0, is added to each RTP packet that then still fits in a datagram.
	CSRC uint32
	// PacketCount and ByteCount count the SRTP and SRTCP datagrams written to Output.
	PacketCount, ByteCount uint64
	// DropCount counts the packets that exceeded Budget or that were refused with Err.
	DropCount uint64

	master        masterKey
	streams       []sendStream
	nextRTCPIndex transport.PacketIndex // One counter for all SSRCs.
	err           error
}

type sendStream struct {
	ssrc      uint32
	nextIndex transport.PacketIndex
}

// NewSender returns a Sender without a Budget. The caller sets Output and Path.
func NewSender(keys Keys) (*Sender, error) {
	master, err := newMasterKey(keys)
	if err != nil {
		return nil, err
	}
	return &Sender{master: master}, nil
}

// Err returns ErrKeyExhausted or ErrSSRCLimit once the Sender has reached that limit. From then on
// it drops every packet, and the owner should close the connection.
func (s *Sender) Err() error { return s.err }

// IsValidated implements transport.PacketWriter.
func (s *Sender) IsValidated() bool { return s.Budget == nil || s.Budget.IsValidated() }

// GetBudget implements transport.PacketWriter.
func (s *Sender) GetBudget() int {
	if s.Budget == nil {
		return transport.UnlimitedBudget
	}
	return s.Budget.RemainingSize()
}

// WriteRTP encrypts payload straight into a buffer of Output, under the next index of header.SSRC.
// A packet that exceeds Budget uses its index too, and so looks like a lost packet.
func (s *Sender) WriteRTP(header transport.RTPHeader, payload []byte) transport.PacketIndex {
	index := s.takeIndex(header.SSRC)
	headerSize := RTPHeaderSize + len(header.Extension)
	bodySize := len(payload) + s.master.profile.getTagSize()
	hasCSRC := s.CSRC != 0 && headerSize+csrcSize+bodySize <= udpio.MaxDatagramSize
	if hasCSRC {
		headerSize += csrcSize
	}
	packet := s.appendDatagram(headerSize + bodySize)
	if packet == nil {
		return index
	}
	flags, payloadType := uint64(version2), header.PayloadType&^markerFlag
	if hasCSRC {
		flags |= 1 // The CSRC count.
		binary.BigEndian.PutUint32(packet[RTPHeaderSize:], s.CSRC)
	}
	if len(header.Extension) > 0 {
		flags |= extensionFlag
		copy(packet[headerSize-len(header.Extension):], header.Extension)
	}
	if header.Marker {
		payloadType |= markerFlag
	}
	// The cipher reads the header in these two words, which the processor can then forward.
	binary.BigEndian.PutUint64(packet, flags<<56|uint64(payloadType)<<48|uint64(uint16(index))<<32|uint64(header.Timestamp))
	binary.BigEndian.PutUint32(packet[8:], header.SSRC)
	s.master.getRTPCipher().sealRTP(packet, headerSize, payload, header.SSRC, index)
	return index
}

// WriteRTCP encrypts a compound packet of at least 8 bytes under the next SRTCP index.
func (s *Sender) WriteRTCP(plaintext []byte) {
	index := s.nextRTCPIndex
	s.nextRTCPIndex++
	if index >= rtcpIndexLimit {
		s.err = ErrKeyExhausted
	}
	packet := s.appendDatagram(len(plaintext) + rtcpIndexSize + s.master.profile.getTagSize())
	if packet == nil {
		return
	}
	rtcpCipher := s.master.getRTCPCipher()
	copy(packet, plaintext[:rtcpHeaderSize])
	binary.BigEndian.PutUint32(rtcpCipher.getRTCPIndexField(packet), rtcpEncryptedFlag|uint32(index))
	rtcpCipher.sealRTCP(packet, plaintext[rtcpHeaderSize:], binary.BigEndian.Uint32(plaintext[4:]), index)
}

// StartStream sets the first sequence number of ssrc, for a host that emulates an encoder. It has no
// effect on an SSRC that is already in use, so it cannot repeat an index.
func (s *Sender) StartStream(ssrc uint32, sequenceNumber uint16) {
	if len(s.streams) < MaxSSRCCount && !slices.ContainsFunc(s.streams, func(stream sendStream) bool { return stream.ssrc == ssrc }) {
		s.streams = append(s.streams, sendStream{ssrc: ssrc, nextIndex: transport.PacketIndex(sequenceNumber)})
	}
}

func (s *Sender) takeIndex(ssrc uint32) transport.PacketIndex {
	for streamIndex := range s.streams {
		if stream := &s.streams[streamIndex]; stream.ssrc == ssrc {
			if stream.nextIndex >= gcmIndexLimit || (s.master.profile != ProfileAES128GCM && s.PacketCount >= cmPacketLimit) {
				s.err = ErrKeyExhausted
			}
			stream.nextIndex++
			return stream.nextIndex - 1
		}
	}
	if len(s.streams) == MaxSSRCCount {
		s.err = ErrSSRCLimit
		return 0
	}
	index := 1 + rand.N[transport.PacketIndex](initialIndexLimit-1)
	s.streams = append(s.streams, sendStream{ssrc: ssrc, nextIndex: index + 1})
	return index
}

// appendDatagram returns nil if the packet must be dropped.
func (s *Sender) appendDatagram(size int) []byte {
	if s.err != nil || s.Budget != nil && !s.Budget.Spend(size) {
		s.DropCount++
		return nil
	}
	s.PacketCount++
	s.ByteCount += uint64(size)
	return s.Output.AppendDatagram(s.Path, size)
}
