package experience

import "github.com/liverelay/liverelay/internal/support/prefetch"

// AddState adds the memory that the next frame and the next audio span will use.
func (s *Scorer) AddState(set *prefetch.WorkingSet) {
	set.Add(s)
	prefetch.AddLast(set, s.result.Seconds)
	s.sync.frames.AddRange(set, 0, s.sync.frames.Len()+1)
	s.sync.spans.AddRange(set, 0, s.sync.spans.Len()+1)
	s.clock.steps.AddRange(set, 0, s.clock.steps.Len()+1)
}
