package e2e

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/report"
)

var runsEachMutation = flag.Bool("each-mutation", false, "run each mutation of TestAuditDetectsMutations alone, instead of in three builds: slower, but it shows which one a check misses (journal/audit.md)")

// mutation breaks one safety mechanism in a copy of the source, so that the product needs no such switch.
type mutation struct {
	violations            []string
	path                  string
	original, replacement string
}

var mutations = []mutation{
	{[]string{"ticket_issued_without_quorum"}, "internal/relay/native/tickets.go", "if issueErr == nil {", "if true {"},
	{[]string{"ticket_redeemed_twice", "two_senders_in_epoch"}, "internal/store/replica/ledger.go", "call.Epoch <= value.RedeemedEpoch", "call.Epoch < value.RedeemedEpoch"},
	{[]string{"resume_without_quorum", "ticket_redeemed_twice", "two_senders_in_epoch"}, "internal/relay/native/resume.go", "case redeemErr == nil:", "case !errors.Is(redeemErr, store.ErrSpent):"},
	{[]string{"srtp_key_index_reuse"}, "internal/crypto/srtp/sender.go", "nextIndex: index + 1}", "nextIndex: index}"},
	{[]string{"amplification_exceeded"}, "internal/relay/native/path.go", "p.state = pathUnproven", "p.state = pathProven"},
	{[]string{"bad_pass_accepted"}, "internal/relay/native/early_media.go", "c.handler.server.metrics.passResults[result].Inc()", "result = pass.ResultAccepted"},
	{[]string{"unbound_request_accepted"}, "internal/native/control/keys.go", "message = append(message, tokenHash[:]...)", ""},
	{[]string{"old_epoch_packet_accepted"}, "internal/native/viewer/engine.go", "type Engine struct {", "type Engine struct {\nretained map[control.ConnectionID]*connection"},
	{[]string{"old_epoch_packet_accepted"}, "internal/native/viewer/engine.go", "if c == nil || c.subject.Connection != id {", `
		if e.retained == nil {
			e.retained = map[control.ConnectionID]*connection{}
		}
		if c != nil && c.subject.Connection == id {
			e.retained[id] = c
		} else if old := e.retained[id]; old != nil {
			defer func(current *connection) { e.current = current }(e.current)
			c, e.current = old, old
		} else {`},
}

func TestAuditDetectsMutations(t *testing.T) {
	groups := map[string][]mutation{}
	if *runsEachMutation {
		groups["none"] = nil
	}
	for _, current := range mutations {
		name := "others"
		// An unchecked resume also redeems twice. In the same build, it would hide an audit that
		// misses the double redemptions of a defective store.
		// Repeated SRTP indexes stop all playback, which the other mutations need.
		needsOwnBuild := slices.Contains([]string{"resume_without_quorum", "srtp_key_index_reuse"}, current.violations[0])
		if *runsEachMutation || needsOwnBuild {
			name = current.violations[0]
		}
		groups[name] = append(groups[name], current)
	}
	for name, applied := range groups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAuditOfMutant(t, applied)
		})
	}
}

// checkAuditOfMutant requires that the audit reports exactly the violations of the applied mutations.
func checkAuditOfMutant(t *testing.T, applied []mutation) {
	program, outputDirectory := getBinaryPath("liverelay-load"), t.TempDir()
	if len(applied) > 0 {
		program = filepath.Join(buildMutant(t, applied), "liverelay-load")
	}
	// The run's exit status also depends on the machine's speed. Build fails if the run did not finish.
	runOutput, _ := exec.CommandContext(t.Context(), program, "run", "testdata/audit.toml", "--scale", "tiny", "--warm-up", "4s", "--workers", "2", "--output-dir", outputDirectory).CombinedOutput()
	t.Logf("run:\n%s", runOutput)
	result, err := report.Build(outputDirectory)
	requireNoError(t, err)
	for _, check := range result.Audit {
		isBroken := slices.ContainsFunc(applied, func(m mutation) bool { return slices.Contains(m.violations, check.Name) })
		if check.CheckedCount == 0 && !slices.Contains(backendChecks, check.Name) || (check.ViolationCount > 0) != isBroken {
			t.Errorf("%s = %d in %d %s, expected evidence and violations = %t", check.Name, check.ViolationCount, check.CheckedCount, check.Evidence, isBroken)
		}
	}
	if output, err := exec.CommandContext(newContext(t), getBinaryPath("liverelay-load"), "audit", "--safety-only", outputDirectory).CombinedOutput(); (err != nil) != (len(applied) > 0) {
		t.Errorf("audit of %d mutations ended with %v:\n%s", len(applied), err, output)
	}
}

// buildMutant returns a directory with both programs, built with the mutations as an overlay.
func buildMutant(t *testing.T, applied []mutation) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, current := range applied {
		sourcePath, mutantPath := filepath.Join("..", current.path), filepath.Join(directory, strings.ReplaceAll(current.path, "/", "_"))
		inputPath := sourcePath
		if replacements[sourcePath] != "" {
			inputPath = mutantPath
		}
		source, err := os.ReadFile(inputPath)
		requireNoError(t, err)
		if count := strings.Count(string(source), current.original); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once: update the mutation", current.path, current.original, count)
		}
		requireNoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(string(source), current.original, current.replacement, 1)), 0o600))
		replacements[sourcePath] = mutantPath
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", directory, "../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("build the mutant: %v\n%s", err, output)
	}
	return directory
}
