package metrics

import (
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// FormatImpairmentMetric returns the name of impaired_seconds_pct under one rule alone.
func FormatImpairmentMetric(cause experience.Cause) string {
	return "impaired_seconds_pct/" + cause.String()
}

// watchMetrics maps each metric of experience over watch time to its amount and weight.
var watchMetrics = listWatchMetrics()

type totalsRatio func(totals *experience.Totals) (amount, weight float64)

func listWatchMetrics() map[string]totalsRatio {
	ratios := map[string]totalsRatio{
		"impaired_seconds_pct":    weighByWatchTime((*experience.Totals).ImpairedPercent),
		"stall_ms_per_min":        weighByWatchTime((*experience.Totals).StallMsPerMinute),
		"audio_damage_ms_per_min": weighByWatchTime((*experience.Totals).AudioDamageMsPerMinute),
		"video_kbps":              weighByWatchTime((*experience.Totals).VideoKbps),
	}
	for cause := range experience.CauseCount {
		ratios[FormatImpairmentMetric(cause)] = func(totals *experience.Totals) (amount, weight float64) {
			return 100 * totals.ImpairedByCause[cause].Seconds(), totals.Watched.Seconds()
		}
	}
	return ratios
}

func weighByWatchTime(computeRate func(*experience.Totals) float64) totalsRatio {
	return func(totals *experience.Totals) (amount, weight float64) {
		return computeRate(totals) * totals.Watched.Seconds(), totals.Watched.Seconds()
	}
}

// watch is one tap's experience, from which the watchMetrics of any window follow.
type watch struct {
	*labels
	result  *experience.Result
	offline []record.Interval
	// scoredTotals covers scoredTime, which lasts from time 0 to duration_s.
	scoredTime   record.Interval
	scoredTotals experience.Totals
}

func (w *watch) sumWindow(window record.Interval) (totals experience.Totals) {
	totals.AddResult(w.result, window.Intersect(w.scoredTime), w.offline)
	return totals
}

// loadExperience returns the tap's experience without the impairments during its host's silences.
func loadExperience(run *record.Run, tap *record.Tap) *experience.Result {
	return tap.Experience.ExcludeSilences(run.Shows[tap.Show-1].Silences)
}

func (c *collector) addExperienceSamples(viewer *record.Viewer, tap *record.Tap, tapLabels *labels) {
	current := &watch{
		labels: tapLabels, result: loadExperience(c.run, tap), offline: viewer.OfflinePeriods,
		scoredTime: record.Interval{End: c.duration},
	}
	current.scoredTotals = current.sumWindow(current.scoredTime)
	if current.scoredTotals.Watched > 0 && !viewer.IsBackground {
		c.watches = append(c.watches, current)
	}
	switch {
	case tap.Time < 0:
	case viewer.Probe:
		c.Excluded["settled_ms_probes"]++
	default:
		// A host's silence has no impairment, but a tap into it has not settled.
		start := tap.Time
		if silence, isSilent := c.findSilence(tap); isSilent {
			start = min(silence.End, c.run.EndTime)
		}
		settling := record.Interval{Start: start, End: current.result.FindSettleTime(start)}
		c.addSettlingSample("settled_ms", viewer, tap, tapLabels, settling)
		climb := record.Interval{Start: start, End: max(start, tap.TopRenditionTime)}
		c.addSettlingSample("top_rendition_ms", viewer, tap, tapLabels, climb)
	}
}

// addSettlingSample takes the period until playback settled. Its End is record.Never if it did not.
func (c *collector) addSettlingSample(
	metric string, viewer *record.Viewer, tap *record.Tap, sampleLabels *labels, settling record.Interval,
) {
	deadline := settling.Start + experience.SettleTimeout
	unsettled := record.Interval{Start: settling.Start, End: min(settling.End, deadline)}
	isOffline := func(offline record.Interval) bool { return offline.Intersect(unsettled).Duration() > 0 }
	switch {
	case slices.ContainsFunc(viewer.OfflinePeriods, isOffline):
		c.Excluded[metric+"_offline"]++
	case settling.End <= deadline:
		c.addSample(metric, sampleLabels, getElapsedMs(settling.Start, settling.End))
	case tap.EndTime >= deadline || tap.EndReason == record.EndGaveUp && tap.EndTime > settling.Start:
		c.addSample(metric, sampleLabels, getElapsedMs(settling.Start, record.Never))
	case tap.EndReason == record.EndOfRun:
		c.Excluded[metric+"_end_of_run"]++
	default:
		c.Excluded[metric+"_left"]++
	}
}

func (c *collector) addEventExperienceSamples(viewer *record.Viewer, current *incident) {
	settling := record.Interval{Start: current.RecoveryStart, End: record.Never}
	if current.tap.EndTime > settling.Start {
		settling.End = loadExperience(c.run, current.tap).FindResettleTime(settling.Start)
	}
	c.addSettlingSample("resettled_ms", viewer, current.tap, current.labels, settling)

	// The join after a later swipe is impaired whatever the event did, so only the tap that it hit counts.
	if tap := findTap(viewer, current.Start); tap != nil && tap.EndTime > current.Start {
		end := max(current.End, current.RecoveryStart)
		period := record.Interval{Start: current.Start, End: end + experience.EventWindow}
		isGlitched := loadExperience(c.run, tap).FindImpairedInstant(period) != record.Never
		c.addShare("glitched_pct", current.labels, isGlitched)
		c.addResume(viewer, current, isGlitched)
	}
}
