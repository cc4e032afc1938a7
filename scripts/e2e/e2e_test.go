package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestScheduleRunsEachTestOnceWithinTheLimits(t *testing.T) {
	for _, maxParallelCount := range []int{1, 5, 100} {
		synctest.Test(t, func(t *testing.T) {
			const groupCount = 3
			random, durations := rand.New(rand.NewPCG(1, 0)), map[string]time.Duration{}
			var tests []test
			for index := range 100 {
				tests = append(tests, test{name: fmt.Sprint(index), isExclusive: random.IntN(3) == 0})
				durations[tests[index].name] = time.Duration(1+random.IntN(50)) * time.Second
			}
			var mutex sync.Mutex
			var slotCounts [groupCount]int
			var runningCount, peakCount int
			recordChange := func(current test, groupIndex, sign int) {
				mutex.Lock()
				defer mutex.Unlock()
				runningCount += sign
				peakCount = max(peakCount, runningCount)
				if slotCounts[groupIndex] += sign * current.countSlots(); slotCounts[groupIndex] > maxTestsPerGroup {
					t.Errorf("group %d uses %d slots", groupIndex, slotCounts[groupIndex])
				}
			}
			runCounts := map[string]int{}
			scheduleTests(t.Context(), tests, groupCount, maxParallelCount, func(_ context.Context, current test, groupIndex int) result {
				recordChange(current, groupIndex, 1)
				time.Sleep(durations[current.name])
				recordChange(current, groupIndex, -1)
				return result{name: current.name}
			}, func(completed result) { runCounts[completed.name]++ })
			if slices.ContainsFunc(tests, func(current test) bool { return runCounts[current.name] != 1 }) {
				t.Errorf("runCounts = %v, expected 1 for each of %d tests", runCounts, len(tests))
			}
			if peakCount > maxParallelCount || peakCount < min(maxParallelCount, 5) {
				t.Errorf("%d tests ran at once with maxParallelCount %d", peakCount, maxParallelCount)
			}
		})
	}
}

func TestOnlyAReportedSuccessPasses(t *testing.T) {
	for _, input := range []struct {
		output   string
		exitErr  error
		expected status
	}{
		{"--- PASS: TestA (1s)\nPASS\n", nil, statusPassed},
		{"--- SKIP: TestA (0s)\nPASS\n", nil, statusSkipped},
		{"--- PASS: TestA (1s)\nFAIL: a child process reported:\n", errors.New("exit status 1"), statusFailed},
		{"testing: warning: no tests to run\nPASS\n", nil, statusFailed},
	} {
		if actual := newResult("TestA", 0, input.output, input.exitErr).status; actual != input.expected {
			t.Errorf("%q: status = %s, expected %s", input.output, actual, input.expected)
		}
	}
}

func TestParsePackageFindsTestsAndReleases(t *testing.T) {
	directory := t.TempDir()
	const text = `package e2e
const firstReleaseCommit, other = "abc", "def"
func TestMain(m *testing.M) {}
func TestShared(t *testing.T) { t.Parallel() }
func TestAlone(t *testing.T) {}
func TestSubtests(t *testing.T) { t.Parallel(); t.Run("", func(t *testing.T) { t.Parallel() }) }`
	if err := os.WriteFile(filepath.Join(directory, "a_test.go"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	source, err := parsePackage(directory)
	expected := []test{{"TestShared", false}, {"TestAlone", true}, {"TestSubtests", true}}
	if err != nil || !slices.Equal(source.tests, expected) || !slices.Equal(source.releaseCommits, []string{"abc"}) {
		t.Errorf("source = %+v and error %v, expected %+v and the commit abc", source, err, expected)
	}
}
