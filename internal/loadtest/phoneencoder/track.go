package phoneencoder

import (
	"fmt"
	"slices"
	"time"
)

// freezeThreshold is that of the SDK's statistics.
const freezeThreshold = 200 * time.Millisecond

// Arrival is one frame at a receiver.
type Arrival struct {
	Label
	Time time.Time
	Size int
}

// Track holds the frames of one track in their order of arrival.
type Track []Arrival

// AddFrame returns an error for a frame that is damaged, or lacks its reference.
func (t *Track) AddFrame(now time.Time, data []byte, isKeyframe bool) error {
	label, err := ReadLabel(data)
	if err != nil {
		return fmt.Errorf("label of a frame: %w", err)
	}
	if count := len(*t); !isKeyframe && (count == 0 || (*t)[count-1].Layer != label.Layer || (*t)[count-1].Number != label.Number-1) {
		return fmt.Errorf("frame %d of layer %d lacks its reference", label.Number, label.Layer)
	}
	*t = append(*t, Arrival{label, now, len(data)})
	return nil
}

// Since returns the frames that were captured from startTime on.
func (t Track) Since(startTime time.Time) Track {
	return slices.DeleteFunc(slices.Clone(t), func(frame Arrival) bool { return frame.CaptureTime.Before(startTime) })
}

// GetDelay returns a quantile of the time from capture to arrival, or an hour without frames.
func (t Track) GetDelay(quantile float64) time.Duration {
	delays := []time.Duration{time.Hour}
	for _, frame := range t {
		delays = append(delays, frame.Time.Sub(frame.CaptureTime))
	}
	slices.Sort(delays)
	return delays[int(quantile*float64(max(len(t)-1, 0)))]
}

// CountBits returns the size of all frames.
func (t Track) CountBits() (bitCount float64) {
	for _, frame := range t {
		bitCount += 8 * float64(frame.Size)
	}
	return bitCount
}

// GetLongestGap returns the longest time between two arrivals.
func (t Track) GetLongestGap() (gap time.Duration) {
	for index := 1; index < len(t); index++ {
		gap = max(gap, t[index].Time.Sub(t[index-1].Time))
	}
	return gap
}

// MeasureFreezes returns for how long a player stands still that shows only the frames that arrive within deadline.
func (t Track) MeasureFreezes(deadline time.Duration) (duration time.Duration) {
	var shownTime time.Time
	for _, frame := range t {
		if frame.Time.Sub(frame.CaptureTime) > deadline {
			continue
		}
		if gap := frame.CaptureTime.Sub(shownTime); gap > freezeThreshold && !shownTime.IsZero() {
			duration += gap
		}
		shownTime = frame.CaptureTime
	}
	return duration
}
