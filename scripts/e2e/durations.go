package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
)

const durationsPath = "scripts/e2e/durations.json"

// durations has the seconds that each test took in an earlier run. It decides only the order of the tests.
type durations map[string]int

func readDurations() (saved durations, err error) {
	document, err := os.ReadFile(durationsPath)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(document, &saved); err != nil {
		return nil, fmt.Errorf("parse %s: %w", durationsPath, err)
	}
	return saved, nil
}

// sortLongestFirst puts the tests without a duration before all others.
func (d durations) sortLongestFirst(tests []test) {
	slices.SortStableFunc(tests, func(a, b test) int {
		return cmp.Compare(cmp.Or(d[b.name], math.MaxInt), cmp.Or(d[a.name], math.MaxInt))
	})
}

// save adds the durations of the passed tests in results, and removes the tests that are not in allTests.
func (d durations) save(allTests []test, results []result) error {
	for _, current := range results {
		if current.status == statusPassed {
			d[current.name] = int(math.Ceil(current.duration.Seconds()))
		}
	}
	saved := durations{}
	for _, t := range allTests {
		if seconds, isKnown := d[t.name]; isKnown {
			saved[t.name] = seconds
		}
	}
	document, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(durationsPath, append(document, '\n'), 0o600)
}
