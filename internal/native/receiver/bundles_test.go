package receiver

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// testBundle has all data and parity shards of a bundle.
type testBundle struct {
	id     chunk.BundleShardID
	pause  time.Duration
	shards [][]byte
}

func newTestBundle(number uint16, frames ...*media.Frame) *testBundle {
	shardSize, dataCount := chunk.ChooseBundleShardSize(chunk.MeasureBundle(frames), 1452)
	var encoder chunk.BundleEncoder
	encoder.Reset(chunk.BundleHeader{PathStatus: chunk.PathStatus{RTT: testRTT}.Encode()}, frames, shardSize)
	bundle := &testBundle{id: chunk.BundleShardID{Number: number, DataCount: uint8(dataCount)}}
	for index := range dataCount + chunk.CountParityShards(dataCount) {
		bundle.shards = append(bundle.shards, bytes.Clone(encoder.GetShard(index)))
	}
	return bundle
}

func (p *testPeer) sendShard(payloadType uint8, timestamp uint32, shard []byte) {
	p.sequenceNumber++
	p.packet = binary.BigEndian.AppendUint16(append(p.packet[:0], 0x80, payloadType), p.sequenceNumber)
	p.packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(p.packet, timestamp), testSSRC)
	p.receiver.HandleRTP(p.now, append(p.packet, shard...))
}

func (p *testPeer) sendShards(bundle *testBundle, indexes ...int) {
	for _, index := range indexes {
		bundle.id.Index = uint8(index)
		p.sendShard(chunk.GetBundleType(bundle.pause), bundle.id.Encode(), bundle.shards[index])
	}
}

func TestAnyShardsInAnyOrderRestoreABundle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	peer, sent, receivedCount := newTestPeer(Config{AllTracks: true}), map[media.Position][]byte{60: make([]byte, 3000)}, 0
	peer.receiver.config.Playout.OnFrame = func(_ time.Time, frame *media.Frame) {
		if receivedCount++; !bytes.Equal(frame.Data, sent[frame.Position]) || frame.CaptureTime != 33_333*int64(frame.Position) {
			t.Fatalf("frame %d differs from the one that was sent", frame.Position)
		}
	}
	peer.sendFrames(60)
	for number := range uint16(300) {
		var frames []*media.Frame
		for range 1 + random.IntN(4) {
			frame := newFrame(media.Position(60+len(sent)), random.IntN(1<<random.IntN(15)))
			for index := range frame.Data {
				frame.Data[index] = byte(random.Uint32())
			}
			frames, sent[frame.Position] = append(frames, frame), frame.Data
		}
		bundle := newTestBundle(number-100, frames...) // The number wraps.
		indexes := random.Perm(len(bundle.shards))
		peer.sendShards(bundle, indexes[0])
		peer.sendShards(bundle, indexes[:bundle.id.DataCount]...)
		if receivedCount != len(sent) {
			t.Fatalf("bundle %d with the shards %v: received %d of %d frames", number, indexes, receivedCount, len(sent))
		}
		peer.sendShards(bundle, indexes...)
	}
}

// After a restart, a frame can arrive in several bundles and as chunks, and a continuation salvages it once more.
func TestAnyMixOfBundlesChunksAndContinuationsKeepsFramesIntact(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		peer, frames, receivedCount := newTestPeer(Config{AllTracks: true}), make([]*media.Frame, 4), 0
		peer.sendFrames(60)
		peer.receiver.config.Playout.OnFrame = func(_ time.Time, frame *media.Frame) {
			if !bytes.Equal(frame.Data, frames[receivedCount].Data) {
				t.Fatalf("seed %d: frame %d differs from the one that was sent", seed, frame.Position)
			}
			receivedCount++
		}
		steps := []func(){}
		for index := range frames {
			frame := newFrame(media.Position(61+index), 1+random.IntN(6000))
			for offset := range frame.Data {
				frame.Data[offset] = byte(random.Uint32())
			}
			frames[index] = frame
			for _, payload := range slices.Concat(chunk.GetChunks(frame), chunk.GetParity(frame)) {
				steps = append(steps, func() { peer.sendPackets(chunk.TypeChunk, payload) })
			}
			steps = append(steps, func() { peer.receiver.AppendContinuation(peer.now, nil) })
		}
		for first := range frames {
			bundle := newTestBundle(uint16(first), frames[first:]...)
			for index := range bundle.shards {
				steps = append(steps, func() { peer.sendShards(bundle, index) })
			}
		}
		for _, index := range random.Perm(len(steps)) {
			steps[index]()
		}
		if receivedCount != len(frames) {
			t.Fatalf("seed %d: received %d of %d frames", seed, receivedCount, len(frames))
		}
	}
}

func TestHoleInABundleHoldsOnlyTheLaterFramesAndAContinuationNamesTheRest(t *testing.T) {
	peer := newTestPeer(Config{})
	peer.sendFrames(60)
	// Shard 3 has the bytes of frame 62 from about 1,240 to 2,660, which lie in its chunks 1 and 2.
	bundle := newTestBundle(0, newFrame(61, 3000), newFrame(62, 5000), newFrame(63, 3000))
	peer.sendShards(bundle, 0, 1, 2, 4, 5, 6, 7)
	continuation, err := chunk.ParseContinuation(peer.receiver.AppendContinuation(peer.now, nil))
	partial := chunk.ReceivedRange{FrameID: chunk.FrameID{Track: 1, Position: 62}, Shards: chunk.ShardSet{0b11001}}
	whole := chunk.ReceivedRange{FrameID: chunk.FrameID{Track: 1, Position: 63}, FrameCount: 1}
	if err != nil || !continuation.AcceptsBundles || continuation.Next[1] != 62 || len(continuation.Received) != 2 ||
		continuation.Received[0] != partial || continuation.Received[1] != whole {
		t.Fatalf("continuation = %+v, %v, expected %+v and %+v", continuation, err, partial, whole)
	}
	peer.sendPackets(chunk.TypeChunk, chunk.GetChunks(newFrame(62, 5000))[1:3]...)
	peer.pollFor(2 * time.Second)
	peer.checkRendered(t, 60, 61, 62, 63)
}

func TestOnlyANewBundlesPauseExtendsTheSilenceTimeout(t *testing.T) {
	peer := newTestPeer(Config{})
	peer.pollFor(time.Second)
	bundle := newTestBundle(0, newFrame(61, 6000))
	bundle.pause = 160 * time.Millisecond
	expected := peer.now.Add(bundle.pause - usualPause + usualSilenceTimeout)
	for index := range 2 {
		if peer.sendShards(bundle, index); !peer.receiver.SilenceDeadline().Equal(expected) {
			t.Errorf("after shard %d: deadline = %v, expected %v", index, peer.receiver.SilenceDeadline(), expected)
		}
		peer.pollFor(50 * time.Millisecond)
	}
}

// FuzzBundleShards reads shards as a number, a count, an index, a size and a payload.
func FuzzBundleShards(f *testing.F) {
	var script []byte
	bundle := newTestBundle(1, newFrame(61, 100), newFrame(62, 90))
	for _, index := range []int{2, 0, 4} {
		script = append(append(script, 1, bundle.id.DataCount, byte(index), byte(len(bundle.shards[index]))), bundle.shards[index]...)
	}
	f.Add(script)
	f.Fuzz(func(t *testing.T, script []byte) {
		peer := newTestPeer(Config{})
		peer.sendFrames(60)
		for len(script) >= 4 {
			id, size := chunk.BundleShardID{Number: uint16(script[0]), DataCount: script[1], Index: script[2]}, min(int(script[3]), len(script)-4)
			peer.sendShard(chunk.TypeBundle, id.Encode(), script[4:][:size])
			script = script[4+size:]
			if _, err := chunk.ParseContinuation(peer.receiver.AppendContinuation(peer.now, nil)); err != nil {
				t.Fatal(err)
			}
		}
	})
}
