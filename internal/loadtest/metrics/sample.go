// Package metrics computes the metrics of the scenario format from the records of load runs.
// docs/metrics.md defines each one.
package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// labels are the properties that a scenario.Filter selects by.
type labels struct {
	runIndex, viewerID        int
	region, cgnatRank         int
	link, encoder             string
	isUngated                 bool
	isBystander, isColdShow   bool
	isDownstream, isSmallShow bool
	causes                    []string
	time                      time.Duration // When the tap or the cause began.
}

// sample is one observation of amount/weight. The stat "value" is the sum of the amounts over the sum
// of the weights. The other stats describe the ratios of the samples that have a weight.
type sample struct {
	*labels
	amount, weight float64
}

func (l *labels) matchesFilter(filter scenario.Filter) bool {
	return (filter.Link == "" && !l.isUngated || filter.Link == l.link) &&
		(filter.Region == 0 || filter.Region == l.region) &&
		(filter.Encoder == "" || filter.Encoder == l.encoder) &&
		(filter.CGNATIPRank.IsZero() || l.cgnatRank > 0 && filter.CGNATIPRank.Contains(float64(l.cgnatRank))) &&
		(filter.Cause == "" || slices.Contains(l.causes, filter.Cause)) &&
		(filter.WindowS.IsZero() || filter.WindowS.Contains(l.time.Seconds())) &&
		(filter.Cohort != scenario.CohortBystander || l.isBystander) &&
		(filter.Cohort != scenario.CohortDownstream || l.isDownstream) &&
		(filter.Cohort != scenario.CohortSmallShow || l.isSmallShow) &&
		(filter.Cohort != scenario.CohortColdShow || l.isColdShow)
}

// Set holds the pooled samples of one or more runs of a scenario.
type Set struct {
	samples map[string][]sample
	// samplers and watches hold the metrics over watch time.
	samplers map[string][]sampler
	watches  []*watch
	// digested holds the hosts' parts of the viewers' metrics, instead of the fields above.
	digested map[Query][]Distribution
	Totals
	Requests
}

// Totals are the sums over a set's viewers that are no samples.
type Totals struct {
	// Excluded counts, by reason, the cases that a metric's definition leaves out.
	Excluded map[string]int
	// PlayedTime is the viewers' total time with moving video, from time 0 to duration_s.
	PlayedTime time.Duration
}

// NewSet returns an empty set.
func NewSet() *Set {
	return &Set{
		samples: map[string][]sample{}, samplers: map[string][]sampler{}, digested: map[Query][]Distribution{},
		Totals: Totals{Excluded: map[string]int{}},
	}
}

// collector adds one run's samples to a Set.
type collector struct {
	*Set
	run      *record.Run
	runIndex int
	duration time.Duration
	// isSmallShow has an entry per show.
	isSmallShow []bool
}

// AddRun pools a run into the set. Each run needs its own runIndex. It returns the run's own requests.
func (s *Set) AddRun(runIndex int, run *record.Run) Requests {
	c, joinCount, resumeCount := s.newCollector(runIndex, run), len(s.Joins), len(s.Resumes)
	c.addViewerSamples()
	c.addSystemSamples()
	return Requests{slices.Clone(s.Joins[joinCount:]), slices.Clone(s.Resumes[resumeCount:])}
}

func (s *Set) newCollector(runIndex int, run *record.Run) *collector {
	return &collector{
		Set: s, run: run, runIndex: runIndex, duration: scenario.FromSeconds(run.Scenario.DurationS),
		isSmallShow: run.Scenario.ListSmallShows(run.Scale),
	}
}

// addViewerSamples adds the samples that each depend on one viewer.
func (c *collector) addViewerSamples() {
	run := c.run
	badInputs := map[int][]*record.BadInput{}
	for index := range run.BadInputs {
		input := &run.BadInputs[index]
		badInputs[input.ViewerID] = append(badInputs[input.ViewerID], input)
	}
	for _, viewer := range run.Viewers {
		if viewer.Abandons {
			continue
		}
		if viewer.IsBackground {
			c.addBackgroundSamples(viewer, badInputs[viewer.ID])
			continue
		}
		incidents := c.analyzeDisruptions(viewer)
		for index := range incidents {
			c.addIncidentSamples(viewer, &incidents[index])
		}
		for _, tap := range viewer.Taps {
			tapLabels := c.labelTap(viewer, tap)
			c.addJoinSamples(viewer, tap, tapLabels)
			c.addRedirectSamples(viewer, tap, tapLabels)
			c.addAttemptSamples(viewer, tap, tapLabels, incidents)
			c.addPlaybackSamples(tap, tapLabels, incidents)
			c.addExperienceSamples(viewer, tap, tapLabels)
		}
		c.addStaleSendSamples(viewer, incidents)
		c.addOwnerSamples(viewer, badInputs[viewer.ID], incidents)
	}
}

// addSystemSamples adds the samples of relays, regions, bottlenecks, publishers and the backend.
func (c *collector) addSystemSamples() {
	c.addSlotSamples()
	c.addFeedSamples()
	c.addLoadSamples()
	c.addCopySamples()
	c.addBottleneckSamples()
	c.addPublisherSamples()
	c.addBackendSamples()
}

func (s *Set) addSample(metric string, sampleLabels *labels, value float64) {
	s.addRatio(metric, sampleLabels, value, 1)
}

func (s *Set) addRatio(metric string, sampleLabels *labels, amount, weight float64) {
	s.samples[metric] = append(s.samples[metric], sample{sampleLabels, amount, weight})
}

// addShare adds one member of a population to a percentage.
func (s *Set) addShare(metric string, sampleLabels *labels, isCounted bool) {
	s.addSample(metric, sampleLabels, convertToPercent(isCounted))
}

func convertToPercent(isCounted bool) float64 {
	if isCounted {
		return 100
	}
	return 0
}

func (c *collector) labelTap(viewer *record.Viewer, tap *record.Tap) *labels {
	var causes []string
	if tap.Cause != "" {
		causes = append(causes, tap.Cause)
	}
	for _, disruption := range viewer.Disruptions {
		if overlapsPeriod(disruption, tap.Time, tap.EndTime) {
			causes = append(causes, disruption.Cause)
		}
	}
	return c.newLabels(viewer, tap, tap.Time, tap.Time, causes)
}

// newLabels describes a sample whose tap or cause began at start, on the link in use at linkTime.
func (c *collector) newLabels(viewer *record.Viewer, tap *record.Tap, start, linkTime time.Duration, causes []string) *labels {
	linkUse := findLinkUse(viewer, linkTime)
	for _, fault := range c.run.Faults {
		isRegional := fault.Kind == scenario.BackboneDegrade || slices.Contains(scenario.StoreFaultKinds, fault.Kind)
		if isRegional && fault.Region == viewer.Region && fault.Start <= start && start <= fault.End {
			causes = append(causes, fault.Kind)
		}
	}
	hasOwnFault := slices.ContainsFunc(viewer.Disruptions, func(d record.Disruption) bool {
		return !d.Upstream && !isHostSilence(d) && d.Cause != scenario.BackboneDegrade && overlapsPeriod(d, 0, tap.EndTime)
	})
	link := &c.run.Scenario.Links[linkUse.Link]
	return &labels{
		runIndex: c.runIndex, viewerID: viewer.ID, region: viewer.Region, cgnatRank: linkUse.CGNATRank,
		link: link.Name, isUngated: !link.IsGated(), encoder: c.getShow(tap).Encoder,
		isBystander: getFirstFrameTime(tap) <= 0 && !hasOwnFault, isColdShow: tap.ColdShow,
		isSmallShow: c.isSmallShow[tap.Show-1], causes: causes, time: start,
	}
}

func findLinkUse(viewer *record.Viewer, moment time.Duration) record.LinkUse {
	linkUse := viewer.Links[0]
	for _, later := range viewer.Links[1:] {
		if later.Start <= moment {
			linkUse = later
		}
	}
	return linkUse
}

func (c *collector) getShow(tap *record.Tap) *record.Show { return &c.run.Shows[tap.Show-1] }

// getElapsedMs returns infinity if end is record.Never.
func getElapsedMs(start, end time.Duration) float64 {
	if end == record.Never {
		return math.Inf(1)
	}
	return float64(end-start) / float64(time.Millisecond)
}
