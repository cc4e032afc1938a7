package rtpmedia

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const redPayloadType = 63

func TestRedundantAudioReplacesSingleLosses(t *testing.T) {
	for name, test := range map[string]struct {
		payloadType, dropInterval uint8
		expectsRED, expectsLoss   bool
	}{
		"lossy link":     {redPayloadType, 20, true, false},
		"clean link":     {redPayloadType, 0, false, false},
		"not negotiated": {0, 20, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, parameters := newSimulation(t, lowRendition), newTestParameters()
			parameters.Audio.REDPayloadType = test.payloadType
			hasRED := false
			s.shouldDrop = func(packet []byte) bool {
				hasRED = hasRED || packet[1] == redPayloadType
				return test.dropInterval > 0 && !isRTCP(packet) && packet[3]%test.dropInterval == 1
			}
			s.joinViewer(parameters, cleanLink, 1)
			s.runFor(3 * time.Second)
			startCount := len(s.received.tracks[media.AudioTrack])
			s.runFor(3 * time.Second)
			frames, hasLoss := s.received.tracks[media.AudioTrack][startCount:], false
			readCaptureTime := func(index int) time.Duration {
				data := frames[index].Data
				return time.Duration(binary.BigEndian.Uint64(data[len(data)-8:])) * time.Microsecond
			}
			for index := range len(frames) - 1 {
				hasLoss = hasLoss || readCaptureTime(index+1)-readCaptureTime(index) != 20*millisecond ||
					frames[index+1].Timestamp-frames[index].Timestamp != 960
			}
			requireBetween(t, "audio frame count", len(frames), 135, 155)
			if hasRED != test.expectsRED || hasLoss != test.expectsLoss {
				t.Errorf("hasRED = %v and hasLoss = %v, expected %+v", hasRED, hasLoss, test)
			}
		})
	}
}

func FuzzParseRED(f *testing.F) {
	f.Add([]byte("\xef\x0f\x00\x02\x6fabcd"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		previous, current, isValid := parseRED(960, payload)
		if size := len(previous.data) + len(current.data); isValid && size >= len(payload) {
			t.Errorf("the blocks have %d bytes, expected fewer than the payload's %d", size, len(payload))
		}
	})
}
