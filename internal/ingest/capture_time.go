package ingest

import "time"

// journal/presentation-deadline.md has the measurements behind these values.
const (
	// The least transit time covers one or two transitWindows. A queue that lasts longer counts as a slow host clock.
	transitWindow = 15 * time.Second
	// The correction gets a new slope every slewInterval, and changes by at most one part in slewDivisor of the
	// host's time. A player follows that without an audible change.
	slewInterval = 500 * time.Millisecond
	slewDivisor  = 50
	// minError keeps the intervals of a host with an exact clock exact.
	minError = 2 * time.Millisecond
	// maxRTT limits the effect of a first sample that includes retransmissions.
	maxRTT = 300 * time.Millisecond
)

// slew is a correction that is linear in the host's time, and changes by change per slewInterval up to its end.
type slew struct{ startTime, correction, change time.Duration }

func (s slew) getCorrection(hostTime time.Duration) time.Duration {
	progress := min(max(hostTime-s.startTime, 0), slewInterval).Seconds() / slewInterval.Seconds()
	return s.correction + time.Duration(progress*float64(s.change))
}

// captureTimeEstimator moves a host's times to the region's clock, whatever the offset and drift between the two. It
// assumes that the fastest recent frame has taken half a round trip. The correction is a function of the host's time,
// so simultaneous frames of different tracks stay simultaneous.
type captureTimeEstimator struct {
	rtt       time.Duration
	isStarted bool
	// minTransits holds the least arrival time minus host time, of the window that ends at windowEndTime and of the
	// one before it.
	minTransits   [2]time.Duration
	windowEndTime time.Time
	// slews is in descending order of time. It reaches back as far as a repaired frame can trail the newest one.
	slews [6]slew
}

func (e *captureTimeEstimator) setRTT(rtt time.Duration) { e.rtt = min(rtt, maxRTT) }

// addFrame returns the frame's capture time since the Unix epoch.
func (e *captureTimeEstimator) addFrame(hostTime time.Duration, arrivalTime time.Time) time.Duration {
	transit := time.Duration(arrivalTime.UnixNano()) - hostTime
	if !e.isStarted {
		e.isStarted, e.minTransits[0] = true, transit
		for index := range e.slews {
			e.slews[index] = slew{startTime: hostTime - slewInterval, correction: transit - e.rtt/2}
		}
	}
	if !arrivalTime.Before(e.windowEndTime) {
		e.minTransits, e.windowEndTime = [2]time.Duration{transit, e.minTransits[0]}, arrivalTime.Add(transitWindow)
	}
	e.minTransits[0] = min(e.minTransits[0], transit)
	if hostTime >= e.slews[0].startTime+slewInterval {
		e.startSlew(hostTime)
	}
	index := 0
	for index+1 < len(e.slews) && hostTime < e.slews[index].startTime {
		index++
	}
	return hostTime + e.slews[index].getCorrection(hostTime).Truncate(time.Microsecond)
}

func (e *captureTimeEstimator) startSlew(hostTime time.Duration) {
	next := slew{startTime: hostTime, correction: e.slews[0].getCorrection(hostTime)}
	if deviation := min(e.minTransits[0], e.minTransits[1]) - e.rtt/2 - next.correction; deviation.Abs() >= minError {
		next.change = min(max(deviation, -slewInterval/slewDivisor), slewInterval/slewDivisor)
	}
	copy(e.slews[1:], e.slews[:])
	e.slews[0] = next
}
