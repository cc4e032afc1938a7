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
	// lossDetectionTime covers the wait for the next frame, which reveals the loss of a frame's last packet.
	lossDetectionTime = 50 * time.Millisecond
	// overloadDelay covers a late poll for a frame, and one for its repair.
	overloadDelay = 200 * time.Millisecond
	// A stall below minUpstreamStall is left to the player's own jitter buffer. A longer one raises the delay,
	// and is forgotten by upstreamStallDecay per frame: 100 ms in 22 s at 30 frames a second.
	minUpstreamStall   = 60 * time.Millisecond
	upstreamStallDecay = 150 * time.Microsecond
)

// playoutDelay is the minimum that a Sender requests in the playout-delay extension: the transfer time
// of a keyframe, plus the time for two repairs on a lossy link, the viewer's or the host's.
type playoutDelay struct {
	current      time.Duration
	keyframeSize int
	// repairExpiry is repairMemory after the last NACK.
	repairExpiry time.Duration
	// upstreamStall is the decaying maximum of the time by which a frame reached this relay late.
	upstreamStall time.Duration
	isOverloaded  bool
}

// observeArrival takes consecutive frames. It ignores a stall that no delay could hide.
func (d *playoutDelay) observeArrival(previous, frame *media.Frame) {
	d.upstreamStall = max(d.upstreamStall-upstreamStallDecay, 0)
	stall := frame.ArrivalTime.Sub(previous.ArrivalTime) - getCaptureInterval(previous, frame)
	if stall >= minUpstreamStall && stall <= maxPlayoutDelay {
		d.upstreamStall = max(d.upstreamStall, stall)
	}
}

func (d *playoutDelay) addFrame(now time.Duration, frame *media.Frame, controller *congestionController) {
	isFirstFrame := d.keyframeSize == 0
	if frame.Keyframe {
		d.keyframeSize = len(frame.Data)
	}
	target := time.Duration(float64(d.keyframeSize) / controller.getCapacity() * float64(time.Second))
	target += d.upstreamStall
	if d.isOverloaded {
		target += overloadDelay
	}
	if now < d.repairExpiry {
		target += controller.path.RTT()*5/2 + lossDetectionTime
	}
	// A browser follows each change at once, so the delay must not follow the sizes of single keyframes.
	isNearTarget := target <= d.current && d.current <= target*5/4
	if !isFirstFrame && !isNearTarget {
		d.current = min(max(target, d.current-playoutDelayFall), d.current+playoutDelayRise, maxPlayoutDelay)
	}
}
