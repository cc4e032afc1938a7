package receiver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// Past either limit, a sequencer discards the frame that has been pending longest.
const (
	maxPendingFrames = 1024
	maxPendingBytes  = 16 << 20
)

// sequencer puts frames into decoding order. A viewer has one sequencer for audio and one for all renditions. A
// preparation has one per track.
type sequencer struct {
	// pending holds the frames that are incomplete or wait for an earlier one, in order of arrival.
	pending      []*assembly
	pendingBytes int
	started      bool
	// last is the newest decodable frame.
	last     chunk.FrameID
	lastTime playout.MediaTime
}

// findAssembly returns the assembly for chunk, or nil if the sequencer has passed the frame or the chunk
// contradicts earlier ones.
func (s *sequencer) findAssembly(chunk *chunk.Chunk) *assembly {
	if s.started && chunk.Track == s.last.Track && chunk.Position <= s.last.Position {
		return nil
	}
	for _, a := range slices.Backward(s.pending) {
		if a.id() == chunk.FrameID {
			if a.layout.BodySize != chunk.Layout.BodySize {
				return nil
			}
			return a
		}
	}
	a := newAssembly(chunk)
	s.pending = append(s.pending, a)
	s.pendingBytes += len(a.body)
	for len(s.pending) > maxPendingFrames || s.pendingBytes > maxPendingBytes {
		s.removePending(0).Release()
	}
	return a
}

func (s *sequencer) removePending(index int) *assembly {
	a := s.pending[index]
	s.pending = slices.Delete(s.pending, index, index+1)
	s.pendingBytes -= len(a.body)
	return a
}

func (s *sequencer) discardPending(shouldDiscard func(*assembly) bool) {
	for index := len(s.pending) - 1; index >= 0; index-- {
		if shouldDiscard(s.pending[index]) {
			s.removePending(index).Release()
		}
	}
}

func (s *sequencer) isSuccessor(a *assembly) bool {
	return s.started && a.frame.Track == s.last.Track && a.frame.Position == s.last.Position+1
}

// isEntryPoint reports whether decoding can continue at a without any other frame.
func (s *sequencer) isEntryPoint(a *assembly) bool {
	return a.isComplete() && a.frame.Keyframe &&
		(!s.started || a.frame.Track == s.last.Track || !a.frame.MediaTime().IsBefore(s.lastTime))
}

// findNext returns the complete frame that the sender put after last, or nil.
func (s *sequencer) findNext() *assembly {
	var next *assembly
	for _, a := range s.pending {
		if a.isComplete() && s.isSuccessor(a) {
			return a
		}
		spliced := a.payloadType == chunk.TypeSpliceChunk && s.started && a.predecessorTag == s.last.GetTag()
		if next == nil && (spliced || a.payloadType == chunk.TypeStartChunk) && s.isEntryPoint(a) {
			next = a
		}
	}
	return next
}

// findEntryPoint returns the earliest frame to which the sequencer could skip, or nil.
func (s *sequencer) findEntryPoint() *assembly {
	var earliest *assembly
	for _, a := range s.pending {
		if s.isEntryPoint(a) && (earliest == nil || a.frame.MediaTime().IsBefore(earliest.frame.MediaTime())) {
			earliest = a
		}
	}
	return earliest
}

// advanceTo makes the pending frame a the newest decodable one. The caller then owns a.
func (s *sequencer) advanceTo(now time.Duration, a *assembly) {
	a.frame.IsAfterGap = !s.isSuccessor(a)
	s.removePending(slices.Index(s.pending, a))
	s.started = true
	s.last = a.id()
	s.lastTime = a.frame.MediaTime()
	if a.frame.Keyframe {
		s.discardPending(func(other *assembly) bool {
			if other.frame.Track == a.frame.Track {
				return other.frame.Position < a.frame.Position
			}
			return now-other.updateTime > holeTimeout
		})
	}
}

// describeProgress adds the sequencer's position and received ranges to continuation.
func (s *sequencer) describeProgress(continuation *chunk.Continuation) {
	next, known := chunk.FrameID{Track: s.last.Track, Position: s.last.Position + 1}, s.started
	// An unfinished start is continued, and not repeated.
	for _, a := range s.pending {
		if a.payloadType == chunk.TypeStartChunk && !a.isComplete() {
			next, known = a.id(), true
		}
	}
	if !known {
		return
	}
	// The next sender knows nothing of a rendition switch that is in progress.
	s.discardPending(func(a *assembly) bool { return a.frame.Track != next.Track })
	continuation.Next[next.Track] = next.Position
	slices.SortFunc(s.pending, func(first, second *assembly) int {
		return cmp.Compare(first.frame.Position, second.frame.Position)
	})
	receivedRanges := continuation.Received
	for _, a := range s.pending {
		if !a.isComplete() {
			for index := range a.blocks {
				if shards := a.blocks[index].received; shards.Len() > 0 {
					receivedRanges = append(receivedRanges, chunk.ReceivedRange{FrameID: a.id(), BlockIndex: uint8(index), Shards: shards})
				}
			}
		} else if count := len(receivedRanges); count > 0 && canExtendRun(&receivedRanges[count-1], a.id()) {
			receivedRanges[count-1].FrameCount++
		} else {
			receivedRanges = append(receivedRanges, chunk.ReceivedRange{FrameID: a.id(), FrameCount: 1})
		}
	}
	continuation.Received = receivedRanges
}

func canExtendRun(run *chunk.ReceivedRange, id chunk.FrameID) bool {
	return run.FrameCount < math.MaxUint8 && run.Track == id.Track && run.Position+media.Position(run.FrameCount) == id.Position
}
