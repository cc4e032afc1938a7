package mediasim

import "flag"

var (
	seedOffset   = flag.Uint64("seed-offset", 0, "index of the seed set that the tests use")
	seedSetCount = flag.Int("seed-sets", 5, "number of seed sets over which a test asserts a rate")
)

// deriveSeed returns the seed with the given index in seedSet.
func deriveSeed(seedSet uint64, index int) uint64 { return seedSet<<16 + uint64(index) }
