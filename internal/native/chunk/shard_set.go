package chunk

import "math/bits"

// ShardSet is a set of shard indexes of one block.
type ShardSet [(maxDataShards + maxParityShards + 63) / 64]uint64

// Add inserts index.
func (s *ShardSet) Add(index int) { s[index>>6] |= 1 << (index & 63) }

// Remove deletes index.
func (s *ShardSet) Remove(index int) { s[index>>6] &^= 1 << (index & 63) }

// Contains reports whether index is in the set.
func (s *ShardSet) Contains(index int) bool { return s[index>>6]&(1<<(index&63)) != 0 }

// Len returns the number of indexes.
func (s *ShardSet) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// FindFirstAbsent returns the lowest index that is not in the set.
func (s *ShardSet) FindFirstAbsent() int {
	for wordIndex, word := range s {
		if ^word != 0 {
			return wordIndex*64 + bits.TrailingZeros64(^word)
		}
	}
	return len(s) * 64
}

// getByteCount returns the size of the shortest bitmap that holds the set.
func (s *ShardSet) getByteCount() (count int) {
	for wordIndex, word := range s {
		if word != 0 {
			count = wordIndex*8 + (bits.Len64(word)+7)/8
		}
	}
	return count
}
