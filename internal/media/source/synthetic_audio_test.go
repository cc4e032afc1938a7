package source

import (
	"bytes"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// removePadding returns the frames of a padded code 3 packet, as in RFC 6716, section 3.2.5.
func removePadding(packet []byte) []byte {
	rest, paddingSize := packet[2:], 0
	for ; rest[0] == 255; rest = rest[1:] {
		paddingSize += 254
	}
	return rest[1 : len(rest)-paddingSize-int(rest[0])]
}

func TestSyntheticAudioIsVerifiableOpusAtItsBitrate(t *testing.T) {
	start := time.Unix(1000, 0)
	for _, kbps := range []int{MinAudioKbps, 64, 104, MaxAudioKbps} {
		video, _ := NewSynthetic(SyntheticOptions{Show: "show"})
		frames, err := NewSyntheticAudio(video, float64(kbps))
		if err != nil {
			t.Fatal(err)
		}
		frames.Restart(start)
		byteCount := 0
		for expected := start; expected.Sub(start) < time.Second; {
			frame, _ := frames.ReadFrame(expected)
			if frame.Track != media.AudioTrack {
				continue
			}
			captureTime, err := NewAudioVerifier("show").VerifyPacket(frame.Data)
			if err != nil || !captureTime.Equal(expected) ||
				!bytes.Equal(removePadding(frame.Data), []byte(silentCELTFrame)) {
				t.Fatalf("%d kbps: packet %x was captured at %v, expected %v: %v",
					kbps, frame.Data, captureTime, expected, err)
			}
			if _, err := NewAudioVerifier("other").VerifyPacket(frame.Data); err == nil {
				t.Fatal("another show's packet was accepted")
			}
			byteCount += len(frame.Data)
			expected = expected.Add(AudioPacketDuration)
		}
		if byteCount != kbps*1000/8 {
			t.Errorf("%d bytes in 1 s, expected %d kbps", byteCount, kbps)
		}
	}
}
