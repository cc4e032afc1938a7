package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const slowestTestCount = 10

type status string

const (
	statusPassed  status = "PASS"
	statusFailed  status = "FAIL"
	statusSkipped status = "SKIP"
)

type result struct {
	name     string
	status   status
	duration time.Duration
	output   string
}

// newResult classifies a run of the test binary. A run that succeeds without reporting the test has failed.
func newResult(name string, duration time.Duration, output string, exitErr error) result {
	for _, candidate := range []status{statusPassed, statusSkipped} {
		if exitErr == nil && strings.Contains(output, fmt.Sprintf("--- %s: %s (", candidate, name)) {
			return result{name, candidate, duration, output}
		}
	}
	return result{name, statusFailed, duration, fmt.Sprintf("%sexit error: %v\n", output, exitErr)}
}

type report struct {
	startTime time.Time
	isVerbose bool
	results   []result
}

func newReport(isVerbose bool) *report { return &report{startTime: time.Now(), isVerbose: isVerbose} }

func (r *report) addResult(added result) {
	r.results = append(r.results, added)
	if r.isVerbose || added.status != statusPassed {
		fmt.Print(added.output)
	}
	added.printLine()
}

func (r result) printLine() { fmt.Printf("%s %6.1f s  %s\n", r.status, r.duration.Seconds(), r.name) }

// printSummary returns an error if a test has failed.
func (r *report) printSummary() error {
	slices.SortFunc(r.results, func(a, b result) int { return cmp.Compare(b.duration, a.duration) })
	fmt.Printf("\nThe tests took %v. The slowest, and all that failed:\n", time.Since(r.startTime).Round(time.Second))
	counts := map[status]int{}
	for index, current := range r.results {
		counts[current.status]++
		if index < slowestTestCount || current.status == statusFailed {
			current.printLine()
		}
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", counts[statusPassed], counts[statusFailed], counts[statusSkipped])
	if counts[statusFailed] > 0 {
		return fmt.Errorf("%d of %d tests failed", counts[statusFailed], len(r.results))
	}
	return nil
}
