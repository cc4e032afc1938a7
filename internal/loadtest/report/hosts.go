package report

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audit"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// maxHostRowCount is how many hosts the summary and the page list. report.json has all.
const maxHostRowCount = 10

// HostSummary holds the figures of one machine of a run across several.
type HostSummary struct {
	Index           int              `json:"index"`
	ViewerCount     int              `json:"viewer_count"`
	Problems        []string         `json:"problems,omitempty"`
	Generator       GeneratorSummary `json:"generator"`
	ClockErrorMs    metrics.Number   `json:"clock_error_ms"`
	ClockBoundP50Ms metrics.Number   `json:"clock_bound_p50_ms"`
	ClockBoundMaxMs metrics.Number   `json:"clock_bound_max_ms"`
	RoundTripP99Ms  metrics.Number   `json:"round_trip_p99_ms"`
	FirstFrameP99   metrics.Number   `json:"first_frame_p99_ms"`
	ImpairedPct     metrics.Number   `json:"impaired_seconds_pct"`
}

// addHostResults is addRuns for the results of one run across several hosts.
func (r *Report) addHostResults(paths []string, safety *audit.Safety) (*scenario.Scenario, error) {
	runDirectory, err := os.MkdirTemp("", "liverelay-merge")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(runDirectory)
	merged, err := multihost.Merge(paths, runDirectory)
	if err != nil {
		return nil, err
	}
	r.samples = metrics.NewMergedSet(merged.Run, merged.Digests)
	var machines []machine
	for index, digest := range merged.Digests {
		if digest != nil {
			machines = append(machines, newMachine(merged.Run, index, &merged.Run.Hosts[index].Generator, digest.Requests))
		}
	}
	summary := summarizeHosts(merged)
	summary.addMachines(merged.Run, machines)
	r.addSummary(merged.Run, summary)
	r.QuietHosts = summarizeQuietHosts(merged, machines)
	return merged.Run.Scenario, safety.AddRun(runDirectory, merged.Run)
}

// summarizeHosts gives the run the generator of its worst host.
func summarizeHosts(merged *multihost.Merged) RunSummary {
	run := merged.Run
	summary := summarizeRun(run)
	summary.RemoteShare = run.RemoteShare
	for index, host := range run.Hosts {
		hostSummary := HostSummary{
			Index: index, Problems: host.Problems, Generator: summarizeGenerator(&host.Generator, getScoredTime(run)),
			ClockErrorMs: convertToMs(host.ClockError), RoundTripP99Ms: convertToMs(host.RoundTripP99),
		}
		if widths := listClockBoundWidths(&host); len(widths) > 0 {
			hostSummary.ClockBoundP50Ms = convertToMs(widths[len(widths)/2])
			hostSummary.ClockBoundMaxMs = convertToMs(widths[len(widths)-1])
			summary.ClockBoundMaxMs = max(summary.ClockBoundMaxMs, hostSummary.ClockBoundMaxMs)
		}
		if digest := merged.Digests[index]; digest != nil {
			hostSummary.ViewerCount = digest.ViewerCount
			hostSummary.FirstFrameP99 = digest.Statistics("first_frame_ms")["p99"]
			hostSummary.ImpairedPct = digest.Statistics("impaired_seconds_pct")["value"]
			summary.VerifiedFrameCount += digest.FrameCount
			summary.Timeline = metrics.AddTimelines(summary.Timeline, digest.Timeline)
		}
		summary.Hosts = append(summary.Hosts, hostSummary)
	}
	summary.Generator = sortWorstFirst(summary.Hosts)[0].Generator
	return summary
}

// listClockBoundWidths returns the widths in ascending order.
func listClockBoundWidths(host *record.Host) (widths []time.Duration) {
	for _, bound := range slices.Concat(host.ClockBounds...) {
		widths = append(widths, bound.Width)
	}
	slices.Sort(widths)
	return widths
}

// sortWorstFirst returns the hosts with an invalid generator, then the others, each by descending lag.
func sortWorstFirst(hosts []HostSummary) []HostSummary {
	return slices.SortedStableFunc(slices.Values(hosts), func(a, b HostSummary) int {
		switch {
		case a.Generator.IsValid == b.Generator.IsValid:
			return cmp.Compare(b.Generator.LagP99Ms, a.Generator.LagP99Ms)
		case b.Generator.IsValid:
			return -1
		default:
			return 1
		}
	})
}

func (r *Report) tabulateHosts() table {
	hosts := sortWorstFirst(r.Runs[0].Hosts)
	result := table{
		Title: fmt.Sprintf("Slowest of %d hosts", len(hosts)),
		Header: []string{
			"", "viewers", "lag p99 ms", "dropped packets", "round trip p99 ms", "clock error ms",
			"clock bound ms", "steal %", "first frame p99 ms", "impaired %",
		},
	}
	for _, host := range hosts[:min(len(hosts), maxHostRowCount)] {
		result.Rows = append(result.Rows, []string{
			fmt.Sprintf("host %d", host.Index), strconv.Itoa(host.ViewerCount), host.Generator.LagP99Ms.String(),
			strconv.FormatInt(host.Generator.DropCount, 10), host.RoundTripP99Ms.String(), host.ClockErrorMs.String(),
			host.ClockBoundMaxMs.String(), host.Generator.StealPct.String(),
			host.FirstFrameP99.String(), host.ImpairedPct.String(),
		})
	}
	return result
}
