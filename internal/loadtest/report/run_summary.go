package report

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// RunSummary holds the figures of one seed that are not pooled.
type RunSummary struct {
	Seed                  uint64    `json:"seed"`
	StartTime             time.Time `json:"start_time"`
	ViewerCount           int       `json:"viewer_count"`
	PeakViewers           int       `json:"peak_viewers"`
	BackgroundViewerCount int       `json:"background_viewer_count"`
	VerifiedFrameCount    int       `json:"verified_frame_count"`
	CorruptFrameCount     int       `json:"corrupt_frame_count"`
	UndecodableFrameCount int       `json:"undecodable_frame_count"`
	// LatePublisherCount counts the publishers that had not connected by time 0.
	LatePublisherCount int               `json:"late_publisher_count"`
	ClientErrors       map[string]int    `json:"client_errors"`
	Unemulated         []string          `json:"unemulated,omitempty"`
	Generator          GeneratorSummary  `json:"generator"`
	Resources          Resources         `json:"resources"`
	TimeTables         []table           `json:"time_tables"`
	Processes          []ProcessSummary  `json:"processes"`
	Faults             []FaultSummary    `json:"faults,omitempty"`
	CPULimits          []CPULimitSummary `json:"cpu_limits,omitempty"`
	RefusalsByReason   map[string]int    `json:"refusals_by_reason"`
	Timeline           []metrics.Second  `json:"timeline"`
	// Hosts and RemoteShare are set for a run across several machines. Generator is then that of the worst.
	Hosts       []HostSummary `json:"hosts,omitempty"`
	RemoteShare float64       `json:"remote_share,omitempty"`
	// ClockBoundMaxMs is the most by which a ticket or an approval can have been early without a violation.
	ClockBoundMaxMs metrics.Number `json:"clock_bound_max_ms,omitempty"`

	counters counterRows
}

// GeneratorSummary says whether the load generator kept up.
type GeneratorSummary struct {
	IsValid     bool           `json:"valid"`
	CPUCount    int            `json:"cpu_count"`
	UDPGRO      bool           `json:"udp_gro"`
	LagP50Ms    metrics.Number `json:"lag_p50_ms"`
	LagP99Ms    metrics.Number `json:"lag_p99_ms"`
	LagMaxMs    metrics.Number `json:"lag_max_ms"`
	PacketCount int64          `json:"packet_count"`
	DropCount   int64          `json:"drop_count"`
	// StealSeconds is the CPU time that the hypervisor withheld from the machine. StealPct relates it to the busy time.
	StealSeconds float64        `json:"steal_seconds"`
	StealPct     metrics.Number `json:"steal_pct"`
}

// CPULimitSummary is one relay's CPU use around one relay_cpu_limit.
type CPULimitSummary struct {
	Relay       string  `json:"relay"`
	StartS      float64 `json:"start_s"`
	CoresBefore float64 `json:"cores_before"`
	CoresDuring float64 `json:"cores_during"`
}

// ProcessSummary is the resource use of a node or the generator from time 0 to duration_s.
type ProcessSummary struct {
	Name            string  `json:"name"`
	Role            string  `json:"role"`
	Host            int     `json:"host"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	MeanCores       float64 `json:"mean_cores"`
	PeakResidentMiB float64 `json:"peak_resident_mib"`
	CrashCount      int     `json:"crash_count"`
}

// FaultSummary is a fault as it was executed.
type FaultSummary struct {
	Kind   string   `json:"kind"`
	StartS float64  `json:"start_s"`
	EndS   float64  `json:"end_s"`
	Nodes  []string `json:"nodes,omitempty"`
}

func convertToMs(duration time.Duration) metrics.Number {
	return metrics.Number(duration.Seconds() * 1000)
}

func summarizeGenerator(generator *record.Generator, scoredTime record.Interval) GeneratorSummary {
	times := measureMachine(generator.MachineSamples, scoredTime)
	return GeneratorSummary{
		IsValid: generator.IsValid(), CPUCount: generator.CPUCount, UDPGRO: generator.GRO,
		PacketCount: generator.PacketCount, DropCount: generator.DropCount,
		LagP50Ms: convertToMs(generator.LagP50), LagP99Ms: convertToMs(generator.LagP99),
		LagMaxMs: convertToMs(generator.LagMax), StealSeconds: times.StealTime.Seconds(),
		StealPct: metrics.Number(100 * float64(times.StealTime) / float64(max(times.BusyTime, 1))),
	}
}

// addMachines adds what follows from the samples of the run's machines.
func (s *RunSummary) addMachines(run *record.Run, machines []machine) {
	scoredTime := getScoredTime(run)
	for _, m := range machines {
		s.Processes = append(s.Processes, summarizeProcess(m.processes[len(m.processes)-1], scoredTime.End))
	}
	s.Resources, s.TimeTables = measureResources(machines, scoredTime), tabulateTime(run, machines)
}

// summarizeLocalRun is for a run on one machine.
func summarizeLocalRun(run *record.Run, requests metrics.Requests) RunSummary {
	summary := summarizeRun(run)
	summary.VerifiedFrameCount = metrics.CountFrames(run)
	summary.Timeline = metrics.ComputeTimeline(run)
	summary.Generator = summarizeGenerator(&run.Generator, getScoredTime(run))
	summary.addMachines(run, []machine{newMachine(run, 0, &run.Generator, requests)})
	return summary
}

// summarizeRun leaves out the generator, and what needs every frame.
func summarizeRun(run *record.Run) RunSummary {
	duration := scenario.FromSeconds(run.Scenario.DurationS)
	summary := RunSummary{
		Seed: run.Seed, StartTime: run.StartTime, ViewerCount: len(run.Viewers), Unemulated: run.Unemulated,
		ClientErrors: map[string]int{}, RefusalsByReason: map[string]int{}, PeakViewers: metrics.CountPeakViewers(run),
		counters: sumCounters(run.Nodes),
	}
	for _, viewer := range run.Viewers {
		if viewer.IsBackground {
			summary.BackgroundViewerCount++
		}
		for _, tap := range viewer.Taps {
			summary.CorruptFrameCount += tap.CorruptFrameCount
			summary.UndecodableFrameCount += tap.UndecodableFrameCount
			if tap.Error != "" {
				summary.ClientErrors[tap.Error]++
			}
		}
	}
	for _, show := range run.Shows {
		if show.IsLate {
			summary.LatePublisherCount++
		}
	}
	for _, node := range run.Nodes {
		summary.Processes = append(summary.Processes, summarizeProcess(node, duration))
		for reason, count := range node.RefusalCounts {
			summary.RefusalsByReason[reason] += count
		}
		for _, limit := range node.CPULimits {
			summary.CPULimits = append(summary.CPULimits, CPULimitSummary{
				Relay: node.Name, StartS: limit.Start.Seconds(), CoresBefore: limit.BaselineCores, CoresDuring: limit.UsedCores,
			})
		}
	}
	for _, fault := range run.Faults {
		executed := FaultSummary{Kind: fault.Kind, StartS: fault.Start.Seconds(), EndS: max(fault.Start, min(fault.End, duration)).Seconds()}
		for _, nodeIndex := range fault.Nodes {
			executed.Nodes = append(executed.Nodes, run.Nodes[nodeIndex].Name)
		}
		summary.Faults = append(summary.Faults, executed)
	}
	return summary
}

func summarizeProcess(node record.Node, duration time.Duration) ProcessSummary {
	summary := ProcessSummary{Name: node.Name, Role: node.Role, Host: node.Host, CrashCount: len(node.CrashTimes)}
	for _, sample := range node.Samples {
		summary.PeakResidentMiB = max(summary.PeakResidentMiB, float64(sample.ResidentBytes)/(1<<20))
	}
	summary.CPUSeconds = measureProcess(node.Samples, record.Interval{End: duration}).CPUTime.Seconds()
	summary.MeanCores = summary.CPUSeconds / duration.Seconds()
	return summary
}
