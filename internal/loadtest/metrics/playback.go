package metrics

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// settlingTime is the time after a join or a recovery in which live delay is not sampled.
const settlingTime = 5 * time.Second

func (c *collector) addPlaybackSamples(tap *record.Tap, tapLabels *labels, incidents []incident) {
	end := max(0, min(tap.EndTime, c.duration))
	start := min(end, max(0, getFirstFrameTime(tap)))
	streamBytes := float64(c.getShow(tap).FrameBytes) * (end - start).Seconds() / c.duration.Seconds()
	c.addRatio("egress_ratio", tapLabels, float64(tap.DownlinkBytes), streamBytes)
	// A shorter watch, such as a probe's, cannot contain a freeze and would only dilute the mean.
	if end-start <= freezeThreshold {
		return
	}

	var unscored, unsettled []record.Interval
	for _, current := range incidents {
		interval := record.Interval{Start: current.RecoveryStart, End: min(current.recoveredTime, current.observationEnd)}
		if current.Offline || isHostSilence(current.Disruption) {
			interval = record.Interval{Start: current.Start, End: max(current.RecoveryStart, interval.End)}
		}
		unscored = append(unscored, interval)
		unsettled = append(unsettled, record.Interval{Start: current.Start, End: interval.End + settlingTime})
	}
	freezes := listFreezes(tap)
	c.PlayedTime += end - start - measureCoverage(freezes, start, end)
	unscoredTime := measureCoverage(sortIntervals(unscored), start, end)
	frozenTime := measureCoverage(sortIntervals(slices.Concat(freezes, unscored)), start, end) - unscoredTime
	c.addRatio("freeze_pct", tapLabels, 100*frozenTime.Seconds(), (end - start - unscoredTime).Seconds())

	for moment := max(0, getFirstFrameTime(tap)+settlingTime); moment < end; moment += time.Second {
		isUnsettled := slices.ContainsFunc(unsettled, func(i record.Interval) bool { return i.Start <= moment && moment < i.End })
		if frames := getFramesFrom(tap, moment); !isUnsettled && len(frames) > 0 && frames[0].RenderTime < moment+time.Second {
			c.addSample("live_delay_ms", tapLabels, getElapsedMs(frames[0].CaptureTime, frames[0].RenderTime))
		}
	}

	needlessCount := 0
	for _, attempt := range c.listUnexplainedAdmissions(tap, incidents) {
		if attempt.Kind == record.AttemptResume && start <= attempt.StartTime && attempt.StartTime <= end {
			needlessCount++
		}
	}
	c.addRatio("needless_resumes_per_viewer_hour", tapLabels, float64(needlessCount), (end - start).Hours())
}

// listUnexplainedAdmissions returns the admissions after the first that follow neither an incident
// nor a fault on the viewer's previous relay.
func (c *collector) listUnexplainedAdmissions(tap *record.Tap, incidents []incident) (unexplained []*record.Attempt) {
	admissions := listAdmissions(tap)
	for index := 1; index < len(admissions); index++ {
		moment := admissions[index].StartTime
		if !c.hasRelayFault(admissions[index-1].Relay, moment, moment) && findIncident(incidents, moment) == nil {
			unexplained = append(unexplained, admissions[index])
		}
	}
	return unexplained
}
