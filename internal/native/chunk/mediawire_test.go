package chunk

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func newFrame(size int) *media.Frame {
	frame := &media.Frame{Track: 2, Keyframe: true, Generation: 1 << 40, Position: 1<<40 + 5, Timestamp: 7, CaptureTime: -9, Data: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(frame.Data)
	return frame
}

// listBlockPayloads returns a block's payloads by shard index.
func listBlockPayloads(frame *media.Frame, block Block) [][]byte {
	return slices.Concat(GetChunks(frame)[block.FirstShard:][:block.DataCount], GetParity(frame)[block.FirstParity:][:block.ParityCount])
}

func TestAnySufficientShardsRestoreTheFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const fullShard, fullBlock = MaxShardSize - bodyHeaderSize, maxDataShards*MaxShardSize - bodyHeaderSize
	sizes := []int{0, 1, fullShard, fullShard + 1, fullBlock, fullBlock + 1, media.MaxFrameSize}
	for range 100 {
		sizes = append(sizes, random.IntN(1<<random.IntN(20)))
	}
	for _, size := range sizes {
		frame := newFrame(size)
		layout := GetLayout(frame)
		shards := make([]byte, layout.ShardCount*layout.ShardSize)
		for blockIndex := range layout.BlockCount {
			block := layout.GetBlock(blockIndex)
			payloads, data := listBlockPayloads(frame, block), shards[block.FirstShard*layout.ShardSize:][:block.DataCount*layout.ShardSize]
			var received ShardSet
			var parity []ParityShard
			for _, index := range random.Perm(len(payloads))[:block.DataCount] {
				var chunk Chunk
				payload := PadChunk(payloads[index], random.IntN(2000))
				rest, err := chunk.Parse(payload)
				if err != nil || rest != nil || chunk.Layout != layout || chunk.BlockIndex != blockIndex || chunk.ShardIndex != index ||
					len(payload)+PacketOverhead > udpio.MaxDatagramSize {
					t.Fatalf("size %d, block %d, shard %d: %d bytes parsed as %+v, error %v", size, blockIndex, index, len(payload), chunk.Layout, err)
				}
				if received.Add(index); index < block.DataCount {
					copy(data[index*layout.ShardSize:], chunk.Shard)
				} else {
					parity = append(parity, ParityShard{index, bytes.Clone(chunk.Shard)})
				}
			}
			if len(parity) > 0 {
				RecoverBlock(data, &received, parity)
			}
		}
		var actual media.Frame
		layout.ReadBody(shards, &actual)
		if !bytes.Equal(actual.Data, frame.Data) || actual.Generation != frame.Generation || actual.CaptureTime != frame.CaptureTime || actual.Timestamp != frame.Timestamp {
			t.Fatalf("size %d: the restored frame differs", size)
		}
	}
}

func newLibraryBlock(t testing.TB, frame *media.Frame) (reedsolomon.Encoder, [][]byte) {
	block := GetLayout(frame).GetBlock(0)
	encoder, err := reedsolomon.New(block.DataCount, block.ParityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		t.Fatal(err)
	}
	shards := listBlockPayloads(frame, block)
	for index := range shards {
		shards[index] = shards[index][ChunkHeaderSize:]
	}
	return encoder, shards
}

func TestParityMatchesTheLibraryEncoder(t *testing.T) {
	for _, size := range []int{100, 7000, 60_000, 150_000} {
		encoder, shards := newLibraryBlock(t, newFrame(size))
		if valid, err := encoder.Verify(shards); !valid || err != nil {
			t.Errorf("size %d: Verify() = %v, %v", size, valid, err)
		}
	}
}

var (
	exampleFrame    = &media.Frame{Track: 1, Keyframe: true, Generation: 0x100, Position: 0x105, CaptureTime: 0x200, Timestamp: 0x300, Data: []byte{0xaa, 0xbb}}
	exampleFeedback = Feedback{
		SSRC: 3, ReportTime: 4000, SequenceNumber: 9, KeyframeRequests: 2, LastVideo: FrameID{1, 0x105}, Bitmap: []byte{0xfd}, Ages: []byte{0, 8},
	}
	exampleContinuation = Continuation{
		Path: PathStatus{RTT: 50 * time.Millisecond, Bitrate: 4_096_000}, VideoCaptureTime: 0x200, Next: [media.TrackCount]media.Position{1: 0x106},
		Received: []ReceivedRange{{FrameID: FrameID{1, 0x106}, Shards: ShardSet{0x7b}}, {FrameID: FrameID{1, 0x107}, FrameCount: 3}},
	}
)

// The expected bytes are the examples of docs/media-protocol.md.
func TestEncodingsMatchTheSpecification(t *testing.T) {
	for expected, actual := range map[string][]byte{
		"19 000000000105 000016 00 00 0000000000000100 0000000000000200 00000300 aabb":   GetChunks(exampleFrame)[0],
		"81 cc 0007 00000003 4c524642 00000fa0 0009 02 01 000000000105 01 01 fd 0008 00": exampleFeedback.Append(nil),
		"01 02 00320100 0000000000000200 000000000106 2100007b 200103":                   exampleContinuation.Append(nil),
	} {
		if hex.EncodeToString(actual) != strings.ReplaceAll(expected, " ", "") {
			t.Errorf("encoding = %x, expected %s", actual, expected)
		}
	}
}

func TestOtherVersionsAreRejected(t *testing.T) {
	chunk, feedback, continuation := bytes.Clone(GetChunks(exampleFrame)[0]), exampleFeedback.Append(nil), exampleContinuation.Append(nil)
	chunk[0] += 0x10
	feedback[0]++
	continuation[0]++
	_, chunkError := new(Chunk).Parse(chunk)
	_, feedbackError := ParseFeedback(feedback)
	_, continuationError := ParseContinuation(continuation)
	for index, err := range []error{chunkError, feedbackError, continuationError} {
		if !errors.Is(err, ErrVersion) {
			t.Errorf("parser %d: error = %v, expected ErrVersion", index, err)
		}
	}
}

func TestContinuationKeepsTheEarliestRangesThatFit(t *testing.T) {
	continuation := Continuation{Next: [media.TrackCount]media.Position{1, 1, 1, 1, 1, 1}}
	for position := range media.Position(300) {
		continuation.Received = append(continuation.Received, ReceivedRange{FrameID: FrameID{1, position + 1}, Shards: ShardSet{1, 2, 3}})
	}
	actual, err := ParseContinuation(continuation.Append([]byte("prefix"))[len("prefix"):])
	if count := len(actual.Received); err != nil || count != 3 || !slices.Equal(actual.Received, continuation.Received[:count]) {
		t.Fatalf("receivedRanges = %+v, error %v", actual.Received, err)
	}
}

func FuzzParseChunk(f *testing.F) {
	f.Add(GetChunks(exampleFrame)[0])
	f.Add(GetParity(newFrame(200_000))[40])
	f.Fuzz(func(t *testing.T, payload []byte) {
		var chunk Chunk
		rest, err := chunk.Parse(payload)
		if err != nil {
			return
		}
		layout, block := chunk.Layout, chunk.Layout.GetBlock(chunk.BlockIndex)
		if len(rest) >= len(payload) || block.FirstShard+block.DataCount > layout.ShardCount || layout.ShardCount*layout.ShardSize < layout.BodySize ||
			block.DataCount > maxDataShards || block.ParityCount > maxParityShards {
			t.Fatalf("inconsistent layout %+v and block %+v", layout, block)
		}
	})
}

func fuzzRoundTrip[Message any](f *testing.F, example Message, parse func([]byte) (Message, error), encode func(*Message, []byte) []byte) {
	checkRoundTrip := func(t testing.TB, expected Message) {
		if actual, err := parse(encode(&expected, nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("message = %+v, error %v, expected %+v", actual, err, expected)
		}
	}
	checkRoundTrip(f, example)
	f.Add(encode(&example, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := parse(data); err == nil {
			checkRoundTrip(t, message)
		}
	})
}

func FuzzParseFeedback(f *testing.F) {
	fuzzRoundTrip(f, exampleFeedback, ParseFeedback, (*Feedback).Append)
}

func FuzzParseContinuation(f *testing.F) {
	fuzzRoundTrip(f, exampleContinuation, ParseContinuation, (*Continuation).Append)
}

// BenchmarkRecoverKeyframe restores 3 of the 51 data shards of a 60 kB frame.
func BenchmarkRecoverKeyframe(b *testing.B) {
	const lostCount, dataCount = 3, 51
	encoder, shards := newLibraryBlock(b, newFrame(60_000))
	b.Run("RecoverBlock", func(b *testing.B) {
		data, received := slices.Concat(shards[:dataCount]...), ShardSet{1<<dataCount - 1<<lostCount}
		parity := make([]ParityShard, lostCount)
		for b.Loop() {
			for index := range parity {
				parity[index] = ParityShard{dataCount + index, append(parity[index].Data[:0], shards[dataCount+index]...)}
			}
			RecoverBlock(data, &received, parity)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			for index := range lostCount {
				shards[index] = shards[index][:0]
			}
			if err := encoder.ReconstructData(shards); err != nil {
				b.Fatal(err)
			}
		}
	})
}
