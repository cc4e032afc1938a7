package metrics

import "github.com/liverelay/liverelay/internal/loadtest/record"

// ExcludedBackgroundEvents is the key of Set.Excluded for the events that hit a background viewer.
const ExcludedBackgroundEvents = "events_of_background_viewers"

// addBackgroundSamples adds what needs no playback after the join.
func (c *collector) addBackgroundSamples(viewer *record.Viewer, badInputs []*record.BadInput) {
	if count := len(viewer.Disruptions); count > 0 {
		c.Excluded[ExcludedBackgroundEvents] += count
	}
	tap := viewer.Taps[0]
	tapLabels := c.labelTap(viewer, tap)
	c.addJoinSamples(viewer, tap, tapLabels)
	c.addRedirectSamples(viewer, tap, tapLabels)
	c.addAttemptSamples(viewer, tap, tapLabels, nil)
	c.addExperienceSamples(viewer, tap, tapLabels)
	c.addStaleSendSamples(viewer, nil)
	c.addOwnerSamples(viewer, badInputs, nil)
	served := record.Interval{Start: max(getFirstFrameTime(tap), 0), End: min(tap.EndTime, c.duration)}
	c.PlayedTime += served.Duration()
}
