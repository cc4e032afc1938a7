package rtpmedia

import (
	"github.com/liverelay/liverelay/internal/congestion"
)

// NeedsPreciseTimers reports whether a late Poll would delay the first frame, or keep the pacer too slow.
func (s *Sender) NeedsPreciseTimers() bool {
	return s.cursor.isFirstFrame || congestion.NeedsPreciseTimers(s.congestion.getBurstSize(), s.congestion.streamRate)
}
