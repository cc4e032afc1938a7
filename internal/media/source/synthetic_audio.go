package source

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// A synthetic audio packet is valid Opus (RFC 6716, section 3.2.5): one silent CELT frame, and padding up to
// the bitrate. The padding ends with a label: the capture time, then the CRC-32C of all earlier bytes, which
// starts from that of the show's name.
const (
	// AudioPacketDuration is the playing time of one packet of the built-in sources.
	AudioPacketDuration = 20 * time.Millisecond
	// MinAudioKbps leaves room for the label, and MaxAudioKbps is the highest bitrate of Opus.
	MinAudioKbps, MaxAudioKbps = 8, 510

	// paddedOpusHeader is the TOC byte (fullband CELT, 20 ms, mono, code 3), then one frame with padding.
	paddedOpusHeader = "\xfb\x41"
	silentCELTFrame  = "\xff\xfe"
	// paddingContinues in the padding length stands for itself and 254 bytes of padding.
	paddingContinues = 255
	audioLabelSize   = 8 + crc32.Size
)

// SyntheticAudio adds audio packets that an AudioVerifier checks to a source without audio.
type SyntheticAudio struct {
	*Synthetic
	verifier    AudioVerifier
	packetSize  int
	packetIndex int
}

// NewSyntheticAudio returns video with an audio track of the given bitrate.
func NewSyntheticAudio(video *Synthetic, kbps float64) (*SyntheticAudio, error) {
	if isValid := kbps >= MinAudioKbps && kbps <= MaxAudioKbps; !isValid {
		return nil, fmt.Errorf("synthetic source: audio kbps = %v, expected %d to %d", kbps, MinAudioKbps, MaxAudioKbps)
	}
	return &SyntheticAudio{
		Synthetic:  video,
		verifier:   NewAudioVerifier(video.options.Show),
		packetSize: int(kbps * 1000 / 8 * AudioPacketDuration.Seconds()),
	}, nil
}

// Restart implements Source.
func (s *SyntheticAudio) Restart(now time.Time) {
	s.Synthetic.Restart(now)
	s.packetIndex = 0
}

// ReadFrame implements Source.
func (s *SyntheticAudio) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	captureTime := s.startTime.Add(time.Duration(s.packetIndex) * AudioPacketDuration)
	if !captureTime.Before(s.nextCaptureTime()) {
		return s.Synthetic.ReadFrame(now)
	}
	if captureTime.After(now) {
		return nil, captureTime
	}
	s.packetIndex++
	return NewFrame(media.AudioTrack, captureTime, true, s.encodePacket(s.getLabelTime(captureTime))), captureTime
}

// HasAudio implements Source.
func (*SyntheticAudio) HasAudio() bool { return true }

func (s *SyntheticAudio) encodePacket(captureTime time.Time) []byte {
	packet := append(make([]byte, 0, s.packetSize), paddedOpusHeader...)
	paddingSize := s.packetSize - len(paddedOpusHeader) - 1 - len(silentCELTFrame)
	for ; paddingSize >= paddingContinues; paddingSize -= paddingContinues {
		packet = append(packet, paddingContinues)
	}
	packet = append(packet, byte(paddingSize))
	packet = append(packet, silentCELTFrame...)
	packet = binary.BigEndian.AppendUint64(packet[:s.packetSize-audioLabelSize], uint64(captureTime.UnixMicro()))
	return binary.BigEndian.AppendUint32(packet, s.verifier.computeChecksum(packet))
}

// AudioVerifier checks the synthetic audio packets of one show.
type AudioVerifier struct{ showChecksum uint32 }

// NewAudioVerifier returns the verifier for the show with the given name.
func NewAudioVerifier(show string) AudioVerifier {
	return AudioVerifier{crc32.Checksum([]byte(show), castagnoliTable)}
}

func (v AudioVerifier) computeChecksum(data []byte) uint32 {
	return crc32.Update(v.showChecksum, castagnoliTable, data)
}

// VerifyPacket checks every byte of packet, and returns its capture time. An error wraps ErrCorruptFrame.
func (v AudioVerifier) VerifyPacket(packet []byte) (time.Time, error) {
	checkedSize := len(packet) - crc32.Size
	if len(packet) < audioLabelSize ||
		v.computeChecksum(packet[:checkedSize]) != binary.BigEndian.Uint32(packet[checkedSize:]) {
		return time.Time{}, fmt.Errorf("%w: checksum mismatch in %d bytes of audio", ErrCorruptFrame, len(packet))
	}
	return time.UnixMicro(int64(binary.BigEndian.Uint64(packet[len(packet)-audioLabelSize:]))), nil
}
