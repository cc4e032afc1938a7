package metrics

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// connection is the time from one admission to the tap's next admission or end.
type connection struct {
	record.Interval
	relay record.NodeIndex
	show  int
}

// listConnections leaves out the connections to unknown relays.
func (c *collector) listConnections() (connections []connection) {
	for _, viewer := range c.run.Viewers {
		for _, tap := range viewer.Taps {
			admissions := listAdmissions(tap)
			for index, admission := range admissions {
				end := tap.EndTime
				if index+1 < len(admissions) {
					end = admissions[index+1].AnswerTime
				}
				if admission.Relay != record.UnknownNode {
					connections = append(connections, connection{record.Interval{Start: admission.AnswerTime, End: end}, admission.Relay, tap.Show})
				}
			}
		}
	}
	return connections
}

// addRedirectSamples counts the sequential redirects before a tap's first admission. Redirects of
// concurrent hedged attempts count once.
func (c *collector) addRedirectSamples(viewer *record.Viewer, tap *record.Tap, tapLabels *labels) {
	admission := findAdmission(tap)
	if tap.Time < 0 || admission == nil {
		return
	}
	if viewer.IsAssigned {
		c.Excluded["redirected_pct_assigned_by_generator"]++
		return
	}
	redirectCount, redirectTime := 0, tap.Time
	for _, attempt := range tap.Attempts {
		if attempt.Outcome == record.Redirected && redirectTime <= attempt.StartTime && attempt.AnswerTime <= admission.AnswerTime {
			redirectCount, redirectTime = redirectCount+1, attempt.AnswerTime
		}
	}
	c.addShare("redirected_pct", tapLabels, redirectCount >= 1)
	c.addShare("redirected_twice_pct", tapLabels, redirectCount >= 2)
}

// addLoadSamples compares, once a second in each region, the relays that have a viewer of show 1.
func (c *collector) addLoadSamples() {
	connections := c.listConnections()
	for moment := time.Duration(0); moment < c.duration; moment += time.Second {
		viewerCounts, servesTopShow := map[record.NodeIndex]int{}, map[record.NodeIndex]bool{}
		for _, current := range connections {
			if current.Start <= moment && moment < current.End {
				viewerCounts[current.relay]++
				servesTopShow[current.relay] = servesTopShow[current.relay] || current.show == 1
			}
		}
		type regionLoad struct{ relayCount, viewerCount, maxViewerCount int }
		loads := map[int]regionLoad{}
		for relay, count := range viewerCounts {
			if region := c.run.Nodes[relay].Region; servesTopShow[relay] {
				load := loads[region]
				loads[region] = regionLoad{load.relayCount + 1, load.viewerCount + count, max(load.maxViewerCount, count)}
			}
		}
		for region, load := range loads {
			c.addSample("load_ratio", &labels{runIndex: c.runIndex, region: region, time: moment}, float64(load.maxViewerCount*load.relayCount)/float64(load.viewerCount))
		}
	}
}

// addCopySamples counts the feeds of each show that enter each region at the end of the run.
func (c *collector) addCopySamples() {
	type pair struct{ region, show int }
	copyCounts := map[pair]float64{}
	for _, node := range c.run.Nodes {
		for _, feed := range node.Feeds {
			if feed.CrossesRegions {
				copyCounts[pair{node.Region, feed.Show}]++
			}
		}
	}
	for key, count := range copyCounts {
		c.addSample("region_copies", &labels{
			runIndex: c.runIndex, region: key.region, encoder: c.run.Shows[key.show-1].Encoder,
			isSmallShow: c.isSmallShow[key.show-1], time: c.duration,
		}, count)
	}
}
