package relaylink

import (
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/deque"
)

// fragmentQueue holds what a subscription still has to send of the frames that it has started in one track class.
// A started frame is always delivered, so the child never has to give up on one.
type fragmentQueue struct {
	lost deque.Deque[fragment]
	// unsent is the rest of the latest frame. Its frame is nil if there is none.
	unsent fragment
}

func (q *fragmentQueue) hasFragment() bool { return q.lost.Len() > 0 || q.unsent.frame != nil }

func (q *fragmentQueue) startFrame(frame *media.Frame, number frameNumber) {
	q.unsent = fragment{frame: frame, number: number, end: len(frame.Data)}
}

// peekFragment requires hasFragment.
func (q *fragmentQueue) peekFragment() *fragment {
	if q.lost.Len() > 0 {
		return q.lost.At(0)
	}
	return &q.unsent
}

// takeFragment removes at most maxDataSize bytes from the result of peekFragment.
func (q *fragmentQueue) takeFragment(maxDataSize int) fragment {
	next := q.peekFragment()
	taken := *next
	switch {
	case next.end-next.start > maxDataSize:
		taken.end = next.start + maxDataSize
		next.start = taken.end
	case q.lost.Len() > 0:
		q.lost.PopFront()
	default:
		q.unsent = fragment{}
	}
	return taken
}
