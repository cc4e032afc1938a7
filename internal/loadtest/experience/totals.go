package experience

import (
	"slices"
	"time"
)

// maxUnscoredStart is the time after a tap from which watch time counts even if playback has not settled.
const maxUnscoredStart = 5 * time.Second

// Totals holds sums over watch time. A second that is watched in part counts by that part.
type Totals struct {
	// Impaired is the part of Watched that lies in seconds with an impaired instant.
	Watched, Impaired time.Duration
	// ImpairedByCause is Impaired as it would be under each rule alone.
	ImpairedByCause    [CauseCount]time.Duration
	Stall, AudioDamage time.Duration
	VideoBytes         int64
}

// AddResult adds the time that result's viewer watched within window. Watch time begins at settling or
// maxUnscoredStart after the tap, whichever is first, and leaves out the offline intervals.
func (t *Totals) AddResult(result *Result, window Interval, offline []Interval) {
	watchStart := min(result.FindSettleTime(result.Start), result.Start+maxUnscoredStart)
	window = window.Intersect(Interval{watchStart, result.End})
	for start := floorToSecond(window.Start); start < window.End; start += time.Second {
		second := Interval{start, start + time.Second}
		t.addSecond(result, second, second.Intersect(window).Subtract(offline))
	}
}

func (t *Totals) addSecond(result *Result, second Interval, watchedParts []Interval) {
	var watched time.Duration
	var hasCause [CauseCount]bool
	for _, part := range watchedParts {
		watched += part.Duration()
		t.Stall += sumLosses(result.Stalls, part)
		t.AudioDamage += sumLosses(result.AudioDamage, part)
		for _, impairment := range result.Impairments {
			if impairment.Intersect(part).Duration() > 0 {
				hasCause[impairment.Cause] = true
			}
		}
	}
	t.Watched += watched
	if slices.Contains(hasCause[:], true) {
		t.Impaired += watched
	}
	for cause, isPresent := range hasCause {
		if isPresent {
			t.ImpairedByCause[cause] += watched
		}
	}
	if index := int((second.Start - result.FirstSecond) / time.Second); index >= 0 && index < len(result.Seconds) {
		observed := second.Intersect(result.Interval).Duration()
		t.VideoBytes += prorate(int64(result.Seconds[index].VideoBytes), watched, max(observed, 1))
	}
}

func sumLosses(losses []Loss, period Interval) (sum time.Duration) {
	for _, loss := range losses {
		sum += prorate(loss.Amount, loss.Intersect(period).Duration(), loss.Duration())
	}
	return sum
}

// ImpairedPercent returns impaired_seconds_pct. Like the other rates, it is NaN without watch time.
func (t *Totals) ImpairedPercent() float64 { return 100 * t.Impaired.Seconds() / t.Watched.Seconds() }

// StallMsPerMinute returns stall_ms_per_min.
func (t *Totals) StallMsPerMinute() float64 { return 1000 * t.Stall.Seconds() / t.Watched.Minutes() }

// AudioDamageMsPerMinute returns audio_damage_ms_per_min.
func (t *Totals) AudioDamageMsPerMinute() float64 {
	return 1000 * t.AudioDamage.Seconds() / t.Watched.Minutes()
}

// VideoKbps returns video_kbps.
func (t *Totals) VideoKbps() float64 { return float64(t.VideoBytes) * 8 / 1000 / t.Watched.Seconds() }
