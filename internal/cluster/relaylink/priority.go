package relaylink

import (
	"hash/crc32"
	"math"
)

// A priority is logarithmic: one unit doubles the audience. The scale is the same on every link.
const (
	// expendablePriority belongs to redundant copies, and to shows without viewers.
	expendablePriority = 0.5
	// singleViewerPriority is a unit higher, so that the effect of dropping those shows before any viewer loses video.
	singleViewerPriority = expendablePriority + 1
	// maxPriority is that of a million viewers.
	maxPriority = singleViewerPriority + 20
)

func computePriority(demand Demand, tieBreaker float64) float64 {
	if demand.IsRedundant || demand.ViewerCount == 0 {
		return expendablePriority
	}
	return singleViewerPriority + math.Log2(float64(demand.ViewerCount)+tieBreaker)
}

// computeTieBreaker returns a fraction of a viewer, so that shows with equal audiences are not suspended all at once.
func computeTieBreaker(show string) float64 {
	return float64(crc32.ChecksumIEEE([]byte(show))) / (math.MaxUint32 + 1)
}
