package metrics

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// observationPeriod is how long a viewer must be observed before it counts as not recovered.
	observationPeriod      = 10 * time.Second
	smoothRecoveryDuration = time.Second
)

// incident is a disruption with its outcome.
type incident struct {
	record.Disruption
	tap    *record.Tap
	labels *labels
	// recoveredTime is RecoveryStart if nothing froze, and record.Never without a recovery.
	recoveredTime time.Duration
	// observationEnd is when the tap ended or another disruption took over, and endReason says which.
	observationEnd time.Duration
	endReason      string
}

func overlapsPeriod(disruption record.Disruption, start, end time.Duration) bool {
	return disruption.Start <= end && start <= disruption.RecoveryStart
}

func isHostSilence(disruption record.Disruption) bool {
	return disruption.Cause == scenario.HostStart || disruption.Cause == scenario.HostReconnect
}

func wasOffline(viewer *record.Viewer, start, end time.Duration) bool {
	return slices.ContainsFunc(viewer.Disruptions, func(d record.Disruption) bool { return d.Offline && overlapsPeriod(d, start, end) })
}

// findTap returns the latest tap that began by moment, or nil.
func findTap(viewer *record.Viewer, moment time.Duration) *record.Tap {
	for _, tap := range slices.Backward(viewer.Taps) {
		if tap.Time <= moment {
			return tap
		}
	}
	return nil
}

// listDisruptions adds the host silences that the viewer tapped into to the recorded disruptions.
func (c *collector) listDisruptions(viewer *record.Viewer) []record.Disruption {
	disruptions := slices.Clone(viewer.Disruptions)
	for _, tap := range viewer.Taps {
		silence, isSilent := c.findSilence(tap)
		if !isSilent || slices.ContainsFunc(disruptions, func(d record.Disruption) bool { return isHostSilence(d) && overlapsPeriod(d, tap.Time, silence.End) }) {
			continue
		}
		cause := scenario.HostReconnect
		if silence.Start < 0 {
			cause = scenario.HostStart
		}
		disruptions = append(disruptions, record.Disruption{Cause: cause, Start: tap.Time, RecoveryStart: silence.End})
	}
	return disruptions
}

func (c *collector) analyzeDisruptions(viewer *record.Viewer) (incidents []incident) {
	disruptions := c.listDisruptions(viewer)
	for index := range disruptions {
		disruptions[index].RecoveryStart = min(disruptions[index].RecoveryStart, c.run.EndTime)
	}
	for _, disruption := range disruptions {
		tap := findTap(viewer, disruption.RecoveryStart)
		if tap == nil {
			continue
		}
		current := incident{Disruption: disruption, tap: tap, observationEnd: tap.EndTime, endReason: "left"}
		current.labels = c.newLabels(viewer, tap, max(disruption.Start, 0), disruption.RecoveryStart, []string{disruption.Cause})
		current.labels.isDownstream = disruption.Upstream
		if tap.EndReason == record.EndOfRun {
			current.endReason = "end_of_run"
		}
		for _, other := range disruptions {
			// The disruption whose recovery starts later takes over, even if it began earlier.
			if takeover := max(other.Start, disruption.Start); other.RecoveryStart > disruption.RecoveryStart && takeover < current.observationEnd {
				current.observationEnd, current.endReason = takeover, "another_event"
			}
		}
		start := disruption.RecoveryStart
		current.recoveredTime = findSmoothStart(tap, start, start-c.getShow(tap).GOP, smoothRecoveryDuration)
		wasPlaying := getFirstFrameTime(tap) <= start
		if current.recoveredTime != record.Never && wasPlaying && measureCoverage(listFreezes(tap), disruption.Start, current.recoveredTime) == 0 {
			current.recoveredTime = start
		}
		incidents = append(incidents, current)
	}
	return incidents
}

// explainsMoment reports whether a request at moment is a reaction to the incident.
func (i *incident) explainsMoment(moment time.Duration) bool {
	return i.Start <= moment && moment <= min(i.observationEnd, max(i.RecoveryStart+observationPeriod, i.recoveredTime))
}

func findIncident(incidents []incident, moment time.Duration) *incident {
	for index := range slices.Backward(incidents) {
		if incidents[index].explainsMoment(moment) {
			return &incidents[index]
		}
	}
	return nil
}

func (c *collector) addIncidentSamples(viewer *record.Viewer, current *incident) {
	if current.RecoveryStart < 0 || current.Start > c.duration {
		return
	}
	c.addEventExperienceSamples(viewer, current)
	checkTime := current.RecoveryStart + observationPeriod
	isObserved := current.observationEnd >= checkTime
	if isObserved || current.recoveredTime <= current.observationEnd {
		c.addSample("recovery_ms", current.labels, getElapsedMs(current.RecoveryStart, current.recoveredTime))
		recentFrames := getFramesFrom(current.tap, checkTime-smoothRecoveryDuration)
		c.addShare("stranded_pct", current.labels, isObserved && (len(recentFrames) == 0 || recentFrames[0].RenderTime > checkTime))
	} else {
		c.Excluded["unrecovered_"+current.endReason]++
	}

	// Only a viewer that had a session can need another handshake.
	tap := findTap(viewer, current.Start)
	if tap == nil || isHostSilence(current.Disruption) {
		tap = current.tap
	}
	admission := findAdmission(tap)
	if admission == nil || admission.AnswerTime > current.Start && !isHostSilence(current.Disruption) {
		return
	}
	var hasReconnected, hasUndeclinedAttempt, hasFullHandshake bool
	for _, attempt := range tap.Attempts {
		if attempt.Kind != record.AttemptRestart && attempt.StartTime > admission.AnswerTime && current.explainsMoment(attempt.StartTime) {
			hasReconnected = true
			hasUndeclinedAttempt = hasUndeclinedAttempt || attempt.Kind != record.AttemptResume || attempt.Status != control.StatusPathChanged
			hasFullHandshake = hasFullHandshake || attempt.Kind == record.AttemptJoin && attempt.FirstReplyTime != record.Never
		}
	}
	c.addShare("reconnect_pct", current.labels, hasReconnected)
	c.addShare("undeclined_reconnect_pct", current.labels, hasUndeclinedAttempt)
	c.addShare("full_handshake_pct", current.labels, hasFullHandshake)
}
