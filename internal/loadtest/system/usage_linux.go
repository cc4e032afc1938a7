package system

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// clockTick is the unit of the times in /proc/PID/stat (USER_HZ).
const clockTick = 10 * time.Millisecond

// ReadUsage fails for a process that has exited.
func ReadUsage(processID int) (usage Usage, err error) {
	if usage.CPUTime, err = ReadCPUTime(processID); err != nil {
		return usage, err
	}
	process, err := procfs.NewProc(processID)
	if err != nil {
		return usage, err
	}
	status, err := process.Stat()
	if err != nil {
		return usage, err
	}
	usage.KernelTime, usage.ResidentBytes = time.Duration(status.STime)*clockTick, int64(status.ResidentMemory())
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // A thread that has just exited counts as 0.
		usage.RunQueueTime += time.Duration(statistics.WaitingNanoseconds)
	}
	return usage, err
}

// ReadMachineTimes returns the times of cpus.
func ReadMachineTimes(cpus []int) (times MachineTimes, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	statistics, err := files.Stat()
	if err != nil {
		return times, err
	}
	convertSeconds := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	for _, index := range cpus {
		cpu := statistics.CPU[int64(index)]
		times.BusyTime += convertSeconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)
		times.IdleTime += convertSeconds(cpu.Idle + cpu.Iowait)
		times.StealTime += convertSeconds(cpu.Steal)
	}
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return times, fmt.Errorf("read the disks' statistics: %w", err)
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		times.DiskTime = max(times.DiskTime, time.Duration(disk.IOsTotalTicks)*time.Millisecond)
	}
	return times, err
}
