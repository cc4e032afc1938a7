package chunk

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/liverelay/liverelay/internal/media"
)

func encodeBody(frames []*media.Frame, maxDatagramSize int) (body []byte) {
	shardSize, dataCount := ChooseBundleShardSize(MeasureBundle(frames), maxDatagramSize)
	var encoder BundleEncoder
	encoder.Reset(BundleHeader{PathStatus: 0x00320100, HoldMillis: 7}, frames, shardSize)
	for index := range dataCount {
		body = append(body, encoder.GetShard(index)...)
	}
	return body
}

func decodeBody(body []byte) (frames []*media.Frame) {
	var decoder BundleDecoder
	for frame := new(media.Frame); decoder.ReadFrame(body, frame); frame = new(media.Frame) {
		frames = append(frames, frame)
	}
	return frames
}

var exampleFrames = []*media.Frame{
	{Track: 1, Keyframe: true, Generation: 0x100, Position: 0x105, CaptureTime: 0x200, Timestamp: 0x300, Data: []byte{0xaa, 0xbb}},
	{Track: 1, Generation: 0x100, Position: 0x106, CaptureTime: 0x210, Timestamp: 0x2ff, Data: []byte{0xcc}},
}

func TestBundleMatchesTheSpecification(t *testing.T) {
	const expected = "0032010007" + "89" + "000000000105" + "05" + "0000000000000200" + "00000300" + "02aabb" + "41" + "20" + "01" + "01cc"
	if actual := hex.EncodeToString(encodeBody(exampleFrames, 1232)); actual != expected {
		t.Errorf("body = %s, expected %s", actual, expected)
	}
}

func TestEachPrefixOfABundleHasOnlyWholeFrames(t *testing.T) {
	frames := append([]*media.Frame{
		{Keyframe: true, Generation: 7, Position: 9, CaptureTime: -1, Timestamp: 1<<32 - 1, Data: []byte{}},
		{Keyframe: true, Generation: 7, Position: 10, CaptureTime: 1 << 62, Timestamp: 959, Data: bytes.Repeat([]byte{1}, 3000)},
		{Keyframe: true, Generation: 11, Position: 11, Data: []byte{2}},
	}, exampleFrames...)
	body, previousCount := encodeBody(frames, 1200), 0
	for size := range len(body) + 1 {
		decoded := decodeBody(body[:size])
		if len(decoded) < previousCount || len(decoded) > 0 && !reflect.DeepEqual(decoded, frames[:len(decoded)]) {
			t.Fatalf("%d bytes have the frames %+v", size, decoded)
		}
		previousCount = len(decoded)
	}
	if padded := decodeBody(append(body, 0, 0x80)); previousCount != len(frames) || len(padded) != len(frames) {
		t.Errorf("the body has %d frames, and %d with padding, expected %d", previousCount, len(padded), len(frames))
	}
}

func FuzzParseBundle(f *testing.F) {
	f.Add(encodeBody(exampleFrames, 1232))
	f.Fuzz(func(t *testing.T, body []byte) {
		frames := decodeBody(body)
		if len(frames) == 0 || frames[len(frames)-1].Position >= 1<<48 {
			return
		}
		if decoded := decodeBody(encodeBody(frames, 1232)); !reflect.DeepEqual(decoded, frames) {
			t.Fatalf("frames = %+v, expected %+v", decoded, frames)
		}
	})
}
