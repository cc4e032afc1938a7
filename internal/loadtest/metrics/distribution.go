package metrics

import (
	"maps"
	"math"
	"slices"
)

// Distribution is the values of some samples, with their frequencies.
type Distribution struct {
	// Values is ascending, and Counts[i] samples have Values[i].
	Values []float64
	Counts []int
	// The sums are exact, also after roundUp.
	ValueSum, AmountSum, WeightSum float64
}

func newDistribution(samples []sample) (d Distribution) {
	for _, value := range sortRatios(samples) {
		d.appendValue(value, 1)
		d.ValueSum += value
	}
	for _, selected := range samples {
		d.AmountSum += selected.amount
		d.WeightSum += selected.weight
	}
	return d
}

// appendValue requires that no earlier value is higher.
func (d *Distribution) appendValue(value float64, count int) {
	if last := len(d.Values) - 1; last >= 0 && d.Values[last] == value {
		d.Counts[last] += count
		return
	}
	d.Values = append(d.Values, value)
	d.Counts = append(d.Counts, count)
}

// roundUp keeps three significant digits. A maximum with three digits, such as 1,500, is still decided exactly.
func (d *Distribution) roundUp() {
	values, counts := d.Values, d.Counts
	d.Values, d.Counts = nil, nil
	for index, value := range values {
		if value != 0 && !math.IsInf(value, 0) {
			// A negative power of ten is inexact, so one of these factors is 1.
			exponent := int(math.Floor(math.Log10(math.Abs(value)))) - 2
			divisor, multiplier := math.Pow10(max(exponent, 0)), math.Pow10(max(-exponent, 0))
			value = math.Ceil(value*multiplier/divisor-roundingError) * divisor / multiplier
		}
		d.appendValue(value, counts[index])
	}
}

func mergeDistributions(parts []Distribution) (merged Distribution) {
	counts := map[float64]int{}
	for _, part := range parts {
		for index, value := range part.Values {
			counts[value] += part.Counts[index]
		}
		merged.ValueSum += part.ValueSum
		merged.AmountSum += part.AmountSum
		merged.WeightSum += part.WeightSum
	}
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		merged.appendValue(value, counts[value])
	}
	return merged
}

// Count returns the number of samples.
func (d *Distribution) Count() int { return d.CountFrom(math.Inf(-1)) }

// CountFrom returns the number of samples of at least minimum.
func (d *Distribution) CountFrom(minimum float64) (total int) {
	firstIndex, _ := slices.BinarySearch(d.Values, minimum)
	for _, count := range d.Counts[firstIndex:] {
		total += count
	}
	return total
}

// Quantile returns the nearest-rank quantile. There must be a sample.
func (d *Distribution) Quantile(quantile float64) float64 {
	index := 0
	for rank := findRank(d.Count(), quantile); rank >= d.Counts[index]; index++ {
		rank -= d.Counts[index]
	}
	return d.Values[index]
}

func (d *Distribution) summarize() Statistics {
	count := d.Count()
	statistics := Statistics{"count": Number(count)}
	if count == 0 {
		return statistics
	}
	for stat, quantile := range quantiles {
		statistics[stat] = Number(d.Quantile(quantile))
	}
	statistics["mean"] = Number(d.ValueSum / float64(count))
	statistics["value"] = Number(d.AmountSum / d.WeightSum)
	return statistics
}
