package metrics

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

const smoothStartDuration = 2 * time.Second

// findAdmission returns the attempt that was admitted first, or nil.
func findAdmission(tap *record.Tap) *record.Attempt {
	if admissions := listAdmissions(tap); len(admissions) > 0 {
		return admissions[0]
	}
	return nil
}

// listAdmissions returns the admitted attempts in the order of their answers.
func listAdmissions(tap *record.Tap) (admissions []*record.Attempt) {
	for index := range tap.Attempts {
		if tap.Attempts[index].Outcome == record.Admitted {
			admissions = append(admissions, &tap.Attempts[index])
		}
	}
	slices.SortFunc(admissions, func(a, b *record.Attempt) int { return cmp.Compare(a.AnswerTime, b.AnswerTime) })
	return admissions
}

func (c *collector) addJoinSamples(viewer *record.Viewer, tap *record.Tap, tapLabels *labels) {
	firstFrameTime, admission := getFirstFrameTime(tap), findAdmission(tap)
	if tap.Time < 0 {
		if firstFrameTime == record.Never {
			c.Excluded["warm_up_taps_never_served"]++
		}
		return
	}
	c.addShare("admitted_pct", tapLabels, admission != nil)
	if _, isSilent := c.findSilence(tap); isSilent {
		c.Excluded["taps_while_host_silent"]++
		return
	}
	if wasOffline(viewer, tap.Time, min(firstFrameTime, tap.EndTime)) {
		c.Excluded["joins_hit_by_outage"]++
		return
	}
	c.addSample("first_frame_ms", tapLabels, getElapsedMs(tap.Time, firstFrameTime))
	c.addShare("pass_failed_pct", tapLabels, tap.LacksPass)
	if tap.RoundTripCount > 0 {
		c.addSample("first_frame_round_trips", tapLabels, float64(tap.RoundTripCount))
	}
	if admission != nil {
		c.addSample("admitted_first_frame_ms", tapLabels, getElapsedMs(min(admission.StartTime, firstFrameTime), firstFrameTime))
	}
	if !tapLabels.isUngated {
		c.Joins = append(c.Joins, c.describeJoin(viewer, tap, tapLabels))
	}
	if !viewer.Probe {
		c.addSmoothStartSample(viewer, tap, tapLabels)
	}
}

func (c *collector) addSmoothStartSample(viewer *record.Viewer, tap *record.Tap, tapLabels *labels) {
	smoothTime := findSmoothStart(tap, tap.Time, math.MinInt64, smoothStartDuration)
	switch {
	case wasOffline(viewer, tap.Time, min(smoothTime, tap.Time+observationPeriod)):
		c.Excluded["smooth_starts_hit_by_outage"]++
	case smoothTime == record.Never && tap.EndReason != record.EndGaveUp && tap.EndTime < tap.Time+observationPeriod:
		c.Excluded["smooth_starts_ended_early"]++
	default:
		c.addSample("smooth_start_ms", tapLabels, getElapsedMs(tap.Time, smoothTime))
	}
}

// findSilence returns the host's silence during which tap began.
func (c *collector) findSilence(tap *record.Tap) (record.Interval, bool) {
	for _, silence := range c.getShow(tap).Silences {
		if silence.Start <= tap.Time && tap.Time < silence.End {
			return silence, true
		}
	}
	return record.Interval{}, false
}
