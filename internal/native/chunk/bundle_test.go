package chunk

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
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

func TestBundleParityRestoresShardsOfEverySize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var encoder BundleEncoder
	for shardSize := MaxBundleShardSize; shardSize >= 30; shardSize-- {
		frames := []*media.Frame{{Data: make([]byte, shardSize/3)}, {Data: make([]byte, 3*shardSize+shardSize%97)}}
		for _, frame := range frames {
			_, _ = random.Read(frame.Data)
		}
		dataCount := divideRoundingUp(MeasureBundle(frames), shardSize)
		encoder.Reset(BundleHeader{}, frames, shardSize)
		expected := make([]byte, dataCount*shardSize)
		var received ShardSet
		for index := range dataCount {
			copy(expected[index*shardSize:], encoder.GetShard(index))
			if index > 0 && index < dataCount-1 {
				received.Add(index)
			}
		}
		body := bytes.Clone(expected)
		clear(body[:shardSize])
		clear(body[(dataCount-1)*shardSize:])
		RecoverBlock(body, &received, []ParityShard{
			{dataCount, bytes.Clone(encoder.GetShard(dataCount))}, {dataCount + 1, bytes.Clone(encoder.GetShard(dataCount + 1))},
		})
		if !bytes.Equal(body, expected) {
			t.Fatalf("parity does not restore the first and last shards at shardSize = %d", shardSize)
		}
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

// BenchmarkBundleParity computes two parity shards for 112 ms of a 2 Mbit/s show, at each datagram size of a path.
func BenchmarkBundleParity(b *testing.B) {
	var frames []*media.Frame
	for _, size := range []int{160, 160, 160, 160, 160, 7300, 8100, 6900} {
		frames = append(frames, &media.Frame{Data: make([]byte, size)})
	}
	var encoder BundleEncoder
	datagramSizes := []int{udpio.SafeDatagramSize, udpio.MaxDatagramSize, udpio.LargeDatagramSize}
	for index := 0; b.Loop(); index++ {
		shardSize, dataCount := ChooseBundleShardSize(MeasureBundle(frames), datagramSizes[index%len(datagramSizes)])
		encoder.Reset(BundleHeader{}, frames, shardSize)
		encoder.GetShard(dataCount)
		encoder.GetShard(dataCount + 1)
	}
}
