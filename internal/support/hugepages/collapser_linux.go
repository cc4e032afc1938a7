package hugepages

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/support/processors"
)

const (
	collapseInterval = 5 * time.Second
	// retryInterval follows an interval that was not steady. It covers the backlogs of a herd.
	retryInterval = collapseInterval / 2
	// A process below 1/idleCPUDivisor of a core would save less than the collapses cost.
	idleCPUDivisor = 20
	// A session's start takes about 0.5 ms, so one in each cpuTimePerNewSession takes a tenth of the CPU time. Up to
	// maxIgnoredSessionCount can coincide under any load.
	cpuTimePerNewSession   = 5 * time.Millisecond
	maxIgnoredSessionCount = 8
	// Memory is growing if it has gained more than 1/growthDivisor.
	growthDivisor = 8
	// A thread that touches a range during its collapse waits. So a pause of pauseFactor times the duration of the
	// collapses follows each maxBusyTime of them.
	maxBusyTime = time.Millisecond
	pauseFactor = 20
)

// activity holds a process's totals at one instant.
type activity struct {
	cpuTime                     time.Duration
	newSessionCount, memorySize uint64
}

func readActivity() activity {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return activity{processors.ReadCPUTime(), newSessionCount.Load(), samples[0].Value.Uint64() - samples[1].Value.Uint64()}
}

// isSteadySince is false in a herd or a surge of joins, which a collapse would delay, and while the memory grows.
func (a activity) isSteadySince(earlier activity) bool {
	maxSessionCount := max(uint64((a.cpuTime-earlier.cpuTime)/cpuTimePerNewSession), maxIgnoredSessionCount)
	return a.newSessionCount-earlier.newSessionCount <= maxSessionCount && a.memorySize <= earlier.memorySize+earlier.memorySize/growthDivisor
}

// collapser decides when to collapse which range.
type collapser struct {
	readActivity  func() activity
	listRanges    func() []uintptr
	collapseRange func(start uintptr)
}

func (c *collapser) run(ctx context.Context) {
	for interval := collapseInterval; ; {
		startTime, before := time.Now(), c.readActivity()
		select {
		case <-ctx.Done():
			return
		case <-periodic.After(interval):
		}
		elapsed, after := time.Since(startTime), c.readActivity()
		switch {
		case elapsed < retryInterval/2: // Too short to judge.
			interval = retryInterval
		case after.cpuTime-before.cpuTime < elapsed/idleCPUDivisor, after.isSteadySince(before) && c.collapseRanges(ctx, after):
			interval = collapseInterval
		default:
			interval = retryInterval
		}
	}
}

// collapseRanges stops at the first pause after which the process is not steady, and reports whether it has finished.
func (c *collapser) collapseRanges(ctx context.Context, latest activity) bool {
	var busyTime time.Duration
	for _, start := range c.listRanges() {
		startTime := time.Now()
		c.collapseRange(start)
		if busyTime += time.Since(startTime); busyTime < maxBusyTime {
			continue
		}
		isRunning, earlier := periodic.Sleep(ctx, pauseFactor*busyTime), latest
		if latest = c.readActivity(); !isRunning || !latest.isSteadySince(earlier) {
			return false
		}
		busyTime = 0
	}
	return true
}
