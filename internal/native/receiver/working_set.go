package receiver

import (
	"unsafe"

	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/support/prefetch"
)

// AddState adds the memory that the next packets and polls will use: the Receiver's to set, and its Player's to
// playerSet.
func (r *Receiver) AddState(set, playerSet *prefetch.WorkingSet) {
	set.AddPrefix(r, unsafe.Offsetof(r.reporter)+unsafe.Offsetof(r.reporter.arrivalTicks))
	set.Add(r.reporter.slot(r.reporter.highest + 1))
	prefetch.AddSlice(set, r.sequencers)
	for kind := range playout.KindCount {
		set.Add(unsafe.SliceData(r.sequencers[kind].pending))
	}
	if r.player != nil {
		r.player.AddState(playerSet)
	}
}
