package chunk

import (
	"github.com/klauspost/reedsolomon"

	"github.com/liverelay/liverelay/internal/media"
)

// galois provides the library's vectorized GF(2^8) kernels. Its Encoder is not used, because it inverts
// a matrix over all data shards for each loss pattern (journal/first-frame.md).
var galois reedsolomon.LowLevel

// getCoefficient returns an element of the Cauchy matrix.
func getCoefficient(parityIndex, dataIndex int) byte {
	return reedsolomon.Inv(byte(parityIndex ^ dataIndex))
}

// GetParity returns the payloads of frame's parity shards. They are computed once per frame.
func GetParity(frame *media.Frame) [][]byte { return frame.Parity.GetPayloads(frame, encodeParity) }

func encodeParity(frame *media.Frame) [][]byte {
	layout, chunks := GetLayout(frame), GetChunks(frame)
	payloads := allocatePayloads(layout.BlockCount*layout.GetBlock(0).ParityCount, layout)
	for blockIndex := range layout.BlockCount {
		block := layout.GetBlock(blockIndex)
		for offset, payload := range payloads[block.FirstParity:][:block.ParityCount] {
			parityIndex := block.DataCount + offset
			appendChunkHeader(payload[:0], frame, blockIndex, parityIndex)
			for dataIndex, chunk := range chunks[block.FirstShard:][:block.DataCount] {
				galois.GalMulSliceXor(getCoefficient(parityIndex, dataIndex), chunk[ChunkHeaderSize:], payload[ChunkHeaderSize:])
			}
		}
	}
	return payloads
}

// ParityShard is a received parity shard with its index in the block.
type ParityShard struct {
	Index int
	Data  []byte
}

// RecoverBlock fills in the shards of data, one block's concatenated data shards, that are not in
// received. parity must hold one distinct shard for each of them, and is overwritten.
func RecoverBlock(data []byte, received *ShardSet, parity []ParityShard) {
	shardSize := len(parity[0].Data)
	missing := make([]int, 0, maxParityShards)
	for dataIndex := range len(data) / shardSize {
		if !received.Contains(dataIndex) {
			missing = append(missing, dataIndex)
			continue
		}
		for _, shard := range parity {
			galois.GalMulSliceXor(getCoefficient(shard.Index, dataIndex), data[dataIndex*shardSize:][:shardSize], shard.Data)
		}
	}
	// Gauss-Jordan elimination. Every minor of a Cauchy matrix is non-zero, so no pivot is 0. Each
	// matrix row is stored in a missing shard until the solution replaces it.
	getRow := func(row int) []byte { return data[missing[row]*shardSize:][:len(missing)] }
	for row, shard := range parity {
		for column, dataIndex := range missing {
			getRow(row)[column] = getCoefficient(shard.Index, dataIndex)
		}
	}
	for pivot := range parity {
		inverse := reedsolomon.Inv(getRow(pivot)[pivot])
		galois.GalMulSlice(inverse, getRow(pivot), getRow(pivot))
		galois.GalMulSlice(inverse, parity[pivot].Data, parity[pivot].Data)
		for row := range parity {
			if factor := getRow(row)[pivot]; row != pivot {
				galois.GalMulSliceXor(factor, getRow(pivot), getRow(row))
				galois.GalMulSliceXor(factor, parity[pivot].Data, parity[row].Data)
			}
		}
	}
	for row, dataIndex := range missing {
		copy(data[dataIndex*shardSize:], parity[row].Data)
	}
}
