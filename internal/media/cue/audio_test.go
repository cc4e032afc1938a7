package cue

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/opus"

	"github.com/liverelay/liverelay/internal/media"
)

const packetInterval = 20 * time.Millisecond

var celtFrame = []byte("\x7a\x33\x91\x0f\xc4\x58\x21\xee\x90\x13\x6b\x44")

// opusPackets has one packet of each framing, and one with padding.
var opusPackets = [][]byte{
	slices.Concat([]byte{0xf8}, celtFrame),
	slices.Concat([]byte{0xf9}, celtFrame, celtFrame),
	slices.Concat([]byte{0xfa, byte(len(celtFrame))}, celtFrame, celtFrame[:9]),
	slices.Concat([]byte{0xfb, 3}, celtFrame, celtFrame, celtFrame),
	slices.Concat([]byte{0xfb, 0x41, 255, 1}, celtFrame, make([]byte, 255)),
}

func decodeOpus(t *testing.T, packet []byte) []int16 {
	t.Helper()
	decoder, _ := opus.NewDecoderWithOutput(48_000, 2)
	samples := make([]int16, 2*5760)
	count, err := decoder.DecodeToInt16(packet, samples)
	if err != nil || count == 0 {
		t.Fatalf("%x decodes to %d samples: %v", packet, count, err)
	}
	return samples[:2*count]
}

func TestCueLeavesTheSoundUnchanged(t *testing.T) {
	for _, packet := range opusPackets {
		for size := 1; size < 600; size += 7 {
			id := strings.Repeat("x", size)
			data := appendToAudio(packet, Message{ID: id})
			if !slices.Equal(decodeOpus(t, data), decodeOpus(t, packet)) {
				t.Fatalf("%x sounds different with an ID of %d bytes", packet, size)
			}
			requireFired(t, &Reader{}, &media.Frame{Data: data}, id)
		}
	}
	padded := opusPackets[len(opusPackets)-1]
	if restored := RemoveFromAudio(appendToAudio(padded, Message{ID: "sale"})); !bytes.Equal(restored, padded) {
		t.Errorf("restored packet is %x, expected %x", restored, padded)
	}
}

// writeAudio returns the packets from start to end.
func writeAudio(writer *Writer, start, end time.Duration) (frames []*media.Frame) {
	for offset := start; offset < end; offset += packetInterval {
		frames = append(frames, &media.Frame{Data: opusPackets[0]})
		writer.WriteCues(startTime.Add(offset), frames[len(frames)-1])
	}
	return frames
}

func readIDs(reader *Reader, frames []*media.Frame) (ids string) {
	for _, frame := range frames {
		for _, message := range reader.ReadCues(frame) {
			ids += message.ID
		}
	}
	return ids
}

func TestAudioCarriesCuesInOrderWithoutVideo(t *testing.T) {
	var writer Writer
	writer.AddCues(startTime, slices.Concat(makeCue("a", 0, time.Hour), makeCue("b", 0, time.Second), makeCue("c", 0, time.Hour)))
	var reader Reader
	if ids := readIDs(&reader, writeAudio(&writer, 0, videoTimeout)); ids != "" {
		t.Errorf("the audio carries %q while video may follow", ids)
	}
	frames := writeAudio(&writer, videoTimeout, 2*time.Second)
	if ids := readIDs(&reader, frames[:3]); ids != "abc" {
		t.Errorf("a viewer reads %q, expected abc", ids)
	}
	if ids := readIDs(&Reader{}, frames[1:]); ids != "ac" {
		t.Errorf("a viewer who joins within a round reads %q, expected ac from the next", ids)
	}
	writer.AddCues(startTime.Add(2*time.Second), makeCue("d", 2*time.Second, time.Hour))
	if ids := readIDs(&reader, writeAudio(&writer, 2*time.Second, 2*time.Second+packetInterval)); ids != "d" {
		t.Errorf("the packet after a post carries %q, expected d", ids)
	}
}

func TestFramesStateThePresentationDelay(t *testing.T) {
	var writer Writer
	for index, step := range []struct {
		delayMillis int
		isKeyframe  bool
		expected    string
	}{{0, true, ""}, {400, false, "400"}, {400, false, ""}, {400, true, "400"}, {0, false, "0"}, {0, true, ""}} {
		writer.SetPresentationDelay(time.Duration(step.delayMillis) * time.Millisecond)
		_, rest, _ := bytes.Cut(writeFrame(&writer, 1, 0, step.isKeyframe).Data, delayMarker)
		if text, _, _ := bytes.Cut(rest, []byte{trailingBits}); string(text) != step.expected {
			t.Errorf("frame %d states %q, expected %q", index, text, step.expected)
		}
	}
}

func FuzzOpusPadding(f *testing.F) {
	for _, packet := range opusPackets {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		original, _ := parseOpus(data)
		if extended := appendToAudio(data, Message{ID: "sale"}); extended != nil {
			if packet, ok := parseOpus(extended); !ok || !bytes.Equal(packet.frames, original.frames) {
				t.Errorf("%x became %x, which has other frames", data, extended)
			}
		}
	})
}
