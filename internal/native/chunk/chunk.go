package chunk

import (
	"encoding/binary"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// ChunkHeaderSize is the number of payload bytes before the shard.
	ChunkHeaderSize = 12
	// MaxShardSize fills a datagram.
	MaxShardSize       = udpio.MaxDatagramSize - PacketOverhead - ChunkHeaderSize
	minPaddedShardSize = MaxShardSize * 4 / 5
	// bodyHeaderSize covers the generation, the capture time and the RTP timestamp.
	bodyHeaderSize = 20

	maxDataShards   = 128
	maxParityShards = maxDataShards/3 + 2
	keyframeFlag    = 0x08
	trackMask       = 0x07
)

// Layout says how a frame's body divides into equal shards, and the shards into Reed-Solomon blocks.
type Layout struct {
	BodySize, ShardSize, ShardCount, BlockCount int
}

// GetLayout returns the layout of frame.
func GetLayout(frame *media.Frame) Layout { return computeLayout(bodyHeaderSize + len(frame.Data)) }

func computeLayout(bodySize int) Layout {
	shardCount := divideRoundingUp(bodySize, MaxShardSize)
	return Layout{bodySize, divideRoundingUp(bodySize, shardCount), shardCount, divideRoundingUp(shardCount, maxDataShards)}
}

// GetDataRange returns the part of the frame's Data that the data shard at index holds.
func (l Layout) GetDataRange(index int) (start, end int) {
	return max(index*l.ShardSize-bodyHeaderSize, 0), min((index+1)*l.ShardSize, l.BodySize) - bodyHeaderSize
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// Block is a run of data shards with their parity shards. Any DataCount of them restore the data.
// Within a block, data shards are numbered from 0 and parity shards from DataCount.
type Block struct {
	// FirstShard and FirstParity are indexes into GetChunks and GetParity.
	FirstShard, FirstParity int
	DataCount, ParityCount  int
}

// CountParityShards returns how many parity shards a block of dataCount shards has.
func CountParityShards(dataCount int) int { return dataCount/3 + 2 }

// GetBlock returns the block at index, which must be below BlockCount.
func (l Layout) GetBlock(index int) Block {
	if l.BlockCount == 1 {
		return Block{DataCount: l.ShardCount, ParityCount: CountParityShards(l.ShardCount)}
	}
	first, end := index*l.ShardCount/l.BlockCount, (index+1)*l.ShardCount/l.BlockCount
	parityCount := CountParityShards(l.ShardCount / l.BlockCount)
	return Block{first, index * parityCount, end - first, parityCount}
}

// Chunk is a shard with the header that names it. An RTP payload holds one or more.
type Chunk struct {
	FrameID
	Keyframe               bool
	Layout                 Layout
	BlockIndex, ShardIndex int
	Shard                  []byte
}

func appendChunkHeader(destination []byte, frame *media.Frame, blockIndex, shardIndex int) []byte {
	flags := Version<<4 | byte(frame.Track)
	if frame.Keyframe {
		flags |= keyframeFlag
	}
	size := bodyHeaderSize + len(frame.Data)
	destination = appendPosition(append(destination, flags), frame.Position)
	return append(destination, byte(size>>16), byte(size>>8), byte(size), byte(blockIndex), byte(shardIndex))
}

// Parse parses the first chunk of payload into c and checks every field against the layout. Shard aliases
// payload. rest holds the chunks that follow, and is nil if there is only padding.
func (c *Chunk) Parse(payload []byte) (rest []byte, err error) {
	if len(payload) < ChunkHeaderSize {
		return nil, ErrMalformed
	}
	if payload[0]>>4 != Version {
		return nil, ErrVersion
	}
	c.FrameID = FrameID{media.Track(payload[0] & trackMask), readPosition(payload[1:])}
	c.Keyframe = payload[0]&keyframeFlag != 0
	c.BlockIndex, c.ShardIndex, c.Shard = int(payload[10]), int(payload[11]), payload[ChunkHeaderSize:]
	bodySize := int(binary.BigEndian.Uint32(payload[6:]) & 0xffffff)
	if c.Track >= media.TrackCount || bodySize < bodyHeaderSize || bodySize > bodyHeaderSize+media.MaxFrameSize {
		return nil, ErrMalformed
	}
	c.Layout = computeLayout(bodySize)
	if len(c.Shard) < c.Layout.ShardSize || c.BlockIndex >= c.Layout.BlockCount {
		return nil, ErrMalformed
	}
	if block := c.Layout.GetBlock(c.BlockIndex); c.ShardIndex >= block.DataCount+block.ParityCount {
		return nil, ErrMalformed
	}
	c.Shard, rest = c.Shard[:c.Layout.ShardSize], c.Shard[c.Layout.ShardSize:]
	if len(rest) == 0 || rest[0] == 0 {
		return nil, nil
	}
	return rest, nil
}

// GetChunks returns the payloads of frame's data shards. They are computed once per frame.
func GetChunks(frame *media.Frame) [][]byte { return frame.Chunks.GetPayloads(frame, splitFrame) }

func splitFrame(frame *media.Frame) [][]byte {
	layout := GetLayout(frame)
	payloads := allocatePayloads(layout.ShardCount, layout)
	data := frame.Data
	for blockIndex := range layout.BlockCount {
		block := layout.GetBlock(blockIndex)
		for shardIndex, payload := range payloads[block.FirstShard:][:block.DataCount] {
			header := appendChunkHeader(payload[:0], frame, blockIndex, shardIndex)
			if block.FirstShard+shardIndex == 0 {
				header = binary.BigEndian.AppendUint64(header, uint64(frame.Generation))
				header = binary.BigEndian.AppendUint64(header, uint64(frame.CaptureTime))
				header = binary.BigEndian.AppendUint32(header, frame.Timestamp)
			}
			data = data[copy(payload[len(header):], data):]
		}
	}
	return payloads
}

func allocatePayloads(count int, layout Layout) [][]byte {
	size := ChunkHeaderSize + layout.ShardSize
	capacity := size
	if layout.ShardSize >= minPaddedShardSize {
		capacity = ChunkHeaderSize + MaxShardSize
	}
	buffer, payloads := make([]byte, count*capacity), make([][]byte, count)
	for index := range payloads {
		payloads[index] = buffer[index*capacity:][:size:capacity]
	}
	return payloads
}

// PadChunk extends payload, from GetChunks or GetParity, with zeros to size bytes, so that chunks of
// several frames fit one GSO send. It leaves a payload unchanged that is under 80% of the maximum size.
func PadChunk(payload []byte, size int) []byte {
	return payload[:min(max(size, len(payload)), cap(payload))]
}

// ReadBody sets frame's Generation, CaptureTime, Timestamp and Data from the concatenated data shards.
// Data aliases shards.
func (l Layout) ReadBody(shards []byte, frame *media.Frame) {
	frame.Generation = media.Generation(binary.BigEndian.Uint64(shards))
	frame.CaptureTime = int64(binary.BigEndian.Uint64(shards[8:]))
	frame.Timestamp = binary.BigEndian.Uint32(shards[16:])
	frame.Data = shards[bodyHeaderSize:l.BodySize:l.BodySize]
}
