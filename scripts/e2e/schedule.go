package main

import (
	"context"
	"slices"
)

// maxTestsPerGroup is the number of tests that may share one group of cores.
const maxTestsPerGroup = 4

// scheduleTests runs tests on groupCount groups of cores. An idle group takes the first pending test. A group that
// runs shared tests takes further ones, in their order. onResult runs on the caller's goroutine.
func scheduleTests(ctx context.Context, tests []test, groupCount, maxParallelCount int,
	runTest func(ctx context.Context, t test, groupIndex int) result, onResult func(result),
) {
	type completion struct {
		result
		groupIndex, slotCount int
	}
	completions, usedSlotCounts, runningCount := make(chan completion), make([]int, groupCount), 0
	pending := slices.Clone(tests)
	startNextTest := func() bool {
		groupIndex := slices.Index(usedSlotCounts, slices.Min(usedSlotCounts))
		freeSlotCount := maxTestsPerGroup - usedSlotCounts[groupIndex]
		index := slices.IndexFunc(pending, func(t test) bool { return t.countSlots() <= freeSlotCount })
		if index < 0 {
			return false
		}
		next := pending[index]
		pending = slices.Delete(pending, index, index+1)
		usedSlotCounts[groupIndex] += next.countSlots()
		go func() { completions <- completion{runTest(ctx, next, groupIndex), groupIndex, next.countSlots()} }()
		return true
	}
	for {
		for ctx.Err() == nil && runningCount < maxParallelCount && startNextTest() {
			runningCount++
		}
		if runningCount == 0 {
			return
		}
		completed := <-completions
		runningCount--
		usedSlotCounts[completed.groupIndex] -= completed.slotCount
		onResult(completed.result)
	}
}

func (t test) countSlots() int {
	if t.isExclusive {
		return maxTestsPerGroup
	}
	return 1
}
