package metrics

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

const idleFeedTimeout = 30 * time.Second

// addSlotSamples samples each region once a second.
func (c *collector) addSlotSamples() {
	secondCount := int(c.duration/time.Second) + 1
	for regionIndex, relayCount := range c.run.Scale.Relays {
		initialCounts, arrivalCounts := make([]int, secondCount), make([]int, secondCount)
		for _, viewer := range c.run.Viewers {
			counts := arrivalCounts
			if viewer.Initial {
				counts = initialCounts
			}
			for _, tap := range viewer.Taps {
				admission := findAdmission(tap)
				if admission == nil || viewer.Region != regionIndex+1 {
					continue
				}
				for second := range counts {
					if moment := time.Duration(second) * time.Second; admission.AnswerTime <= moment && moment <= tap.EndTime {
						counts[second]++
					}
				}
			}
		}
		for second := range secondCount {
			if slotCount := relayCount*c.run.Scale.RelayCapacity - initialCounts[second]; slotCount > 0 {
				slotLabels := &labels{runIndex: c.runIndex, region: regionIndex + 1, time: time.Duration(second) * time.Second}
				c.addRatio("slot_use_pct", slotLabels, 100*float64(arrivalCounts[second]), float64(slotCount))
			}
		}
	}
}

// addFeedSamples adds each pair of relay and show that was fed at some time, and that at the end of
// the run has no downstream relay and has had no viewer for idleFeedTimeout.
func (c *collector) addFeedSamples() {
	type pair struct {
		relay record.NodeIndex
		show  int
	}
	isNeeded, isFed := map[pair]bool{}, map[pair]bool{}
	for _, current := range c.listConnections() {
		key := pair{current.relay, current.show}
		isNeeded[key] = isNeeded[key] || current.End > c.run.EndTime-idleFeedTimeout
	}
	for nodeIndex, node := range c.run.Nodes {
		for _, feed := range node.Feeds {
			key := pair{record.NodeIndex(nodeIndex), feed.Show}
			isNeeded[key], isFed[key] = isNeeded[key] || feed.ChildCount > 0, true
		}
	}
	for key, needed := range isNeeded {
		if !needed && !c.run.Nodes[key.relay].Ingest {
			c.addShare("idle_feed_pct", &labels{
				runIndex: c.runIndex, region: c.run.Nodes[key.relay].Region, encoder: c.run.Shows[key.show-1].Encoder, time: c.duration,
			}, isFed[key])
		}
	}
}
