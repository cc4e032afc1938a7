package playout

import "github.com/liverelay/liverelay/internal/support/prefetch"

// nextFrameCount is how many frames of a kind a Poll usually reads.
const nextFrameCount = 3

// AddState adds the memory that the next frames and polls will use.
func (p *Player) AddState(set *prefetch.WorkingSet) {
	set.Add(p)
	for kind := range p.buffer.tracks {
		frames := &p.buffer.tracks[kind].frames
		frames.AddRange(set, 0, 1)
		frames.AddRange(set, frames.Len(), 1)
		for index := range min(frames.Len(), nextFrameCount) {
			set.Add(*frames.At(index))
		}
	}
}

// AddState adds the memory that the next packets and steps will use. Only the caller of NextStep may call it.
func (o *AudioOutput) AddState(set *prefetch.WorkingSet) {
	set.Add(&o.packetCount)
	set.Add(&o.seekCount)
	set.Add(o.schedule.Load())
	set.Add(o.previous)
	if o.lentPackets.Len() > 0 {
		o.lentPackets.AddRange(set, 0, 1)
		set.Add(*o.lentPackets.At(0))
	}
	set.Add(&o.packets[o.packetCount.Load()%maxQueuedFrames])
	set.Add(&o.packets[o.nextIndex%maxQueuedFrames])
	for offset := range uint64(nextFrameCount) {
		set.Add(o.packets[(o.nextIndex+offset)%maxQueuedFrames].Load())
	}
}
