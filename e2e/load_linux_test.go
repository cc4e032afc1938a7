package e2e

import (
	"context"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/report"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// runLoad runs a scenario at its scale "test". A busy machine can make the status invalid or partial,
// and neither says anything about safety, so only "fail" is an error.
func runLoad(t *testing.T, scenarioPath string, arguments ...string) (result *report.Report, firstRun *record.Run) {
	t.Helper()
	directory := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancel()
	arguments = append([]string{"run", scenarioPath, "--scale", "test", "--output-dir", directory, "--warm-up", "3s", "--workers", "2"}, arguments...)
	output, exitErr := exec.CommandContext(ctx, getBinaryPath("liverelay-load"), arguments...).CombinedOutput()
	t.Logf("liverelay-load: %v\n%s", exitErr, output)

	var written struct {
		Status     string
		Violations map[string]int
	}
	document, err := os.ReadFile(filepath.Join(directory, "report.json"))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(document, &written))
	if written.Status == report.StatusFail || (exitErr == nil) != (written.Status == report.StatusPass) {
		t.Errorf("status = %q with the exit error %v", written.Status, exitErr)
	}
	for _, name := range scenario.Violations {
		if count, isPresent := written.Violations[name]; count != 0 || !isPresent {
			t.Errorf("violations[%s] = %d, present = %t, expected 0", name, count, isPresent)
		}
	}
	result, err = report.Build(directory)
	requireNoError(t, err)
	firstRun, err = record.Read(record.GetRunDirectory(directory, 0))
	requireNoError(t, err)
	if result.Runs[0].VerifiedFrameCount == 0 {
		t.Error("no viewer rendered a frame")
	}
	return result, firstRun
}

// backendChecks have evidence only in a scenario with a backend.
var backendChecks = []string{"confirmed_cue_lost", "cue_content_differs", "event_lost", "live_show_reported_ended"}

func TestFaultScenarioKeepsEverySafetyPromise(t *testing.T) {
	result, run := runLoad(t, "testdata/small-faults.toml")
	for _, check := range result.Audit {
		if check.CheckedCount == 0 && !slices.Contains(backendChecks, check.Name) {
			t.Errorf("the audit had no evidence for %s", check.Name)
		}
	}
	if len(run.Faults) != len(run.Scenario.Faults) {
		t.Errorf("%d faults ran, expected %d", len(run.Faults), len(run.Scenario.Faults))
	}
}

func TestEveryClientPlaysInAnotherRegionOverUDPAndTCP(t *testing.T) {
	// TCP, TLS and HTTP take 3 round trips before the SDK's 1 with a pass, and before ICE and DTLS.
	for client, minRoundTrips := range map[string]int{record.ClientSDK: 1, record.ClientSDKCold: 4, record.ClientWHEP: 5} {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			_, run := runLoad(t, "testdata/two-regions.toml", "--client", client, "--max-runs", "1")
			backboneDelay := scenario.FromMilliseconds(run.Scenario.Network.BackboneRTTMs[0]) / 2
			servedGroups, soundCount := map[[2]int]bool{}, 0
			for _, viewer := range run.Viewers {
				tap, link := viewer.Taps[0], viewer.Links[0]
				if len(tap.Frames) == 0 {
					t.Errorf("viewer %d had no frame: %+v", viewer.ID, tap)
					continue
				}
				servedGroups[[2]int{viewer.Region, link.Link}] = true
				// The first impairment lasts until both the picture and the sound have started.
				if tap.Experience.Impairments[0].End < tap.EndTime {
					soundCount++
				}
				if elapsed := tap.Frames[0].RenderTime - tap.Time; int(elapsed/link.RTT) < minRoundTrips {
					t.Errorf("viewer %d had a frame after %v, in fewer than %d round trips of %v", viewer.ID, elapsed, minRoundTrips, link.RTT)
				}
				if viewer.Region == 2 && slices.ContainsFunc(tap.Frames, func(f record.Frame) bool { return f.RenderTime-f.CaptureTime < backboneDelay }) {
					t.Errorf("viewer %d had a frame sooner than the backbone's delay of %v", viewer.ID, backboneDelay)
				}
			}
			if soundCount == 0 {
				t.Error("no viewer heard the show")
			}
			if len(servedGroups) != 4 {
				t.Errorf("served regions and links = %v, expected 2 of each", servedGroups)
			}
		})
	}
}

func TestTooFewSamplesPoolTheNextSeed(t *testing.T) {
	const seed = 40
	result, _ := runLoad(t, "testdata/two-regions.toml", "--max-runs", "2", "--seed", strconv.Itoa(seed))
	if !result.Runs[0].Generator.IsValid {
		t.Skip("the machine is too busy: an invalid run is not pooled")
	}
	if len(result.Runs) != 2 || result.Runs[1].Seed != seed+1 {
		t.Errorf("%d runs, expected the seeds %d and %d", len(result.Runs), seed, seed+1)
	}
}

func TestLoadCommandNamesBadArguments(t *testing.T) {
	for expected, arguments := range map[string]string{
		`expected one of ["test"]`: "--scale cores8",
		"shrink factor = 0":        "--scale test --shrink 0",
		"--liverelay":              "--scale test --liverelay ./missing",
		`expected "whep"`:          "--scale test --whip-url /whip --whep-url /whep",
		"expected a loopback IPv4": "--scale test --client whep --whip-url /whip --whep-url /whep",
	} {
		arguments := append([]string{"run", "testdata/two-regions.toml", "--output-dir", t.TempDir()}, strings.Fields(arguments)...)
		output, err := exec.CommandContext(newContext(t), getBinaryPath("liverelay-load"), arguments...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%v: err = %v, output = %q, expected an error with %q", arguments, err, output, expected)
		}
	}
}

func TestHostsAndEventsSurviveTheLossOfAZoneAndARegion(t *testing.T) {
	result, run := runLoad(t, "testdata/backend.toml")
	for _, node := range run.Faults[0].Nodes {
		if run.Nodes[node].Zone != 1 || len(run.Faults[0].Nodes) != 4 {
			t.Errorf("zone_kill hit %s among %d nodes, expected one node of each kind in zone 1", run.Nodes[node].Name, len(run.Faults[0].Nodes))
		}
	}
	hasRestarted := func(show record.Show) bool {
		return len(show.Ends) > 0 && show.Sessions[len(show.Sessions)-1].EndCount > 0
	}
	if !slices.ContainsFunc(run.Shows, hasRestarted) {
		t.Error("no show started again after its end")
	}
	for _, metric := range []string{"host_recovery_ms", "webhook_lag_ms"} {
		if statistics := result.Metrics[metric]; statistics["count"] == 0 || math.IsInf(float64(statistics["max"]), 1) {
			t.Errorf("%s = %v, expected only finite samples", metric, statistics)
		}
	}
	for _, check := range result.Audit {
		if check.CheckedCount == 0 && slices.Contains(backendChecks, check.Name) {
			t.Errorf("the audit had no evidence for %s", check.Name)
		}
	}
	for _, metric := range []string{"cue_post_ms", "audience_ms"} {
		if statistics := result.Metrics[metric]; statistics["count"] == 0 || math.IsInf(float64(statistics["p50"]), 1) {
			t.Errorf("%s = %v, expected most calls to get a 2xx", metric, statistics)
		}
	}
	resources := result.Runs[0].Resources
	if resources.BackboneMediaBytes == 0 || resources.BackboneControlBytes == 0 || resources.ControlTraffic["store"].Mean == 0 {
		t.Errorf("resources = %+v, expected traffic between regions and from the stores", resources)
	}
}
