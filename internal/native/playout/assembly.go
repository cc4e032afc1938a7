package playout

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// assembly collects the shards of one frame.
type assembly struct {
	// frame has its Track, Position and Keyframe from the start, and the other fields once complete.
	frame             media.Frame
	layout            chunk.Layout
	shards            []byte
	blocks            []blockAssembly
	missingBlockCount int

	// payloadType and predecessorTag say which frame a keyframe follows.
	payloadType    uint8
	predecessorTag uint32
	// updateTime is when the latest shard arrived, and readyTime when the frame became decodable.
	updateTime, readyTime time.Duration
	// afterGap is true if the frame does not directly follow the one before it in its lane.
	afterGap bool
	// laneTime is the playing time of the lane's frames up to this one, without the gaps.
	laneTime time.Duration
}

type blockAssembly struct {
	received chunk.ShardSet
	parity   []chunk.ParityShard
}

// Buffers come in 4 size classes per power of 2, so at most a fifth of a buffer is unused.
var (
	assemblyPools [4 * 24]sync.Pool
	parityPool    = sync.Pool{New: func() any { return new([chunk.MaxShardSize]byte) }}
)

func getSizeClass(size int) (class, capacity int) {
	size = max(size, 256) - 1
	shift := bits.Len(uint(size)) - 3
	return 4*shift + size>>shift&3, (size>>shift + 1) << shift
}

func newAssembly(chunk *chunk.Chunk) *assembly {
	layout := chunk.Layout
	size := layout.ShardCount * layout.ShardSize
	class, capacity := getSizeClass(size)
	a, ok := assemblyPools[class].Get().(*assembly)
	if !ok {
		a = &assembly{shards: make([]byte, capacity)}
	}
	*a = assembly{
		frame:  media.Frame{Track: chunk.Track, Position: chunk.Position, Keyframe: chunk.Keyframe},
		layout: layout, shards: a.shards[:size], missingBlockCount: layout.BlockCount,
		blocks: slices.Grow(a.blocks[:0], layout.BlockCount)[:layout.BlockCount],
	}
	return a
}

// releaseBuffers returns a to its pool.
func (a *assembly) releaseBuffers() {
	for index := range a.blocks {
		a.blocks[index].releaseParity()
		a.blocks[index].received = chunk.ShardSet{}
	}
	class, _ := getSizeClass(len(a.shards))
	assemblyPools[class].Put(a)
}

func (b *blockAssembly) releaseParity() {
	for _, shard := range b.parity {
		parityPool.Put((*[chunk.MaxShardSize]byte)(shard.Data[:chunk.MaxShardSize]))
	}
	clear(b.parity)
	b.parity = b.parity[:0]
}

func (a *assembly) isComplete() bool { return a.missingBlockCount == 0 }

func (a *assembly) getID() chunk.FrameID {
	return chunk.FrameID{Track: a.frame.Track, Position: a.frame.Position}
}

func (a *assembly) getMediaTime() mediaTime {
	return mediaTime{a.frame.Generation, time.Duration(a.frame.CaptureTime) * time.Microsecond}
}

// addShard stores chunk, which must have a's layout. It returns whether the shard was needed, and the
// number of data shards that parity restored.
func (a *assembly) addShard(mediaChunk *chunk.Chunk) (needed bool, recoveredCount int) {
	block, state, shardSize := a.layout.GetBlock(mediaChunk.BlockIndex), &a.blocks[mediaChunk.BlockIndex], a.layout.ShardSize
	receivedCount := state.received.Len()
	if receivedCount == block.DataCount || state.received.Contains(mediaChunk.ShardIndex) {
		return false, 0
	}
	state.received.Add(mediaChunk.ShardIndex)
	data := a.shards[block.FirstShard*shardSize:][:block.DataCount*shardSize]
	if mediaChunk.ShardIndex < block.DataCount {
		copy(data[mediaChunk.ShardIndex*shardSize:], mediaChunk.Shard)
	} else {
		buffer := parityPool.Get().(*[chunk.MaxShardSize]byte)
		state.parity = append(state.parity, chunk.ParityShard{Index: mediaChunk.ShardIndex, Data: append(buffer[:0], mediaChunk.Shard...)})
	}
	if receivedCount+1 < block.DataCount {
		return true, 0
	}
	if recoveredCount = len(state.parity); recoveredCount > 0 {
		chunk.RecoverBlock(data, &state.received, state.parity)
		state.releaseParity()
	}
	if a.missingBlockCount--; a.isComplete() {
		a.layout.ReadBody(a.shards, &a.frame)
	}
	return true, recoveredCount
}

// mediaTime orders frames across tracks and generations.
type mediaTime struct {
	generation  media.Generation
	captureTime time.Duration
}

func (t mediaTime) isBefore(other mediaTime) bool {
	return t.generation < other.generation || t.generation == other.generation && t.captureTime < other.captureTime
}
