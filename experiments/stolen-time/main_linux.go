// Command stolen-time imitates a hypervisor that takes time from every core: a real-time thread on each spins in bursts
// of random length.
package main

import (
	"flag"
	"log"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	share := flag.Float64("share", 0.25, "share of each core's time, between 0 and 1")
	meanBurst := flag.Duration("burst", 8*time.Millisecond, "mean duration of a burst")
	duration := flag.Duration("for", time.Minute, "time until the program exits")
	flag.Parse()
	if *share <= 0 || *share >= 1 {
		log.Fatalf("-share = %v, expected a value between 0 and 1", *share)
	}
	runtime.GOMAXPROCS(runtime.NumCPU() + 2)
	var allowedCPUs unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowedCPUs); err != nil {
		log.Fatalf("read the CPU affinity: %v", err)
	}
	for cpu, count := 0, 0; count < allowedCPUs.Count(); cpu++ {
		if allowedCPUs.IsSet(cpu) {
			count++
			go occupyCPU(cpu, float64(*meanBurst), float64(*meanBurst)*(1-*share) / *share)
		}
	}
	time.Sleep(*duration)
}

// occupyCPU takes mean durations in nanoseconds.
func occupyCPU(cpu int, meanBurst, meanGap float64) {
	runtime.LockOSThread()
	var cpuSet unix.CPUSet
	cpuSet.Set(cpu)
	if err := unix.SchedSetaffinity(0, &cpuSet); err != nil {
		log.Fatalf("pin a thread to CPU %d: %v", cpu, err)
	}
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		log.Fatalf("set SCHED_FIFO: %v", err)
	}
	for {
		for endTime := time.Now().Add(time.Duration(rand.ExpFloat64() * meanBurst)); time.Now().Before(endTime); {
		}
		for gap := unix.NsecToTimespec(int64(rand.ExpFloat64() * meanGap)); unix.Nanosleep(&gap, &gap) != nil; {
		}
	}
}
