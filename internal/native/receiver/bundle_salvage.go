package receiver

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// salvageBundles turns what has arrived behind the holes of incomplete bundles into chunks of single frames. A
// continuation can name those, so that the next relay sends only the holes.
func (r *Receiver) salvageBundles(wallTime time.Time) {
	for _, slot := range r.bundles.slots {
		a := slot.assembly
		if a == nil || a.shardSize == 0 {
			continue
		}
		var frame media.Frame
		for decoder := a.decoder; ; {
			headerStart := decoder.GetOffset()
			if !decoder.ReadFrame(a.body[:a.dataCount*a.shardSize], &frame) {
				break
			}
			dataStart := decoder.GetOffset() - len(frame.Data)
			if !a.hasReceived(headerStart, dataStart) {
				break
			}
			r.salvageFrame(wallTime, frame.Clone(), func(start, end int) bool { return a.hasReceived(dataStart+start, dataStart+end) })
		}
	}
}

// hasReceived reports whether the bytes of the body from start up to end have arrived.
func (a *bundleAssembly) hasReceived(start, end int) bool {
	for index := start / a.shardSize; index*a.shardSize < end; index++ {
		if !a.received.Contains(index) {
			return false
		}
	}
	return end <= (a.dataCount-1)*a.shardSize+a.lastShardSize
}

// salvageFrame stores the chunks of frame that lie in the ranges of its Data for which isValid is true.
func (r *Receiver) salvageFrame(wallTime time.Time, frame *media.Frame, isValid func(start, end int) bool) {
	index, layout := r.getSequencerIndex(frame.Track), chunk.GetLayout(frame)
	for shardIndex, payload := range chunk.GetChunks(frame) {
		var mediaChunk chunk.Chunk
		if _, err := mediaChunk.Parse(payload); err != nil || !isValid(layout.GetDataRange(shardIndex)) {
			continue
		}
		if a := r.sequencers[index].findAssembly(&mediaChunk); a != nil {
			a.addChunk(&mediaChunk)
			a.updateTime, a.frame.ArrivalTime = r.lastTime, wallTime
		}
	}
	r.releaseFrames(wallTime, index, r.sequencers[index].findNext())
}
