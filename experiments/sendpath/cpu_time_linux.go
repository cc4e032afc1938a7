package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// getProcessTime includes io_uring worker threads. It also includes softirqs that run on this
// process's threads, unless the kernel has CONFIG_IRQ_TIME_ACCOUNTING.
func getProcessTime() time.Duration {
	var value unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value); err != nil {
		panic(err)
	}
	return time.Duration(value.Nano())
}

// kernelThreads maps the schedstat path of each kernel thread to its CPU time at the last reading.
type kernelThreads map[string]time.Duration

func findKernelThreads() kernelThreads {
	const flagsFieldIndex, kernelThreadFlag = 6, 0x200000 // PF_KTHREAD
	threads := kernelThreads{}
	paths, _ := filepath.Glob("/proc/[0-9]*/schedstat")
	for _, path := range paths {
		data, err := os.ReadFile(filepath.Join(filepath.Dir(path), "stat"))
		if err != nil {
			continue // The process has exited.
		}
		status := string(data)
		flags, _ := strconv.ParseUint(strings.Fields(status[strings.LastIndex(status, ")")+1:])[flagsFieldIndex], 10, 64)
		if flags&kernelThreadFlag != 0 {
			threads[path] = 0
		}
	}
	return threads
}

// readIncrease returns the CPU time of all threads since the previous call.
func (threads kernelThreads) readIncrease() (increase time.Duration) {
	for path, previous := range threads {
		var current time.Duration
		data, _ := os.ReadFile(path) // Empty if the thread has exited.
		if _, err := fmt.Sscan(string(data), &current); err == nil {
			increase += current - previous
			threads[path] = current
		}
	}
	return increase
}
