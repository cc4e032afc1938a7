package metrics

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	answerTimeout = 3 * time.Second
	retryMetric   = "retry_peak_ratio"
)

// The keys of Set.Excluded for admitted resumes without a resume_round_trips sample.
const (
	excludedResumesWithoutMedia = "resumes_without_media"
	excludedIdleResumes         = "resumes_with_only_keepalives_in_first_round_trip"
	ExcludedUncapturedResumes   = "resumes_during_generator_drops"
)

func (c *collector) addAttemptSamples(viewer *record.Viewer, tap *record.Tap, tapLabels *labels, incidents []incident) {
	firstAdmission := findAdmission(tap)
	for index := range tap.Attempts {
		attempt := &tap.Attempts[index]
		if attempt.StartTime < 0 {
			continue
		}
		attemptLabels := tapLabels
		if firstAdmission != nil && attempt.StartTime > firstAdmission.AnswerTime {
			attemptLabels = c.labelReaction(viewer, tap, incidents, attempt.StartTime)
		}
		if attempt.Kind == record.AttemptResume && attempt.Outcome == record.Admitted {
			c.addRoundTripSample(attempt, attemptLabels)
		}
		if attempt.Outcome == record.Refused && attempt.RetryAfter <= 0 {
			c.addSample("refusal_without_retry_after", attemptLabels, 1)
		}
		if isRetry(tap, index) {
			c.addSample(retryMetric, attemptLabels, getElapsedMs(0, attempt.StartTime))
		}
		deadline := attempt.StartTime + answerTimeout
		switch {
		case !hadWorkingLink(viewer, attempt.StartTime, min(attempt.AnswerTime, deadline)):
			c.Excluded["attempts_without_working_link"]++
		case attempt.Outcome == record.Unanswered && wasCanceled(viewer, tap, attempt, deadline) && !c.wasIgnored(tap, attempt, deadline):
			c.Excluded["attempts_canceled_by_client"]++
		default:
			c.addSample("answer_ms", attemptLabels, getElapsedMs(attempt.StartTime, attempt.AnswerTime))
			c.addShare("unanswered_pct", attemptLabels, attempt.AnswerTime > deadline)
		}
	}
}

func (c *collector) addRoundTripSample(resume *record.Attempt, resumeLabels *labels) {
	if resume.HasCaptureGap {
		c.Excluded[ExcludedUncapturedResumes]++
		return
	}
	c.addShare("resume_without_media_pct", resumeLabels, resume.RoundTripCount != 1)
	switch {
	case resume.RoundTripCount == 0:
		c.Excluded[excludedResumesWithoutMedia]++
	case resume.RoundTripCount > 1 && resume.StartsIdle:
		// The link does not show whether the relay waited for its parent or for the viewer's check.
		c.Excluded[excludedIdleResumes]++
	default:
		c.addSample("resume_round_trips", resumeLabels, float64(resume.RoundTripCount))
	}
}

// labelReaction labels something that a playing viewer did at moment by the incident behind it, if any.
func (c *collector) labelReaction(viewer *record.Viewer, tap *record.Tap, incidents []incident, moment time.Duration) *labels {
	if cause := findIncident(incidents, moment); cause != nil {
		return cause.labels
	}
	return c.newLabels(viewer, tap, moment, moment, nil)
}

// isRetry reports whether the attempt at index is the first one after a refusal.
func isRetry(tap *record.Tap, index int) bool {
	return slices.ContainsFunc(tap.Attempts[:index], func(earlier record.Attempt) bool {
		return earlier.Outcome == record.Refused && tap.Attempts[index-1].StartTime < earlier.AnswerTime && earlier.AnswerTime <= tap.Attempts[index].StartTime
	})
}

// hadWorkingLink is false during an outage, and while churn makes some relays unreachable.
func hadWorkingLink(viewer *record.Viewer, start, end time.Duration) bool {
	return !slices.ContainsFunc(viewer.Disruptions, func(d record.Disruption) bool {
		return (d.Offline || d.Cause == scenario.Flap || d.Cause == scenario.LostReply) && d.Start < end && start < d.RecoveryStart
	})
}

// wasIgnored reports whether a relay without a fault left the attempt without any reply until deadline.
// Canceling such an attempt must not hide it.
func (c *collector) wasIgnored(tap *record.Tap, attempt *record.Attempt, deadline time.Duration) bool {
	return attempt.Ignored && tap.EndTime >= deadline && !c.hasRelayFault(attempt.Relay, attempt.StartTime, deadline)
}

func (c *collector) hasRelayFault(relay record.NodeIndex, start, end time.Duration) bool {
	return slices.ContainsFunc(c.run.Faults, func(fault record.Fault) bool {
		return slices.Contains(scenario.RelayFaultKinds, fault.Kind) && slices.Contains(fault.Nodes, relay) && fault.Start <= end && start <= fault.End
	})
}

// wasCanceled reports whether the client stopped retransmitting before deadline for a reason of its
// own: the tap ended, a hedged attempt was answered, or an impatient viewer tapped again.
func wasCanceled(viewer *record.Viewer, tap *record.Tap, attempt *record.Attempt, deadline time.Duration) bool {
	if attempt.LastSendTime >= deadline {
		return false
	}
	return tap.EndTime < deadline || slices.ContainsFunc(tap.Attempts, func(other record.Attempt) bool {
		return attempt.StartTime <= other.AnswerTime && other.AnswerTime < deadline && (other.Outcome == record.Admitted || attempt.LastSendTime <= other.AnswerTime) ||
			viewer.Impatient && attempt.LastSendTime < other.StartTime && other.StartTime < deadline
	})
}
