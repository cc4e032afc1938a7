package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	// maxQuietStealPct is the share of its cores below which other tenants have left a machine quiet.
	maxQuietStealPct = 15
	roleGenerator    = "generator"
	roleRelay        = "relay"
)

// nodeRoles are the values of record.Node.Role.
var nodeRoles = []string{roleRelay, "gateway", "store"}

// machine is one machine's part of a run.
type machine struct {
	index int
	metrics.Requests
	generator *record.Generator
	// processes are its nodes and its generator.
	processes []record.Node
	// stealPct is from time 0 to duration_s.
	stealPct float64
}

func newMachine(run *record.Run, index int, generator *record.Generator, requests metrics.Requests) machine {
	m := machine{index: index, Requests: requests, generator: generator}
	m.processes = slices.DeleteFunc(slices.Clone(run.Nodes), func(node record.Node) bool { return node.Host != index })
	m.processes = append(m.processes, record.Node{Name: roleGenerator, Role: roleGenerator, Host: index, Samples: generator.Samples})
	m.stealPct = m.measureShares(getScoredTime(run))[shareStolen]
	return m
}

func getScoredTime(run *record.Run) record.Interval {
	return record.Interval{End: scenario.FromSeconds(run.Scenario.DurationS)}
}

// selectQuietMachines selects by steal time alone.
func selectQuietMachines(machines []machine) []machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return m.stealPct >= maxQuietStealPct })
}

// findBounds returns the samples that are nearest to the start and the end of window, or zero values.
func findBounds[Sample any](samples []Sample, window record.Interval, getTime func(Sample) time.Duration) (first, last Sample) {
	findNearest := func(moment time.Duration) Sample {
		return slices.MinFunc(samples, func(a, b Sample) int { return cmp.Compare((getTime(a) - moment).Abs(), (getTime(b) - moment).Abs()) })
	}
	if len(samples) == 0 {
		return first, last
	}
	return findNearest(window.Start), findNearest(window.End)
}

// measureProcess returns the differences of the times over window.
func measureProcess(samples []record.ProcessSample, window record.Interval) record.ProcessSample {
	first, last := findBounds(samples, window, func(sample record.ProcessSample) time.Duration { return sample.Time })
	return record.ProcessSample{
		Time: last.Time - first.Time, CPUTime: last.CPUTime - first.CPUTime,
		KernelTime: last.KernelTime - first.KernelTime, RunQueueTime: last.RunQueueTime - first.RunQueueTime,
	}
}

// measureMachine returns the differences of the times over window.
func measureMachine(samples []record.MachineSample, window record.Interval) (difference record.MachineSample) {
	first, last := findBounds(samples, window, func(sample record.MachineSample) time.Duration { return sample.Time })
	difference.Time, difference.DiskTime = last.Time-first.Time, last.DiskTime-first.DiskTime
	difference.BusyTime, difference.IdleTime = last.BusyTime-first.BusyTime, last.IdleTime-first.IdleTime
	difference.StealTime = last.StealTime - first.StealTime
	return difference
}

// The indexes of coreShares. Those up to shareIdle sum to 100.
const (
	shareRelayUser = iota
	shareRelayKernel
	shareGateway
	shareStore
	shareGenerator
	shareOther
	shareStolen
	shareIdle
	shareRelayWaiting
	shareDisk
	shareCount
)

var shareNames = [shareCount]string{
	"relays computing", "relays in the kernel", "gateways", "stores", "generator", "other", "stolen", "idle",
	"relay threads waiting", "disk busy",
}

// coreShares are percentages of a machine's cores, except that shareDisk is one of the elapsed time.
type coreShares [shareCount]float64

func (m *machine) measureShares(window record.Interval) (shares coreShares) {
	total := measureMachine(m.generator.MachineSamples, window)
	coreTime := total.BusyTime + total.IdleTime + total.StealTime
	if coreTime <= 0 {
		return shares
	}
	times := [shareCount]time.Duration{shareOther: total.BusyTime, shareStolen: total.StealTime, shareIdle: total.IdleTime}
	indexes := map[string]int{roleRelay: shareRelayUser, "gateway": shareGateway, "store": shareStore, roleGenerator: shareGenerator}
	for _, process := range m.processes {
		used := measureProcess(process.Samples, window)
		times[indexes[process.Role]] += used.CPUTime
		times[shareOther] -= used.CPUTime
		if process.Role == roleRelay {
			times[shareRelayUser] -= used.KernelTime
			times[shareRelayKernel] += used.KernelTime
			times[shareRelayWaiting] += used.RunQueueTime
		}
	}
	for index, used := range times {
		// The kernel samples the machine's times at its ticks, and counts the processes' exactly.
		shares[index] = 100 * max(used, 0).Seconds() / coreTime.Seconds()
	}
	shares[shareDisk] = 100 * total.DiskTime.Seconds() / total.Time.Seconds()
	return shares
}
