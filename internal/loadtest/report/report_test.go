package report

import (
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	metLimit    = `{ metric = "first_frame_ms", stat = "p95", max = 100, basis = "brief" }`
	missedLimit = `{ metric = "first_frame_ms", stat = "p95", max = 99, basis = "brief" }`
)

func newRun(t *testing.T, criteria string, viewerCount int) *record.Run {
	run := recordtest.NewRun(t, criteria)
	for range viewerCount {
		recordtest.AddViewer(run, 29900*time.Millisecond)
	}
	return run
}

func generateReport(t *testing.T, runs ...*record.Run) (*Report, string) {
	outputDirectory := t.TempDir()
	for index, run := range runs {
		runDirectory := record.GetRunDirectory(outputDirectory, index)
		if err := errors.Join(os.Mkdir(runDirectory, 0o700), record.Write(runDirectory, run)); err != nil {
			t.Fatal(err)
		}
	}
	report, err := Generate(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return report, outputDirectory
}

func TestStatus(t *testing.T) {
	addLag := func(run *record.Run) { run.Generator.LagP99 = time.Second }
	for name, test := range map[string]struct {
		criteria, expected string
		edit               func(*record.Run)
	}{
		"limit met":             {metLimit, StatusPass, nil},
		"limit missed":          {missedLimit, StatusFail, nil},
		"minimum missed":        {`{ metric = "egress_ratio", stat = "value", min = 1, basis = "derived" }`, StatusFail, nil},
		"advisory limit missed": {strings.Replace(missedLimit, "brief", "advisory", 1), StatusPass, nil},
		"no samples":            {`{ metric = "resume_round_trips", stat = "max", max = 1, basis = "brief" }`, StatusPartial, nil},
		"latency with WHEP":     {missedLimit, StatusPass, func(run *record.Run) { run.Client = record.ClientWHEP }},
		"lagging generator":     {missedLimit, StatusInvalid, addLag},
		"shrunk":                {metLimit, StatusPartial, func(run *record.Run) { run.ShrinkFactor = 2 }},
		"unemulated field":      {metLimit, StatusPartial, func(run *record.Run) { run.Unemulated = []string{"relay_cores"} }},
		"corrupt frame":         {metLimit, StatusFail, func(run *record.Run) { run.Viewers[0].Taps[0].CorruptFrameCount = 1 }},
		"crash":                 {metLimit, StatusFail, func(run *record.Run) { run.Nodes[0].CrashTimes = []time.Duration{1} }},
		"violation in an invalid run": {metLimit, StatusFail, func(run *record.Run) {
			addLag(run)
			run.BadInputs = []record.BadInput{{Kind: scenario.WrongSessionToken, Requests: []record.BadRequest{{MediaPacketCount: 1}}}}
		}},
	} {
		run := newRun(t, test.criteria, 60)
		if test.edit != nil {
			test.edit(run)
		}
		if report, _ := generateReport(t, run); report.Status != test.expected || report.NeedsMoreSamples {
			t.Errorf("%s: status = %s, reasons = %q, NeedsMoreSamples = %t, expected %s", name, report.Status, report.Reasons, report.NeedsMoreSamples, test.expected)
		}
	}
}

func TestGeneratorDropsExcuseOnlyAFewSecondRoundTrips(t *testing.T) {
	for uncapturedCount, expected := range map[int]string{2: StatusPass, 3: StatusPartial} {
		run := newRun(t, `{ metric = "resume_round_trips", stat = "max", max = 1, basis = "brief" }`, 0)
		for index := range 60 {
			resume := recordtest.NewAttempt(record.AttemptResume, 10*time.Second, record.Admitted)
			resume.RoundTripCount = 1
			if index < uncapturedCount {
				resume.RoundTripCount, resume.HasCaptureGap = 2, true
			}
			tap := recordtest.AddViewer(run, 0).Taps[0]
			tap.Attempts = append(tap.Attempts, resume)
		}
		if report, _ := generateReport(t, run); report.Status != expected {
			t.Errorf("uncapturedCount = %d: reasons = %q, expected %s", uncapturedCount, report.Reasons, expected)
		}
	}
}

func TestRunsArePooledUntilAPercentileHasEnoughSamples(t *testing.T) {
	run := newRun(t, metLimit, 30)
	if report, _ := generateReport(t, run); report.Status != StatusPartial || !report.NeedsMoreSamples {
		t.Errorf("30 samples: status = %s, NeedsMoreSamples = %t", report.Status, report.NeedsMoreSamples)
	}
	if report, _ := generateReport(t, run, run); report.Status != StatusPass {
		t.Errorf("60 samples: reasons = %q, expected none", report.Reasons)
	}
}

func TestOutputFiles(t *testing.T) {
	run := newRun(t, metLimit, 61)
	run.Viewers[0].Taps[0].Frames = nil
	run.Faults = []record.Fault{{Kind: scenario.RelayKill, Interval: record.Interval{Start: time.Second, End: record.Never}, Nodes: []record.NodeIndex{1}}}
	run.Nodes[0].Samples = []record.ProcessSample{{Time: -time.Second}, {CPUTime: time.Second}, {Time: run.EndTime, CPUTime: 3 * time.Second}, {Time: time.Minute, CPUTime: time.Minute}}
	_, outputDirectory := generateReport(t, run)
	text, jsonErr := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	page, pageErr := os.ReadFile(filepath.Join(outputDirectory, "report.html"))
	var document struct {
		Status         string                        `json:"status"`
		Metrics        map[string]map[string]float64 `json:"metrics"`
		Violations     map[string]int                `json:"violations"`
		ViewersPerCore float64                       `json:"viewers_per_core"`
	}
	if err := errors.Join(jsonErr, pageErr, json.Unmarshal(text, &document)); err != nil {
		t.Fatal(err)
	}
	if firstFrame := document.Metrics["first_frame_ms"]; document.Status != StatusPass || firstFrame["p50"] != 100 || firstFrame["max"] != math.MaxFloat64 || document.ViewersPerCore != 300 {
		t.Errorf("report.json = %+v", document)
	}
	for _, name := range scenario.Violations {
		if count, exists := document.Violations[name]; !exists || count != 0 {
			t.Errorf("violations = %v, expected %s = 0", document.Violations, name)
		}
	}
	for fragment, expected := range map[string]bool{"<polyline": true, ">relay_kill</text>": true, "&lt;script&gt;": true, "<script": false, "NaN": false, "Inf": false, "ZgotmplZ": false} {
		if strings.Contains(string(page), fragment) != expected {
			t.Errorf("report.html contains %q = %t, expected %t", fragment, !expected, expected)
		}
	}
}

func TestNeverServedCountIsNotLimitedToTheSlowestPercent(t *testing.T) {
	run := newRun(t, metLimit, 60)
	for _, viewer := range run.Viewers[:5] {
		viewer.Taps[0].Frames = nil
	}
	if report, _ := generateReport(t, run); report.NeverServedCount != 5 {
		t.Errorf("NeverServedCount = %d, expected 5", report.NeverServedCount)
	}
}

func TestBackgroundViewerIsAuditedAndOnlyItsJoinIsScored(t *testing.T) {
	run := newRun(t, metLimit, 60)
	for _, viewer := range run.Viewers[:45] {
		viewer.IsBackground = true
	}
	report, _ := generateReport(t, run)
	watchCount := report.Metrics["impaired_seconds_pct"]["count"]
	if report.Status != StatusPass || report.BackgroundShare != 0.75 || watchCount != 15 {
		t.Errorf("status = %s, BackgroundShare = %g, %v watches, expected pass, 0.75 and 15",
			report.Status, report.BackgroundShare, watchCount)
	}
	run.Viewers[0].Disruptions = []record.Disruption{{Cause: scenario.RelayKill}}
	if report, _ := generateReport(t, run); report.Status != StatusPartial {
		t.Errorf("status = %s after an unscored event, expected partial", report.Status)
	}
	run.Viewers[0].Flows = []*record.Flow{{KeyIndex: record.UnknownKey, Ranges: make([]record.IndexRange, 2)}}
	if report, _ := generateReport(t, run); report.Status != StatusFail {
		t.Errorf("status = %s after a repeated index, expected fail", report.Status)
	}
}
