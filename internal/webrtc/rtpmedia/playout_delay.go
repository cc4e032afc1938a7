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
	// deadlineFall returns a viewer to a show's deadline at 6% above normal speed.
	deadlineFall = 2 * time.Millisecond
	// deadlineMargin covers the display, and the error of a browser's estimate of the arrival times. A page can only add
	// to this delay, which web/src/presentation.ts does to meet the deadline exactly. See journal/browser-deadline.md.
	deadlineMargin   = 40 * time.Millisecond
	transitSmoothing = 64
)

// playoutDelay is the minimum that a Sender requests in the playout-delay extension: the transfer time
// of a keyframe, plus the time for two repairs on a lossy link, the viewer's or the host's. In a show with a
// presentation delay, it is the part of that delay which remains when a frame arrives.
type playoutDelay struct {
	current      time.Duration
	keyframeSize int
	// repairExpiry is repairMemory after the last NACK.
	repairExpiry time.Duration
	// upstreamStall is the decaying maximum of the time by which a frame reached this relay late.
	upstreamStall time.Duration
	// transitTime is the mean of the values of observeTransit.
	transitTime  time.Duration
	isOverloaded bool
	// isConversation keeps current at 0, which leaves the delay to the player's own jitter buffer.
	isConversation bool
}

// SetConversation makes the viewer play as early as it can, whatever the show's presentation delay.
func (s *Sender) SetConversation(isConversation bool) { s.playoutDelay.isConversation = isConversation }

// observeArrival takes consecutive frames. It ignores a stall that no delay could hide.
func (d *playoutDelay) observeArrival(previous, frame *media.Frame) {
	d.upstreamStall = max(d.upstreamStall-upstreamStallDecay, 0)
	stall := frame.ArrivalTime.Sub(previous.ArrivalTime) - getCaptureInterval(previous, frame)
	if stall >= minUpstreamStall && stall <= maxPlayoutDelay {
		d.upstreamStall = max(d.upstreamStall, stall)
	}
}

// observeTransit takes the time from a frame's timestamp until its last packet left.
func (d *playoutDelay) observeTransit(transitTime time.Duration) {
	d.transitTime += (transitTime - d.transitTime) / transitSmoothing
}

// addFrame takes the show's presentation delay, which may be 0.
func (d *playoutDelay) addFrame(now time.Duration, frame *media.Frame, controller *congestionController, presentationDelay time.Duration) {
	if d.isConversation {
		return
	}
	isFirstFrame := d.keyframeSize == 0
	if frame.Keyframe {
		d.keyframeSize = len(frame.Data)
	}
	rtt := controller.path.RTT()
	transferTime := time.Duration(float64(d.keyframeSize) / controller.getCapacity() * float64(time.Second))
	var firstRepairTime, secondRepairTime, overloadTime time.Duration
	if now < d.repairExpiry {
		firstRepairTime, secondRepairTime = rtt*3/2+lossDetectionTime, rtt
	}
	if d.isOverloaded {
		overloadTime = overloadDelay
	}
	target := min(transferTime+d.upstreamStall+overloadTime+firstRepairTime+secondRepairTime, maxPlayoutDelay)
	fall, tolerance := playoutDelayFall, target/4
	if presentationDelay > 0 {
		// A viewer trails the deadline only if that leaves too little time for one of the usual causes of lateness.
		neededTime := min(max(transferTime, d.upstreamStall, overloadTime, firstRepairTime), maxPlayoutDelay)
		target = max(presentationDelay-d.transitTime-rtt/2-deadlineMargin, neededTime)
		tolerance = playoutDelayUnit
	}
	if presentationDelay > 0 || d.current > maxPlayoutDelay {
		fall = deadlineFall
	}
	// A browser follows each change at once, so the delay must not follow the sizes of single keyframes.
	if isNearTarget := target <= d.current && d.current <= target+tolerance; !isFirstFrame && !isNearTarget {
		d.current = min(max(target, d.current-fall), d.current+playoutDelayRise)
	}
}
