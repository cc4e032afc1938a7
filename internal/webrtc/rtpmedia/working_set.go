package rtpmedia

import (
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const typicalFramePackets = maxBurstSize / udpio.SafeDatagramSize

// AddPollState adds the memory that the next Poll or HandleRTCP is likely to use.
func (s *Sender) AddPollState(set *prefetch.WorkingSet) {
	set.Add(s)
	prefetch.AddSlice(set, s.video.extensions.block)
	unacknowledged, history := &s.congestion.unacknowledged, &s.repairs.history
	unacknowledged.AddRange(set, 0, 2*typicalFramePackets)
	unacknowledged.AddRange(set, unacknowledged.Len(), typicalFramePackets)
	history.AddRange(set, 0, typicalFramePackets)
	history.AddRange(set, history.Len(), typicalFramePackets)
}
