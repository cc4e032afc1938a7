package overload

import "time"

// renditionHoldDuration keeps a viewer's third change of rendition out of any 10 s, although each waits for a keyframe.
const renditionHoldDuration = 12 * time.Second

// renditionHold delays higher renditions after an attempt at them has made video late again.
type renditionHold struct{ restoreTime, endTime time.Time }

func (h *renditionHold) recordLevel(now time.Time, previous, latest level) {
	switch {
	case latest < previous:
		h.restoreTime = now
	case latest > previous && now.Sub(h.restoreTime) < renditionHoldDuration:
		h.endTime = now.Add(renditionHoldDuration)
	}
}

func (h *renditionHold) isActive(now time.Time) bool { return now.Before(h.endTime) }
