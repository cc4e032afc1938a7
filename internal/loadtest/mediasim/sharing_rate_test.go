package mediasim

import (
	"fmt"
	"slices"
	"testing"
)

// A seed set fails if any limit of any case does not hold on it.
func TestSharingLimitsHoldOnNineInTenSeedSets(t *testing.T) {
	t.Parallel()
	for name, cases := range map[string][]sharingCase{"cell": listCellCases(), "TCP": listTCPCases()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failedSets := map[int]bool{}
			for _, test := range cases {
				var runs [][]measurement
				for index := range *seedSetCount {
					runs = append(runs, test.measure(*seedOffset+1+uint64(index)))
				}
				summary := test.name
				for column, m := range runs[0] {
					var values []float64
					failureCount := 0
					for index, run := range runs {
						values = append(values, run[column].value)
						if run[column].value > m.limit {
							failedSets[index] = true
							failureCount++
						}
					}
					slices.Sort(values)
					summary += fmt.Sprintf("; %s: median %.2f, max %.2f, %d over",
						m.name, values[len(values)/2], slices.Max(values), failureCount)
				}
				t.Log(summary)
			}
			t.Logf("%d of %d seed sets fail", len(failedSets), *seedSetCount)
			checkAtMost(t, "failed seed sets", len(failedSets), (*seedSetCount+9)/10)
		})
	}
}
