package receiver

import "time"

// EnterBackground makes r send the feedback of a playing viewer without assembling or playing anything, so that a
// chunk.TypeChunk packet or a bundle's shard needs only its header. It is for load generators, and cannot be undone.
func (r *Receiver) EnterBackground(now time.Time) {
	r.backgroundBufferLevel = r.BufferLevel(now)
	r.isBackground = true
	r.bundles.reset()
	for index := range r.sequencers {
		r.sequencers[index].discardPending(func(*assembly) bool { return true })
	}
}
