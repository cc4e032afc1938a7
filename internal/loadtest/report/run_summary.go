package report

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// RunSummary holds the figures of one seed that are not pooled.
type RunSummary struct {
	Seed                  uint64           `json:"seed"`
	StartTime             time.Time        `json:"start_time"`
	ViewerCount           int              `json:"viewer_count"`
	PeakViewers           int              `json:"peak_viewers"`
	VerifiedFrameCount    int              `json:"verified_frame_count"`
	CorruptFrameCount     int              `json:"corrupt_frame_count"`
	UndecodableFrameCount int              `json:"undecodable_frame_count"`
	ClientErrors          map[string]int   `json:"client_errors"`
	Unemulated            []string         `json:"unemulated,omitempty"`
	Generator             GeneratorSummary `json:"generator"`
	Processes             []ProcessSummary `json:"processes"`
	Faults                []FaultSummary   `json:"faults,omitempty"`
	Timeline              []metrics.Second `json:"timeline"`
}

// GeneratorSummary says whether the load generator kept up.
type GeneratorSummary struct {
	IsValid     bool           `json:"valid"`
	CPUCount    int            `json:"cpu_count"`
	LagP50Ms    metrics.Number `json:"lag_p50_ms"`
	LagP99Ms    metrics.Number `json:"lag_p99_ms"`
	LagMaxMs    metrics.Number `json:"lag_max_ms"`
	PacketCount int64          `json:"packet_count"`
	DropCount   int64          `json:"drop_count"`
}

// ProcessSummary is the resource use of a node or the generator from time 0 to duration_s.
type ProcessSummary struct {
	Name            string  `json:"name"`
	Role            string  `json:"role"`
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

func summarizeRun(run *record.Run) RunSummary {
	generator, duration := &run.Generator, scenario.FromSeconds(run.Scenario.DurationS)
	convertToMs := func(lag time.Duration) metrics.Number { return metrics.Number(lag.Seconds() * 1000) }
	summary := RunSummary{
		Seed: run.Seed, StartTime: run.StartTime, ViewerCount: len(run.Viewers), Unemulated: run.Unemulated,
		ClientErrors: map[string]int{}, Timeline: metrics.ComputeTimeline(run),
		PeakViewers: metrics.CountPeakViewers(run),
		Generator: GeneratorSummary{
			IsValid: generator.IsValid(), CPUCount: generator.CPUCount, PacketCount: generator.PacketCount, DropCount: generator.DropCount,
			LagP50Ms: convertToMs(generator.LagP50), LagP99Ms: convertToMs(generator.LagP99), LagMaxMs: convertToMs(generator.LagMax),
		},
	}
	for _, viewer := range run.Viewers {
		for _, tap := range viewer.Taps {
			summary.VerifiedFrameCount += len(tap.Frames)
			summary.CorruptFrameCount += tap.CorruptFrameCount
			summary.UndecodableFrameCount += tap.UndecodableFrameCount
			if tap.Error != "" {
				summary.ClientErrors[tap.Error]++
			}
		}
	}
	for _, node := range run.Nodes {
		summary.Processes = append(summary.Processes, summarizeProcess(node, duration))
	}
	summary.Processes = append(summary.Processes, summarizeProcess(record.Node{Name: "generator", Role: "generator", Samples: generator.Samples}, duration))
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
	summary := ProcessSummary{Name: node.Name, Role: node.Role, CrashCount: len(node.CrashTimes)}
	if len(node.Samples) == 0 {
		return summary
	}
	first, last := node.Samples[0], node.Samples[0] // The samples nearest to time 0 and to duration.
	for _, sample := range node.Samples {
		if sample.Time.Abs() < first.Time.Abs() {
			first = sample
		}
		if (sample.Time - duration).Abs() < (last.Time - duration).Abs() {
			last = sample
		}
		summary.PeakResidentMiB = max(summary.PeakResidentMiB, float64(sample.ResidentBytes)/(1<<20))
	}
	summary.CPUSeconds = (last.CPUTime - first.CPUTime).Seconds()
	summary.MeanCores = summary.CPUSeconds / duration.Seconds()
	return summary
}
