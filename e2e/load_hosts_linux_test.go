package e2e

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/report"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// Hosts 0 and 2 serve region 1, and host 1 serves region 2. Each has one replica of both regions.
const testHostCount = 3

// hostsRun is the output of a run across several hosts, each of which is a loopback address.
type hostsRun struct{ directory string }

func (r hostsRun) hostDirectory(hostIndex int) string {
	return filepath.Join(r.directory, strconv.Itoa(hostIndex))
}

func (r hostsRun) readRecords(t *testing.T) (runs []*record.Run) {
	for hostIndex := range testHostCount {
		run, err := record.Read(record.GetRunDirectory(r.hostDirectory(hostIndex), 0))
		requireNoError(t, err)
		runs = append(runs, run)
	}
	return runs
}

// mergeRecords reduces and merges runs, which a test has edited.
func (r hostsRun) mergeRecords(t *testing.T, runs []*record.Run) (*report.Report, error) {
	directory := t.TempDir()
	for _, run := range runs {
		_, err := multihost.Reduce(run, record.GetRunDirectory(r.hostDirectory(run.HostIndex), 0), directory)
		requireNoError(t, err)
	}
	return report.Build(directory)
}

// reserveLoopbackSubnet returns the prefix of a /24 that no other test on this machine uses, because the ports of a
// run are fixed. A listener in the subnet is the lock.
func reserveLoopbackSubnet(t *testing.T) (prefix string) {
	var err error
	for index := 128; index < 256; index++ {
		prefix = fmt.Sprintf("127.0.%d.", index)
		var lock net.Listener
		if lock, err = net.Listen("tcp4", prefix+"254:8998"); err == nil {
			t.Cleanup(func() { requireNoError(t, lock.Close()) })
			return prefix
		}
	}
	t.Fatalf("no free loopback subnet: %v", err)
	return ""
}

func TestReservedLoopbackSubnetsDiffer(t *testing.T) {
	t.Parallel()
	prefixes := map[string]bool{}
	for range 40 {
		prefixes[reserveLoopbackSubnet(t)] = true
	}
	if len(prefixes) != 40 {
		t.Errorf("%d different subnets, expected 40", len(prefixes))
	}
}

func runOnSeveralHosts(t *testing.T) hostsRun {
	const startDelay = 4 * time.Second
	keys := auth.KeyDirectory(t.TempDir())
	_, err := keys.GenerateKeys([]string{"region1", "region2"})
	requireNoError(t, err)
	subnet := reserveLoopbackSubnet(t)
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	requireNoError(t, os.WriteFile(hostsPath, fmt.Appendf(nil, "%[1]s1\n%[1]s2\n%[1]s3\n", subnet), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancel()
	run := hostsRun{t.TempDir()}
	startTime := time.Now().Add(startDelay).Format(time.RFC3339Nano)
	var hosts errgroup.Group
	for hostIndex := range testHostCount {
		hosts.Go(func() error {
			output, err := exec.CommandContext(ctx, getBinaryPath("liverelay-load"), "run", "testdata/several-hosts.toml",
				"--scale", "test", "--warm-up", "3s", "--workers", "1", "--remote-share", "0.6",
				"--hosts", hostsPath, "--key-dir", string(keys), "--start-time", startTime,
				"--host-index", strconv.Itoa(hostIndex), "--output-dir", run.hostDirectory(hostIndex)).CombinedOutput()
			t.Logf("host %d: %v\n%s", hostIndex, err, output)
			return err
		})
	}
	requireNoError(t, hosts.Wait())
	return run
}

func TestScenarioRunsAcrossHosts(t *testing.T) {
	t.Parallel()
	run := runOnSeveralHosts(t)
	t.Run("one report covers all hosts", run.checkReport)
	t.Run("traffic crosses hosts", run.checkTraffic)
	t.Run("each merged check can fail", run.checkViolations)
	t.Run("one bad host invalidates the run", run.checkInvalidHosts)
}

func (r hostsRun) checkReport(t *testing.T) {
	output, _ := exec.CommandContext(newContext(t), getBinaryPath("liverelay-load"), "merge", r.directory).CombinedOutput()
	t.Logf("%s", output)
	_, err := os.Stat(filepath.Join(r.directory, "report.html"))
	requireNoError(t, err)
	result, err := report.Build(r.directory)
	requireNoError(t, err)
	// A busy machine can make the status invalid, which says nothing about safety.
	if result.Status == report.StatusFail {
		t.Errorf("status = %s: %q", result.Status, result.Reasons)
	}
	for _, check := range result.Audit {
		if check.CheckedCount == 0 && strings.HasPrefix(check.Promise, "P") {
			t.Errorf("the audit had no evidence for %s", check.Name)
		}
	}
	if quiet := result.QuietHosts; quiet.HostCount == testHostCount && !maps.Equal(quiet.Metrics["first_frame_ms"], result.Metrics["first_frame_ms"]) {
		t.Errorf("first_frame_ms = %v with all hosts quiet, expected %v", quiet.Metrics["first_frame_ms"], result.Metrics["first_frame_ms"])
	}
	var viewerIDs []int
	for _, run := range r.readRecords(t) {
		for _, viewer := range run.Viewers {
			viewerIDs = append(viewerIDs, viewer.ID)
		}
	}
	slices.Sort(viewerIDs)
	count := result.Runs[0].ViewerCount
	if len(viewerIDs) != count || len(slices.Compact(viewerIDs)) != count || viewerIDs[count-1] != count-1 {
		t.Errorf("viewer IDs = %v, expected each of 0 to %d on one host", viewerIDs, count-1)
	}
}

func (r hostsRun) checkTraffic(t *testing.T) {
	remoteKinds := map[record.AttemptKind]bool{}
	for _, run := range r.readRecords(t) {
		backboneDelay := scenario.FromMilliseconds(run.Scenario.Network.BackboneRTTMs[0]) / 2
		skipsBackbone := func(frame record.Frame) bool { return frame.RenderTime-frame.CaptureTime < backboneDelay }
		for _, viewer := range run.Viewers {
			tap := viewer.Taps[0]
			if len(tap.Frames) == 0 || viewer.Region == 2 && slices.ContainsFunc(tap.Frames, skipsBackbone) {
				t.Errorf("viewer %d had no frame, or one sooner than the backbone's delay: %+v", viewer.ID, tap)
			}
			for index, attempt := range tap.Attempts {
				isRemote := run.Nodes[attempt.Relay].Host != run.HostIndex
				if isRemote && attempt.Outcome == record.Admitted {
					remoteKinds[attempt.Kind] = true
				}
				if isRemote && index == 0 && viewer.IsAssigned && viewer.Initial {
					t.Errorf("assigned viewer %d joined at another host", viewer.ID)
				}
			}
		}
	}
	if !remoteKinds[record.AttemptJoin] || !remoteKinds[record.AttemptResume] {
		t.Errorf("kinds admitted at another host = %v, expected a join and a resume", remoteKinds)
	}
}

// findResumedViewer returns a viewer whose first approval is of a resume, and that accepted packets of two epochs.
func findResumedViewer(t *testing.T, runs []*record.Run) *record.Viewer {
	for _, run := range runs {
		for _, viewer := range run.Viewers {
			viewer.Approvals = slices.DeleteFunc(viewer.Approvals, func(approval record.Approval) bool {
				return approval.Kind != record.AttemptResume
			})
			if viewer.Region == 1 && len(viewer.Approvals) > 0 && len(viewer.Accepted) > 1 {
				return viewer
			}
		}
	}
	t.Fatal("no viewer resumed")
	return nil
}

// checkViolations edits the records of a resumed viewer, or gives a viewer on another host conflicting ones.
func (r hostsRun) checkViolations(t *testing.T) {
	const longAgo = -time.Minute
	for expected, edit := range map[string]func(resumed, other *record.Viewer, input *record.BadInput){
		"ticket_issued_without_quorum": func(resumed, _ *record.Viewer, _ *record.BadInput) {
			resumed.Tickets[0].Time = longAgo
		},
		"resume_without_quorum": func(resumed, _ *record.Viewer, _ *record.BadInput) {
			resumed.Approvals[0].Time = resumed.Tickets[0].Time
		},
		"ticket_redeemed_twice": func(resumed, other *record.Viewer, _ *record.BadInput) {
			other.Approvals = []record.Approval{resumed.Approvals[0]}
			other.Approvals[0].Connection += 2
		},
		"srtp_key_index_reuse": func(resumed, other *record.Viewer, _ *record.BadInput) {
			other.Observation = record.Observation{Keys: resumed.Keys, Flows: resumed.Flows}
		},
		"two_senders_in_epoch": func(resumed, other *record.Viewer, _ *record.BadInput) {
			other.Keys[other.Accepted[0].KeyIndex].Session = resumed.Approvals[0].Session
		},
		"old_epoch_packet_accepted": func(resumed, _ *record.Viewer, _ *record.BadInput) {
			slices.Reverse(resumed.Accepted)
		},
		"unbound_request_accepted": func(_, _ *record.Viewer, input *record.BadInput) {
			input.Requests[0].MediaPacketCount = 1
		},
		"amplification_exceeded": func(_, other *record.Viewer, _ *record.BadInput) {
			other.UnvalidatedPaths[0].AddDownlink(1 << 30)
		},
	} {
		runs := r.readRecords(t)
		edit(findResumedViewer(t, runs), runs[1].Viewers[0], &runs[0].BadInputs[0])
		result, err := r.mergeRecords(t, runs)
		requireNoError(t, err)
		for name, count := range result.Violations {
			if (count > 0) != (name == expected) || result.Status != report.StatusFail {
				t.Errorf("with a case of %s, %s = %d and status = %s", expected, name, count, result.Status)
			}
		}
	}
}

func (r hostsRun) checkInvalidHosts(t *testing.T) {
	requireInvalid := func(runs []*record.Run, expectedReason string) {
		t.Helper()
		result, err := r.mergeRecords(t, runs)
		requireNoError(t, err)
		if result.Status != report.StatusInvalid || !strings.Contains(strings.Join(result.Reasons, "\n"), expectedReason) {
			t.Errorf("status = %s with reasons %q, expected invalid with %q", result.Status, result.Reasons, expectedReason)
		}
	}
	requireInvalid(r.readRecords(t)[:2], "host 2 has no result")
	runs := r.readRecords(t)
	runs[1].Generator.LagP99 = time.Minute
	requireInvalid(runs, "lag of 60000 ms")

	runs = r.readRecords(t)
	runs[1].Seed = 77
	if _, err := r.mergeRecords(t, runs); err == nil || !strings.Contains(err.Error(), "seed 77") {
		t.Errorf("err = %v, expected one that names the seed of the other run", err)
	}
}
