package metrics

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// Number is a statistic that may be infinite. JSON has no infinity, so it is written as the largest
// float64, which still compares correctly with any limit.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) { return json.Marshal(min(float64(n), math.MaxFloat64)) }

// String returns three significant digits, or a whole number from 100 on.
func (n Number) String() string {
	switch {
	case n >= math.MaxFloat64:
		return "inf"
	case n >= 100:
		return strconv.FormatFloat(float64(n), 'f', 0, 64)
	default:
		return strconv.FormatFloat(float64(n), 'g', 3, 64)
	}
}

// Statistics maps each of scenario.Stats to its value. Without samples it has only "count".
type Statistics map[string]Number

var quantiles = map[string]float64{"p50": 0.5, "p95": 0.95, "p99": 0.99, "max": 1}

// Distribution returns the samples of metric that pass filter.
func (s *Set) Distribution(metric string, filter scenario.Filter) Distribution {
	if parts := s.digested[Query{metric, filter}]; parts != nil {
		return mergeDistributions(parts)
	}
	return newDistribution(s.selectSamples(metric, filter))
}

func sortRatios(samples []sample) []float64 {
	values := make([]float64, 0, len(samples))
	for _, selected := range samples {
		if selected.weight > 0 {
			values = append(values, selected.amount/selected.weight)
		}
	}
	slices.Sort(values)
	return values
}

// GetQuantile returns the nearest-rank quantile of sortedValues, which must not be empty.
func GetQuantile(sortedValues []float64, quantile float64) float64 {
	return sortedValues[findRank(len(sortedValues), quantile)]
}

// roundingError keeps a product such as 0.07 times 100 from being rounded up to the next integer.
const roundingError = 1e-9

// findRank returns the index of the nearest-rank quantile among count sorted values.
func findRank(count int, quantile float64) int {
	return max(0, int(math.Ceil(quantile*float64(count)-roundingError))-1)
}

// GetStatistics summarizes the samples of metric that pass filter.
func (s *Set) GetStatistics(metric string, filter scenario.Filter) Statistics {
	distribution := s.Distribution(metric, filter)
	statistics := distribution.summarize()
	switch metric {
	case "refusal_without_retry_after", "owner_disrupted": // Each sample is one occurrence.
		for _, stat := range scenario.Stats {
			statistics[stat] = statistics["count"]
		}
	case "idle_feed_pct":
		if statistics["count"] == 0 {
			statistics["value"] = 0 // No pair was idle, so none was fed while idle.
		}
	case "slot_use_pct":
		if statistics["count"] > 0 {
			statistics["value"] = summarizeSamples(keepLatest(s.selectSamples(metric, filter)))["value"]
		}
	case retryMetric:
		return summarizeSamples(computePeakRatios(append(s.selectSamples(metric, filter), s.listDigestedRetries(filter)...)))
	case bottleneckMetric:
		return summarizeWorstKind(s.selectSamples(metric, filter))
	}
	return statistics
}

func summarizeSamples(samples []sample) Statistics {
	distribution := newDistribution(samples)
	return distribution.summarize()
}

func keepWorstPerViewer(samples []sample) []sample {
	worst := map[[2]int]sample{}
	for _, candidate := range samples {
		if key := [2]int{candidate.runIndex, candidate.viewerID}; candidate.amount >= worst[key].amount {
			worst[key] = candidate
		}
	}
	return slices.Collect(maps.Values(worst))
}

func keepLatest(samples []sample) (latest []sample) {
	for _, candidate := range samples {
		if len(latest) == 0 || candidate.time > latest[0].time {
			latest = []sample{candidate}
		} else if candidate.time == latest[0].time {
			latest = append(latest, candidate)
		}
	}
	return latest
}

// computePeakRatios takes samples whose amounts are times in milliseconds. For each run, it divides
// the count in the busiest 100 ms by the mean count per 100 ms from the first sample to the last.
func computePeakRatios(samples []sample) (ratios []sample) {
	const periodMs = 100
	samplesByRun := map[int][]sample{}
	for _, retry := range samples {
		samplesByRun[retry.runIndex] = append(samplesByRun[retry.runIndex], retry)
	}
	for _, retries := range samplesByRun {
		times, peakCount := sortRatios(retries), 0
		for firstIndex, start := range times {
			endIndex, _ := slices.BinarySearch(times, start+periodMs)
			peakCount = max(peakCount, endIndex-firstIndex)
		}
		// A span of at least 1 s keeps one synchronized burst from scoring as perfectly even.
		periodCount := max(10, (times[len(times)-1]-times[0])/periodMs)
		ratios = append(ratios, sample{retries[0].labels, float64(peakCount), float64(len(times)) / periodCount})
	}
	return ratios
}
