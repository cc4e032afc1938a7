package metrics

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// labelShow describes a sample of the show with rank, or of no show for rank 0.
func (c *collector) labelShow(rank int, start time.Duration) *labels {
	result := &labels{runIndex: c.runIndex, time: start}
	if rank > 0 {
		show := &c.run.Shows[rank-1]
		result.region, result.encoder, result.isSmallShow = show.Region, show.Encoder, c.isSmallShow[rank-1]
	}
	return result
}

// addPublisherSamples adds each publisher whose origin a fault has killed.
func (c *collector) addPublisherSamples() {
	for _, fault := range c.run.Faults {
		if !slices.Contains(scenario.KillKinds, fault.Kind) {
			continue
		}
		for index := range c.run.Shows {
			c.addHostRecoverySample(index+1, &fault)
		}
	}
}

func (c *collector) addHostRecoverySample(rank int, fault *record.Fault) {
	show, start := &c.run.Shows[rank-1], fault.SharedStart
	// The dead origin's last acknowledgement can arrive after the fault, so the session's start decides.
	nextIndex := slices.IndexFunc(show.Sessions, func(session record.PublisherSession) bool { return session.StartTime > start })
	if nextIndex < 0 {
		nextIndex = len(show.Sessions)
	}
	if nextIndex == 0 || !slices.Contains(fault.Nodes, show.Sessions[nextIndex-1].Origin) {
		return
	}
	recoveryTime, observationEnd := record.Never, c.run.EndTime
	if nextIndex < len(show.Sessions) {
		recoveryTime = show.Sessions[nextIndex].FirstAcknowledgement
	}
	if endCount := show.Sessions[nextIndex-1].EndCount; endCount < len(show.Ends) {
		observationEnd = show.Ends[endCount].Start.Duration()
	}
	switch {
	case observationEnd <= start:
	case recoveryTime > observationEnd && observationEnd < start+observationPeriod:
		c.Excluded["unrecovered_hosts_ended_early"]++
	default:
		if recoveryTime > observationEnd {
			recoveryTime = record.Never
		}
		sampleLabels := c.labelShow(rank, start)
		sampleLabels.causes = []string{fault.Kind}
		c.addSample("host_recovery_ms", sampleLabels, getElapsedMs(start, recoveryTime))
	}
}

func (c *collector) addBackendSamples() {
	for index, show := range c.run.Shows {
		c.addCallSamples("cue_post_ms", "cue_failed_pct", index+1, show.Cues)
		c.addCallSamples("end_post_ms", "", index+1, show.Ends)
	}
	c.addCallSamples("ban_post_ms", "", 0, c.run.Backend.Bans)
	c.addCallSamples("audience_ms", "", 0, c.run.Backend.Readings)
	for _, event := range c.run.ListExpectedEvents() {
		metric := "webhook_lag_ms"
		if event.Time < 0 {
			metric = "warm_up_webhook_lag_ms"
		}
		// An end's event can overtake its answer.
		c.addSample(metric, c.labelShow(event.Show, event.Time), max(getElapsedMs(event.Time, event.DeliveryTime), 0))
	}
	isDelivered := map[uint64]bool{}
	for rank, deliveries := range c.run.ListDeliveriesByShow() {
		for _, delivery := range deliveries {
			if delivery.Time >= 0 {
				c.addShare("webhook_duplicate_pct", c.labelShow(rank, delivery.Time.Duration()), isDelivered[delivery.ID])
			}
			isDelivered[delivery.ID] = true
		}
	}
}

// addCallSamples adds the calls from time 0 on. failureMetric may be empty.
func (c *collector) addCallSamples(timeMetric, failureMetric string, rank int, calls []record.Call) {
	for _, call := range calls {
		start, end := call.Start.Duration(), call.GetEnd()
		if start < 0 {
			continue
		}
		if call.HasGivenUp {
			end = record.Never
		}
		callLabels := c.labelShow(rank, start)
		c.addSample(timeMetric, callLabels, getElapsedMs(start, end))
		if failureMetric != "" {
			c.addShare(failureMetric, callLabels, call.FailureCount > 0)
		}
	}
}
