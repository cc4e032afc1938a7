package processors

import "time"

const (
	// minExcessCPUTime is the CPU time above the mean load that shows a burst of work.
	minExcessCPUTime = MaxLag / 2
	// maxPreemptionLag is the longest lag that may be due to one preemption. A process that gets less CPU time than it
	// needs exceeds it, and gets a larger share with more threads.
	maxPreemptionLag = 100 * time.Millisecond
)

// loadSample is the process's CPU time at one instant, and its mean load until then.
type loadSample struct {
	time          time.Time
	cpuTime       time.Duration
	meanUsedCores float64
}

// isLagFromWork is false if the kernel or the hypervisor has only preempted the process. More processors would come too
// late for that, and multiply the thread wake-ups. See journal/show-cost.md.
func (s *loadSample) isLagFromWork(lag time.Duration, now time.Time, cpuTime time.Duration) bool {
	expectedCPUTime := s.cpuTime + time.Duration(s.meanUsedCores*float64(now.Sub(s.time)))
	return lag > maxPreemptionLag || cpuTime-expectedCPUTime >= minExcessCPUTime
}
