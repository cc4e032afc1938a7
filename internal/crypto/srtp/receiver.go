package srtp

import (
	"encoding/binary"
	"errors"

	"github.com/liverelay/liverelay/internal/transport"
)

// The reasons for which a Receiver drops a packet.
var (
	ErrMalformed      = errors.New("srtp: malformed packet")
	ErrAuthentication = errors.New("srtp: authentication failed")
	ErrReplay         = errors.New("srtp: index is repeated or older than the replay window")
	ErrSSRCLimit      = errors.New("srtp: more than MaxSSRCCount SSRCs")
)

// Receiver authenticates and decrypts one peer's packets. A rejected packet leaves its state
// unchanged, but after ErrAuthentication the packet's payload may be overwritten.
type Receiver struct {
	master                  masterKey
	rtpWindows, rtcpWindows replayWindows
}

// NewReceiver returns a Receiver for the keys that the peer sends with.
func NewReceiver(keys Keys) (*Receiver, error) {
	master, err := newMasterKey(keys)
	if err != nil {
		return nil, err
	}
	return &Receiver{master: master}, nil
}

// OpenRTP decrypts packet in place, and returns the RTP packet with its header.
func (r *Receiver) OpenRTP(packet []byte) (plaintext []byte, index transport.PacketIndex, err error) {
	plaintext = packet[:max(0, len(packet)-r.master.profile.getTagSize())]
	headerSize, ok := parseHeaderSize(plaintext)
	if !ok {
		return nil, 0, ErrMalformed
	}
	ssrc := binary.BigEndian.Uint32(packet[8:])
	window, err := r.rtpWindows.findWindow(ssrc)
	if err != nil {
		return nil, 0, err
	}
	index = window.estimateIndex(binary.BigEndian.Uint16(packet[2:]))
	if window.isReplay(index) {
		return nil, 0, ErrReplay
	}
	if !r.master.getRTPCipher().openRTP(packet, headerSize, ssrc, index) {
		return nil, 0, ErrAuthentication
	}
	r.rtpWindows.addPacket(window, ssrc, index)
	return plaintext, index, nil
}

// OpenRTCP decrypts packet in place, and returns the compound RTCP packet. Unencrypted SRTCP, which
// WebRTC forbids, is ErrMalformed.
func (r *Receiver) OpenRTCP(packet []byte) (plaintext []byte, index transport.PacketIndex, err error) {
	plaintext = packet[:max(0, len(packet)-rtcpIndexSize-r.master.profile.getTagSize())]
	if !IsRTCP(plaintext) {
		return nil, 0, ErrMalformed
	}
	rtcpCipher := r.master.getRTCPCipher()
	indexField := binary.BigEndian.Uint32(rtcpCipher.getRTCPIndexField(packet))
	if indexField&rtcpEncryptedFlag == 0 {
		return nil, 0, ErrMalformed
	}
	ssrc := binary.BigEndian.Uint32(packet[4:])
	window, err := r.rtcpWindows.findWindow(ssrc)
	if err != nil {
		return nil, 0, err
	}
	index = transport.PacketIndex(indexField &^ rtcpEncryptedFlag)
	if window.isReplay(index) {
		return nil, 0, ErrReplay
	}
	if !rtcpCipher.openRTCP(packet, ssrc, index) {
		return nil, 0, ErrAuthentication
	}
	r.rtcpWindows.addPacket(window, ssrc, index)
	return plaintext, index, nil
}
