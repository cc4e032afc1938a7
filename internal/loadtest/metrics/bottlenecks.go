package metrics

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const bottleneckMetric = "bottleneck_load_ratio"

// addBottleneckSamples adds each whole second of each bottleneck, with the kind as its cause. A cell counts
// only while it has traffic.
func (c *collector) addBottleneckSamples() {
	for _, bottleneck := range c.run.Bottlenecks {
		common := labels{runIndex: c.runIndex, region: bottleneck.Region, causes: []string{bottleneck.Kind}}
		isCell := bottleneck.Kind == scenario.BottleneckCell
		if isCell {
			class := &c.run.Scenario.Links[bottleneck.Link]
			common.link = class.Name
			common.isUngated = !class.IsGated()
		}
		for index := range int((min(bottleneck.End, c.duration) - bottleneck.Start) / time.Second) {
			ratio := 0.0
			if index < len(bottleneck.LoadRatios) {
				ratio = bottleneck.LoadRatios[index]
			}
			if ratio > 0 || !isCell {
				secondLabels := common
				secondLabels.time = bottleneck.Start + time.Duration(index)*time.Second
				c.addSample(bottleneckMetric, &secondLabels, ratio)
			}
		}
	}
}

// summarizeWorstKind returns the highest value of each stat among the kinds of bottleneck, and the total count.
func summarizeWorstKind(samples []sample) Statistics {
	samplesByKind := map[string][]sample{}
	for _, current := range samples {
		samplesByKind[current.causes[0]] = append(samplesByKind[current.causes[0]], current)
	}
	worst := Statistics{"count": Number(len(samples))}
	for _, kindSamples := range samplesByKind {
		for stat, value := range summarizeSamples(kindSamples) {
			worst[stat] = max(worst[stat], value)
		}
	}
	return worst
}
