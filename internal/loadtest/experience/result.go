package experience

import (
	"iter"
	"time"
)

const (
	// SettleDuration is the unimpaired time that makes playback settled.
	SettleDuration = 2 * time.Second
	// SettleTimeout is the time within which settled playback must start to count.
	SettleTimeout = 10 * time.Second
	// EventWindow is the time after an event in which an impairment is attributed to it.
	EventWindow = 5 * time.Second
	// DeadlineTolerance is how far from its capture time plus the presentation delay a frame still appears on deadline.
	DeadlineTolerance = 50 * time.Millisecond
)

// Impairment is a period in which one rule held.
type Impairment struct {
	Interval
	Cause Cause
}

// Loss is an amount of stalled video or damaged audio, spread evenly over an interval.
type Loss struct {
	Interval
	Amount time.Duration
}

// appendLoss merges the losses that lie within one whole second, which bounds the length of the list.
func appendLoss(losses []Loss, loss Loss) []Loss {
	if len(losses) == 0 || floorToSecond(losses[len(losses)-1].Start) != floorToSecond(loss.End) {
		return append(losses, loss)
	}
	latest := &losses[len(losses)-1]
	latest.End = max(latest.End, loss.End)
	latest.Amount += loss.Amount
	return losses
}

// Second describes the screen in one whole second of the caller's clock.
type Second struct {
	// VideoBytes is the size of the frames that appeared.
	VideoBytes uint32
	// PictureAgeMs is the time since the capture of the picture that was on the screen as the second began.
	PictureAgeMs uint32
	// AppearanceDelayMs is the time from that picture's capture until it appeared.
	AppearanceDelayMs uint32
}

// Result is what one tap saw and heard. Unimpaired playback takes 12 bytes a second.
type Result struct {
	// Interval lasts from the tap to the end of the observation.
	Interval
	// Impairments is ordered by Start. Those of different causes may overlap.
	Impairments         []Impairment
	Stalls, AudioDamage []Loss
	// Seconds begins at FirstSecond, with the second in which the first frame appeared.
	FirstSecond time.Duration
	Seconds     []Second
}

func (r *Result) getSecondStart(index int) time.Duration {
	return r.FirstSecond + time.Duration(index)*time.Second
}

// ExcludeSilences returns a copy of r in which no instant is impaired while the host was not sending.
func (r *Result) ExcludeSilences(silences []Interval) *Result {
	result := *r
	result.Impairments = nil
	for _, impairment := range r.Impairments {
		for _, part := range impairment.Subtract(silences) {
			result.Impairments = append(result.Impairments, Impairment{part, impairment.Cause})
		}
	}
	sortImpairments(result.Impairments)
	return &result
}

// FindImpairedInstant returns the first impaired instant in period, or Never.
func (r *Result) FindImpairedInstant(period Interval) time.Duration {
	period = period.Intersect(r.Interval)
	for _, impairment := range r.Impairments {
		if overlap := impairment.Intersect(period); overlap.Duration() > 0 {
			return overlap.Start
		}
	}
	return Never
}

// FindSettleTime returns the start of the first unimpaired SettleDuration from start on. It returns Never if
// the observation ended first. The caller applies SettleTimeout.
func (r *Result) FindSettleTime(start time.Duration) time.Duration {
	for _, impairment := range r.Impairments {
		if impairment.Start-SettleDuration >= start {
			break
		}
		start = max(start, impairment.End)
	}
	if start > r.End-SettleDuration {
		return Never
	}
	return start
}

// FindResettleTime returns recoveryStart if nothing is impaired in the EventWindow after it, and otherwise
// the settle time that follows the first impaired instant.
func (r *Result) FindResettleTime(recoveryStart time.Duration) time.Duration {
	impairedTime := r.FindImpairedInstant(Interval{recoveryStart, recoveryStart + EventWindow})
	if impairedTime == Never {
		return recoveryStart
	}
	return r.FindSettleTime(impairedTime)
}

// SampleLiveDelays yields each whole second in period at which a picture was on the screen, and its age.
func (r *Result) SampleLiveDelays(period Interval) iter.Seq2[time.Duration, time.Duration] {
	return r.sampleSeconds(period, func(second Second) uint32 { return second.PictureAgeMs })
}

// SampleAppearanceDelays yields the seconds of SampleLiveDelays, and the age at which each picture appeared.
func (r *Result) SampleAppearanceDelays(period Interval) iter.Seq2[time.Duration, time.Duration] {
	return r.sampleSeconds(period, func(second Second) uint32 { return second.AppearanceDelayMs })
}

func (r *Result) sampleSeconds(period Interval, getDelayMs func(Second) uint32) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(moment, delay time.Duration) bool) {
		for index := 1; index < len(r.Seconds); index++ {
			moment := r.getSecondStart(index)
			delay := time.Duration(getDelayMs(r.Seconds[index])) * time.Millisecond
			if period.Start <= moment && moment < min(period.End, r.End) && !yield(moment, delay) {
				return
			}
		}
	}
}
