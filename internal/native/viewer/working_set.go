package viewer

import "github.com/liverelay/liverelay/internal/support/prefetch"

// AddState is for a caller that runs many engines. It adds the memory that the next media packets and polls will
// use: that of the playout to playerSet, and the rest to set.
func (e *Engine) AddState(set, playerSet *prefetch.WorkingSet) {
	set.Add(e)
	if e.current != nil {
		set.Add(e.current)
		set.Add(e.current.sender)
		e.current.receiver.AddRTPState(set)
	}
	e.playout.AddState(set, playerSet)
}
