package metrics

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

const smoothStartDuration = 2 * time.Second

// JoinPhases names the consecutive parts of first_frame_ms. They end at the first request of the
// admitted attempt, its first reply, the admission, and the first frame.
var JoinPhases = [...]string{"earlier_attempts", "server_flight", "admission", "keyframe"}

// Join is one first_frame_ms sample on a gated link.
type Join struct {
	Link    string
	TotalMs float64
	PhaseMs [len(JoinPhases)]float64 // Zero if the tap was never served.
}

// ListSlowestJoins returns the given share of the joins, slowest first.
func (s *Set) ListSlowestJoins(share float64) []Join {
	slices.SortFunc(s.joins, func(a, b Join) int { return cmp.Compare(b.TotalMs, a.TotalMs) })
	return s.joins[:int(math.Ceil(share*float64(len(s.joins))))]
}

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
	join := Join{Link: tapLabels.link, TotalMs: getElapsedMs(tap.Time, firstFrameTime)}
	c.addSample("first_frame_ms", tapLabels, join.TotalMs)
	c.addShare("pass_failed_pct", tapLabels, tap.LacksPass)
	if tap.RoundTripCount > 0 {
		c.addSample("first_frame_round_trips", tapLabels, float64(tap.RoundTripCount))
	}
	if admission != nil {
		c.addSample("admitted_first_frame_ms", tapLabels, getElapsedMs(min(admission.StartTime, firstFrameTime), firstFrameTime))
	}
	if admission != nil && firstFrameTime != record.Never {
		start := tap.Time
		for index, end := range [...]time.Duration{admission.StartTime, admission.FirstReplyTime, admission.AnswerTime, firstFrameTime} {
			end = max(start, min(end, firstFrameTime))
			join.PhaseMs[index], start = getElapsedMs(start, end), end
		}
	}
	if !tapLabels.isUngated {
		c.joins = append(c.joins, join)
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
