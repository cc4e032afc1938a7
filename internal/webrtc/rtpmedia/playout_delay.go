package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	maxPlayoutDelay = 500 * time.Millisecond
	// Per frame, the delay rises by playoutDelayRise, which slows playback without a freeze, and falls
	// by playoutDelayFall.
	playoutDelayRise = 10 * time.Millisecond
	playoutDelayFall = 250 * time.Microsecond
	// repairMemory is how long after a NACK the delay allows for repairs.
	repairMemory = 10 * time.Second
)

// playoutDelay is the minimum that a Sender requests in the playout-delay extension: the transfer time
// of a keyframe, plus the time for repairs on a lossy link.
type playoutDelay struct {
	current      time.Duration
	keyframeSize int
	// repairExpiry is repairMemory after the last NACK.
	repairExpiry time.Duration
}

func (d *playoutDelay) addFrame(now time.Duration, frame *media.Frame, congestion *congestionController) {
	isFirstFrame := d.keyframeSize == 0
	if frame.Keyframe {
		d.keyframeSize = len(frame.Data)
	}
	target := time.Duration(float64(d.keyframeSize) / congestion.getCapacity() * float64(time.Second))
	if now < d.repairExpiry {
		target += congestion.path.GetRTT() * 3 / 2
	}
	if !isFirstFrame {
		d.current = min(max(target, d.current-playoutDelayFall), d.current+playoutDelayRise, maxPlayoutDelay)
	}
}
