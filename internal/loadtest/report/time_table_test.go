package report

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/loadtest/system"
)

// newTestMachine returns a machine of one core whose relay uses a fifth of it, half in the kernel.
func newTestMachine(run *record.Run, index int, stealTime time.Duration, firstFrameMs float64) machine {
	const duration, busyTime = 40 * time.Second, 12 * time.Second
	run.Nodes[index].Host = index
	run.Nodes[index].Samples = []record.ProcessSample{{}, {Time: duration, CPUTime: 8 * time.Second, KernelTime: 4 * time.Second}}
	run.Nodes[index].Traffic = &record.Traffic{GossipBytes: 40_000, RPCBytes: 80_000 * float64(index), SameZoneBytes: 15e6, OtherZoneBytes: 5e6}
	generator := &record.Generator{BackboneUDPBytes: 5e6, MachineSamples: []record.MachineSample{{}, {
		Time: duration, MachineTimes: system.MachineTimes{BusyTime: busyTime, StealTime: stealTime, IdleTime: duration - busyTime - stealTime},
	}}}
	join := metrics.Join{Link: "wifi", Show: 1, Relay: record.NodeIndex(index), TapMs: 1000 * float64(index), TotalMs: firstFrameMs, RequestMs: 10, ReplyMs: 50, RTTMs: 25}
	return newMachine(run, index, generator, metrics.Requests{Joins: slices.Repeat([]metrics.Join{join}, 100)})
}

func TestTimeTableRepeatsEachFigureForTheQuietMachines(t *testing.T) {
	run := recordtest.NewRun(t, "")
	run.Nodes[1].Host, run.Nodes[1].Name = 1, "second"
	run.Shows[0].Sessions = []record.PublisherSession{{Origin: 1, FirstAcknowledgement: -time.Second, LatestAcknowledgement: time.Millisecond}}
	// The machine with exactly 15% is the faster one, and is still left out.
	tables := tabulateTime(run, []machine{newTestMachine(run, 0, 4*time.Second, 900), newTestMachine(run, 1, 6*time.Second, 100)})
	var rows [][]string
	for _, figures := range tables {
		rows = append(rows, figures.Rows...)
	}
	for _, expected := range [][]string{
		{"First frame: p50, p99", "100, 900", "900, 900"},
		{"All nodes: cores; CPU-seconds", "0.4; 16", "0.2; 8"},
		{"Between regions, Mbit/s: media, control", "2, 0", "1, 0"},
		{"Control traffic of a relay, kB/s: mean, highest", "2, 3", "1, 1"},
		{"Slowest 1%, all machines", "10", "25", "15", "850", "900", "0.0", "0.0", "0.0", "0.0", "wifi 100%"},
		{"Steady (0 to 40 s), under 15% steal", "10", "10", "0.0", "0.0", "0.0", "10", "10", "60", "0.0", "0.0"},
		{"Media in a region, Mbit/s: between zones, within them", "2, 6", "1, 3"},
		{"origin with more steal, relay under 15% steal", "100", "0.0", "900, 900", "100", "850"},
		{"no origin, relay with more steal", "100", "0.0", "100, 100", "0.0", "-"},
		{"origin second on machine 1, 15% steal", "100", "0.0", "900, 900", "100", "850"},
		{"machine 0", "100", "900", "100", "10", "60", "0.0", "0", "0"},
	} {
		if !slices.ContainsFunc(rows, func(row []string) bool { return slices.Equal(row, expected) }) {
			t.Errorf("rows = %q, expected %q among them", rows, expected)
		}
	}
}

func TestFirstFrameLimitFollowsTheLink(t *testing.T) {
	run := recordtest.NewRun(t, "")
	run.Scenario.Encoders[0].KeyframeKB = scenario.Range{60, 60}
	run.Shows[0].Region, run.BackboneRTTs = 2, [][]time.Duration{{0, 80 * time.Millisecond}}
	for _, isCold := range []bool{false, true} {
		viewer := recordtest.AddViewer(run, time.Second)
		viewer.Links[0] = record.LinkUse{RTT: 200 * time.Millisecond, Jitter: 30 * time.Millisecond, DownKbps: 3000}
		viewer.Taps[0].ColdShow = isCold
	}
	summary := summarizeLocalRun(run, metrics.NewSet().AddRun(0, run))
	expected := []string{"Its limit: p50, p99", "398, 478", "398, 478"}
	if rows := summary.TimeTables[0].Rows; !slices.Equal(rows[3], expected) {
		t.Errorf("row = %q, expected %q", rows[3], expected)
	}
}
