package availability

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// MaxShowSetSize keeps a ShowSet within 240 bytes of gossip.
const MaxShowSetSize = 60

// ShowKey is a 32-bit hash of a show's name. A full ShowSet matches 1 in 70 million other shows.
type ShowKey [4]byte

// NewShowKey returns the key of show.
func NewShowKey(show string) (key ShowKey) {
	binary.BigEndian.PutUint32(key[:], uint32(xxhash.Sum64String(show)))
	return key
}

// ShowSet is a sorted sequence of ShowKeys. The zero value is empty.
type ShowSet string

// NewShowSet returns the set of the first MaxShowSetSize of shows.
func NewShowSet(shows ...string) ShowSet {
	var keys [][]byte
	for _, show := range shows[:min(len(shows), MaxShowSetSize)] {
		key := NewShowKey(show)
		keys = append(keys, key[:])
	}
	slices.SortFunc(keys, slices.Compare)
	return ShowSet(slices.Concat(keys...))
}

// Contains reports whether the set holds key.
func (s ShowSet) Contains(key ShowKey) bool {
	for ; len(s) >= len(key); s = s[len(key):] {
		if string(s[:len(key)]) == string(key[:]) {
			return true
		}
	}
	return false
}
