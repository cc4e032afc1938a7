// Package metrictest reads metrics in tests.
package metrictest

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// ReadCounter returns the sum of the named counter's series that have all of labelValues.
func ReadCounter(tb testing.TB, gatherer prometheus.Gatherer, name string, labelValues ...string) (total int) {
	tb.Helper()
	families, err := gatherer.Gather()
	index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == name })
	if err != nil || index < 0 {
		tb.Fatalf("metric %s was not gathered: err = %v", name, err)
	}
	for _, series := range families[index].GetMetric() {
		matchCount := 0
		for _, label := range series.GetLabel() {
			if slices.Contains(labelValues, label.GetValue()) {
				matchCount++
			}
		}
		if matchCount == len(labelValues) {
			total += int(series.GetCounter().GetValue())
		}
	}
	return total
}
