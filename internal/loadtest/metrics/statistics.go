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

// GetSortedValues returns the distribution of a metric.
func (s *Set) GetSortedValues(metric string, filter scenario.Filter) []float64 {
	return sortRatios(s.selectSamples(metric, filter))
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
	const roundingError = 1e-9
	return sortedValues[max(0, int(math.Ceil(quantile*float64(len(sortedValues))-roundingError))-1)]
}

// GetStatistics summarizes the samples of metric that pass filter.
func (s *Set) GetStatistics(metric string, filter scenario.Filter) Statistics {
	samples := s.selectSamples(metric, filter)
	switch metric {
	case "refusal_without_retry_after", "owner_disrupted": // Each sample is one occurrence.
		statistics := Statistics{}
		for _, stat := range scenario.Stats {
			statistics[stat] = Number(len(samples))
		}
		return statistics
	case "idle_feed_pct":
		if len(samples) == 0 {
			return Statistics{"count": 0, "value": 0} // No pair was idle, so none was fed while idle.
		}
	case "slot_use_pct":
		statistics := summarizeSamples(samples)
		if len(samples) > 0 {
			statistics["value"] = summarizeSamples(keepLatest(samples))["value"]
		}
		return statistics
	case bottleneckMetric:
		return summarizeWorstKind(samples)
	}
	return summarizeSamples(samples)
}

func summarizeSamples(samples []sample) Statistics {
	values := sortRatios(samples)
	statistics := Statistics{"count": Number(len(values))}
	if len(values) == 0 {
		return statistics
	}
	for stat, quantile := range quantiles {
		statistics[stat] = Number(GetQuantile(values, quantile))
	}
	var valueSum, amountSum, weightSum float64
	for _, value := range values {
		valueSum += value
	}
	for _, selected := range samples {
		amountSum, weightSum = amountSum+selected.amount, weightSum+selected.weight
	}
	statistics["mean"], statistics["value"] = Number(valueSum/float64(len(values))), Number(amountSum/weightSum)
	return statistics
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
