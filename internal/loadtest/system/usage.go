package system

import "time"

// Usage is a process's use of resources since its start.
type Usage struct {
	// CPUTime includes KernelTime. RunQueueTime is how long its threads have waited for a core.
	CPUTime, KernelTime, RunQueueTime time.Duration
	ResidentBytes                     int64
}

// MachineTimes are sums over some cores since the boot.
type MachineTimes struct {
	// StealTime is what the hypervisor withheld. Neither BusyTime nor IdleTime includes it.
	BusyTime, IdleTime, StealTime time.Duration
	// DiskTime is how long the busiest block device had a request in progress.
	DiskTime time.Duration
}
