package placement

import "math/bits"

// loadPrecision is the number of significant bits with which viewers learn a region's load. It is enough to divide a dead
// region's viewers among the others, and does not disclose the audience.
const loadPrecision = 4

// GetRegionViewerCount returns about how many viewers the region would lose with its death.
func (b *Balancer) GetRegionViewerCount() uint32 { return roundLoad(b.placer.loadView().viewerCount) }

// GetRegionSpareCapacity returns about how many more viewers the region takes without degrading any.
func (b *Balancer) GetRegionSpareCapacity() uint32 {
	spare := b.placer.loadView().cumulativeSpare
	if len(spare) == 0 {
		return 0
	}
	return roundLoad(spare[len(spare)-1])
}

func roundLoad(count int) uint32 {
	shift := max(bits.Len32(uint32(count))-loadPrecision, 0)
	return uint32(count) >> shift << shift
}
