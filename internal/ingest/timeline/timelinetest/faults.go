// Package timelinetest models the pauses and timestamp jumps of a host's encoder, for tests.
package timelinetest

import (
	"math/rand/v2"
	"time"
)

// Kind names what a Fault does.
type Kind string

// The kinds of fault.
const (
	// Pause sends nothing for Duration. The timestamps advance meanwhile.
	Pause Kind = "pause"
	// StoppedClock sends nothing for Duration, and then continues with the next timestamp.
	StoppedClock Kind = "stopped_clock"
	// Jump adds Duration, which may be negative, to all later timestamps.
	Jump Kind = "jump"
	// Stall delays all packets of Duration to its end.
	Stall Kind = "stall"
)

// Tracks selects the tracks of a Fault.
type Tracks string

// The selections.
const (
	Audio Tracks = "audio"
	Video Tracks = "video"
	Both  Tracks = "both"
)

// Fault applies to the frames that are captured from StartTime on.
type Fault struct {
	Kind                Kind
	Tracks              Tracks
	StartTime, Duration time.Duration
}

// EndTime returns the capture time from which frames flow normally again.
func (f Fault) EndTime() time.Duration {
	if f.Kind == Jump {
		return f.StartTime
	}
	return f.StartTime + f.Duration
}

// Faults is ordered by StartTime.
type Faults []Fault

// GenerateFaults returns faults of 0.7 s to maxPause, with at least minInterval after each. The first may be a
// track's late start.
func GenerateFaults(random *rand.Rand, faultCount int, maxPause, minInterval time.Duration) (faults Faults) {
	pickDuration := func(low, high time.Duration) time.Duration {
		return (low + time.Duration(random.Int64N(int64(high-low)))).Round(time.Millisecond)
	}
	var endTime time.Duration
	for index := range faultCount {
		fault := Fault{
			Kind:      []Kind{Pause, StoppedClock, Jump, Jump, Stall}[random.IntN(5)],
			Tracks:    []Tracks{Audio, Video, Both}[random.IntN(3)],
			StartTime: endTime + pickDuration(minInterval, minInterval+time.Second),
			Duration:  pickDuration(700*time.Millisecond, maxPause),
		}
		if fault.Kind == Jump {
			fault.Duration *= time.Duration([]int{1, -1, 1000, -1000}[random.IntN(4)])
		} else if index == 0 && fault.Kind == Pause {
			fault.StartTime = 0
		}
		faults, endTime = append(faults, fault), fault.EndTime()
	}
	return faults
}

// ApplyToFrame returns the timestamp and the sending time of the frame that is captured at captureTime.
func (f Faults) ApplyToFrame(isVideo bool, captureTime time.Duration) (timestamp, sendTime time.Duration, isSent bool) {
	timestamp, sendTime = captureTime, captureTime
	for _, fault := range f {
		isActive := captureTime < fault.EndTime()
		switch {
		case captureTime < fault.StartTime || fault.Tracks != Both && isVideo != (fault.Tracks == Video):
		case fault.Kind == Jump:
			timestamp += fault.Duration
		case fault.Kind == Stall:
			sendTime = max(sendTime, fault.EndTime())
		case isActive:
			return 0, 0, false
		case fault.Kind == StoppedClock:
			timestamp -= fault.Duration
		}
	}
	return timestamp, sendTime, true
}

// IsSettled reports whether captureTime is outside each fault, the leadTime before it and the settleTime after it.
func (f Faults) IsSettled(captureTime, leadTime, settleTime time.Duration) bool {
	for _, fault := range f {
		if captureTime >= fault.StartTime-leadTime && captureTime < fault.EndTime()+settleTime {
			return false
		}
	}
	return true
}
