package playout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// Past either limit, a lane discards the frame that has been pending longest.
const (
	maxPendingFrames = 1024
	maxPendingBytes  = 16 << 20
)

// lane puts frames into decoding order. A viewer has one lane for audio and one for all renditions. A
// child relay has one per track.
type lane struct {
	// pending holds the frames that are incomplete or wait for an earlier one, in order of arrival.
	pending      []*assembly
	pendingBytes int
	started      bool
	// last is the newest decodable frame.
	last     chunk.FrameID
	lastTime mediaTime
}

// findAssembly returns the assembly for chunk, or nil if the lane has passed the frame or the chunk
// contradicts earlier ones.
func (l *lane) findAssembly(chunk *chunk.Chunk) *assembly {
	if l.started && chunk.Track == l.last.Track && chunk.Position <= l.last.Position {
		return nil
	}
	for _, a := range slices.Backward(l.pending) {
		if a.getID() == chunk.FrameID {
			if a.layout.BodySize != chunk.Layout.BodySize {
				return nil
			}
			return a
		}
	}
	a := newAssembly(chunk)
	l.pending, l.pendingBytes = append(l.pending, a), l.pendingBytes+len(a.shards)
	for len(l.pending) > maxPendingFrames || l.pendingBytes > maxPendingBytes {
		l.removePending(0).releaseBuffers()
	}
	return a
}

func (l *lane) removePending(index int) *assembly {
	a := l.pending[index]
	l.pending, l.pendingBytes = slices.Delete(l.pending, index, index+1), l.pendingBytes-len(a.shards)
	return a
}

func (l *lane) discardPending(shouldDiscard func(*assembly) bool) {
	for index := len(l.pending) - 1; index >= 0; index-- {
		if shouldDiscard(l.pending[index]) {
			l.removePending(index).releaseBuffers()
		}
	}
}

func (l *lane) isSuccessor(a *assembly) bool {
	return l.started && a.frame.Track == l.last.Track && a.frame.Position == l.last.Position+1
}

// isEntryPoint reports whether decoding can continue at a without any other frame.
func (l *lane) isEntryPoint(a *assembly) bool {
	return a.isComplete() && a.frame.Keyframe && (!l.started || a.frame.Track == l.last.Track || !a.getMediaTime().isBefore(l.lastTime))
}

// findNext returns the complete frame that the sender put after last, or nil.
func (l *lane) findNext() *assembly {
	var next *assembly
	for _, a := range l.pending {
		if a.isComplete() && l.isSuccessor(a) {
			return a
		}
		spliced := a.payloadType == chunk.TypeSpliceChunk && l.started && a.predecessorTag == l.last.GetTag()
		if next == nil && (spliced || a.payloadType == chunk.TypeStartChunk) && l.isEntryPoint(a) {
			next = a
		}
	}
	return next
}

// findEntryPoint returns the earliest frame to which the lane could skip, or nil.
func (l *lane) findEntryPoint() *assembly {
	var earliest *assembly
	for _, a := range l.pending {
		if l.isEntryPoint(a) && (earliest == nil || a.getMediaTime().isBefore(earliest.getMediaTime())) {
			earliest = a
		}
	}
	return earliest
}

// advanceTo makes the pending frame a the newest decodable one. The caller then owns a.
func (l *lane) advanceTo(now time.Duration, a *assembly) {
	a.readyTime, a.afterGap = now, !l.isSuccessor(a)
	l.removePending(slices.Index(l.pending, a))
	l.started, l.last, l.lastTime = true, a.getID(), a.getMediaTime()
	if a.frame.Keyframe {
		l.discardPending(func(other *assembly) bool {
			if other.frame.Track == a.frame.Track {
				return other.frame.Position < a.frame.Position
			}
			return now-other.updateTime > relayHoleTimeout
		})
	}
}

// describeProgress adds the lane's position and holdings to continuation.
func (l *lane) describeProgress(continuation *chunk.Continuation) {
	next, known := chunk.FrameID{Track: l.last.Track, Position: l.last.Position + 1}, l.started
	// An unfinished start is continued, and not repeated.
	for _, a := range l.pending {
		if a.payloadType == chunk.TypeStartChunk && !a.isComplete() {
			next, known = a.getID(), true
		}
	}
	if !known {
		return
	}
	// The next sender knows nothing of a rendition switch that is in progress.
	l.discardPending(func(a *assembly) bool { return a.frame.Track != next.Track })
	continuation.Next[next.Track] = next.Position
	slices.SortFunc(l.pending, func(first, second *assembly) int { return cmp.Compare(first.frame.Position, second.frame.Position) })
	holdings := continuation.Holdings
	for _, a := range l.pending {
		if !a.isComplete() {
			for index := range a.blocks {
				if shards := a.blocks[index].received; shards.Len() > 0 {
					holdings = append(holdings, chunk.Holding{FrameID: a.getID(), BlockIndex: uint8(index), Shards: shards})
				}
			}
		} else if count := len(holdings); count > 0 && canExtendRun(&holdings[count-1], a.getID()) {
			holdings[count-1].FrameCount++
		} else {
			holdings = append(holdings, chunk.Holding{FrameID: a.getID(), FrameCount: 1})
		}
	}
	continuation.Holdings = holdings
}

func canExtendRun(run *chunk.Holding, id chunk.FrameID) bool {
	return run.FrameCount < math.MaxUint8 && run.Track == id.Track && run.Position+media.Position(run.FrameCount) == id.Position
}
