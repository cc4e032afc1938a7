package receiver

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// assembly collects the chunks of one frame.
type assembly struct {
	// frame has its Track, Position and Keyframe from the start, and the other fields once complete.
	frame             playout.Frame
	body              []byte
	missingBlockCount int
	layout            chunk.Layout
	blocks            []blockAssembly

	// payloadType and predecessorTag say which frame a keyframe follows.
	payloadType    uint8
	predecessorTag uint32
	// updateTime is when the latest chunk arrived.
	updateTime time.Duration
}

type blockAssembly struct {
	received chunk.ShardSet
	parity   []chunk.ParityShard
}

// Buffers come in 4 size classes per power of 2, so at most a fifth of a buffer is unused.
const sizeClassCount = 4 * 24

var (
	assemblyPools [sizeClassCount]sync.Pool
	parityPool    = sync.Pool{New: func() any { return new([chunk.MaxBundleShardSize]byte) }}
)

func findSizeClass(size int) (class, capacity int) {
	size = max(size, 256) - 1
	shift := bits.Len(uint(size)) - 3
	return 4*shift + size>>shift&3, (size>>shift + 1) << shift
}

func newAssembly(chunk *chunk.Chunk) *assembly {
	layout := chunk.Layout
	size := layout.ShardCount * layout.ShardSize
	class, capacity := findSizeClass(size)
	a, ok := assemblyPools[class].Get().(*assembly)
	if !ok {
		a = &assembly{body: make([]byte, capacity)}
	}
	*a = assembly{
		layout: layout, body: a.body[:size], missingBlockCount: layout.BlockCount,
		blocks: slices.Grow(a.blocks[:0], layout.BlockCount)[:layout.BlockCount],
	}
	for index := range a.blocks {
		a.blocks[index] = blockAssembly{parity: a.blocks[index].parity}
	}
	a.frame.Track = chunk.Track
	a.frame.Position = chunk.Position
	a.frame.Keyframe = chunk.Keyframe
	a.frame.Storage = a
	return a
}

// Release returns a to its pool.
func (a *assembly) Release() {
	// A complete frame has no parity, and its blocks have left the CPU cache.
	if !a.isComplete() {
		for index := range a.blocks {
			a.blocks[index].releaseParity()
		}
	}
	class, _ := findSizeClass(len(a.body))
	assemblyPools[class].Put(a)
}

func (b *blockAssembly) addParity(index int, shard []byte) {
	buffer := parityPool.Get().(*[chunk.MaxBundleShardSize]byte)
	b.parity = append(b.parity, chunk.ParityShard{Index: index, Data: append(buffer[:0], shard...)})
}

func (b *blockAssembly) releaseParity() {
	for _, parity := range b.parity {
		parityPool.Put((*[chunk.MaxBundleShardSize]byte)(parity.Data[:chunk.MaxBundleShardSize]))
	}
	clear(b.parity)
	b.parity = b.parity[:0]
}

func (a *assembly) isComplete() bool { return a.missingBlockCount == 0 }

func (a *assembly) id() chunk.FrameID {
	return chunk.FrameID{Track: a.frame.Track, Position: a.frame.Position}
}

// setFrame completes a with a copy of frame, which must have a's layout.
func (a *assembly) setFrame(frame *media.Frame) {
	for index := range a.blocks {
		a.blocks[index].releaseParity()
	}
	a.missingBlockCount = 0
	a.frame.Generation, a.frame.CaptureTime, a.frame.Timestamp = frame.Generation, frame.CaptureTime, frame.Timestamp
	a.frame.Data = slices.Clip(append(a.body[:0], frame.Data...))
}

// addChunk stores chunk, which must have a's layout. It returns whether the chunk was needed, and the
// number of data chunks that parity restored.
func (a *assembly) addChunk(mediaChunk *chunk.Chunk) (needed bool, recoveredCount int) {
	block := a.layout.GetBlock(mediaChunk.BlockIndex)
	state := &a.blocks[mediaChunk.BlockIndex]
	chunkSize := a.layout.ShardSize
	receivedCount := state.received.Len()
	// After setFrame, the blocks still lack shards, but body holds the frame's Data.
	if a.isComplete() || receivedCount == block.DataCount || state.received.Contains(mediaChunk.ShardIndex) {
		return false, 0
	}
	state.received.Add(mediaChunk.ShardIndex)
	data := a.body[block.FirstShard*chunkSize:][:block.DataCount*chunkSize]
	if mediaChunk.ShardIndex < block.DataCount {
		copy(data[mediaChunk.ShardIndex*chunkSize:], mediaChunk.Shard)
	} else {
		state.addParity(mediaChunk.ShardIndex, mediaChunk.Shard)
	}
	if receivedCount+1 < block.DataCount {
		return true, 0
	}
	recoveredCount = len(state.parity)
	if recoveredCount > 0 {
		chunk.RecoverBlock(data, &state.received, state.parity)
		state.releaseParity()
	}
	a.missingBlockCount--
	if a.isComplete() {
		a.layout.ReadBody(a.body, &a.frame.Frame)
	}
	return true, recoveredCount
}
