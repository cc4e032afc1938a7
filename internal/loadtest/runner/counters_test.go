package runner

import (
	"maps"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

func TestCounterSampleHasGaugesAndIncreases(t *testing.T) {
	previous := parseCounters("liverelay_viewers 9\nliverelay_resumes_total 5\n")
	current := parseCounters(`# HELP liverelay_viewers 1
liverelay_viewers 7
liverelay_viewers_other 100
liverelay_resumes_total 8
liverelay_lag_seconds 0.016
liverelay_pulled_bytes_total{parent="other_region"} 1.5e+06
liverelay_pulled_bytes_total{parent="same zone"} 500000
`)
	values := map[string]int64{}
	for index, value := range subtractCounters(current, previous) {
		if value != 0 {
			values[record.Counters[index].Name] = value
		}
	}
	expected := map[string]int64{"viewers": 7, "resumes": 3, "lag_sum_ms": 16, "pulled_kb": 2000, "pulled_across_regions_kb": 1500}
	if !maps.Equal(values, expected) {
		t.Errorf("values = %v, expected %v", values, expected)
	}
}
