package metrics

import (
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/control"
)

// rejectedKinds are the bad inputs of which no request may have any effect.
var rejectedKinds = []string{
	scenario.WrongSessionToken, scenario.MissingSessionToken, scenario.DamagedRequest, scenario.SpentTicket, scenario.DuplicateRequest,
	scenario.BadPass, scenario.ReplayedPass,
}

// addStaleSendSamples measures from another relay's approval of a newer epoch, even if the viewer
// never received that approval.
func (c *collector) addStaleSendSamples(viewer *record.Viewer, incidents []incident) {
	for _, flow := range viewer.Flows {
		session, epoch, isKnown := viewer.FindEpoch(flow)
		if flow.Uplink || flow.RTCP || !isKnown {
			continue
		}
		index := slices.IndexFunc(viewer.Approvals, func(approval record.Approval) bool {
			return approval.Kind == record.AttemptResume && approval.Session == session && approval.Epoch > epoch
		})
		if index < 0 || viewer.Approvals[index].Relay == flow.Relay || viewer.Approvals[index].Time < 0 {
			continue
		}
		var pauses []record.Interval
		for _, fault := range c.run.Faults {
			if fault.Kind == scenario.RelayPause && slices.Contains(fault.Nodes, flow.Relay) {
				pauses = append(pauses, fault.Interval)
			}
		}
		start := max(viewer.Approvals[index].Time, flow.FirstTime)
		end := max(start, flow.LastTime)
		end -= measureCoverage(sortIntervals(pauses), start, end)
		c.addSample("stale_send_ms", c.labelReaction(viewer, findTap(viewer, start), incidents, start), getElapsedMs(start, end))
	}
}

// addOwnerSamples counts an owner whose ticket was spent by a request that had to be rejected, or who
// then needed a new session for no other reason.
func (c *collector) addOwnerSamples(owner *record.Viewer, inputs []*record.BadInput, incidents []incident) {
	for _, input := range inputs {
		tap := findTap(owner, input.Time)
		if tap == nil || !slices.Contains(rejectedKinds, input.Kind) {
			continue
		}
		hasLostTicket := input.OwnerCheck != nil && input.OwnerCheck.Status == control.StatusSpent
		hasLostSession := slices.ContainsFunc(c.listUnexplainedAdmissions(tap, incidents), func(attempt *record.Attempt) bool {
			return attempt.Kind == record.AttemptJoin && input.Time <= attempt.StartTime && attempt.StartTime <= input.Time+observationPeriod
		})
		if hasLostTicket || hasLostSession {
			c.addSample("owner_disrupted", c.newLabels(owner, tap, input.Time, input.Time, nil), 1)
		}
	}
}
