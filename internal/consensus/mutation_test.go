package consensus_test

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var runsMutations = flag.Bool("mutations", false, "run the tests once without each safety rule, which takes minutes")

var mutations = []struct{ rule, path, original, replacement string }{
	{"survey", "survey.go", "isComplete := len(unreachable) == 0 ||", "isComplete := len(unreachable) < majority ||"},
	{"survey includes the leader", "survey.go", "&& leaderTerm == summary.Term", ""},
	{"survey outlasts candidacies", "survey.go", "r.LinkAge >= minReportAge", "id != v.id"},
	{"candidacies expire", "survey.go", "time.Since(v.campaignTime) <= maxCampaignDuration", "true"},
	{"no vote in the reported term", "voter.go", "Vote: &v.id, ", ""},
	{"no vote below the floor", "survey.go", "return v.state.IsVoting() || position", "return true || position"},
	{"no candidacy below the floor", "voter.go", "v.campaignTime = time.Now(); v.state.IsVoting()", "v.campaignTime = time.Now(); true"},
	{"leader forgets acknowledgments", "link.go", "v.forgetAcknowledgments(id)", ""},
	{"earlier generation is discarded", "survey.go", "v.last.Index > 0 && generation > getGeneration(v.last.Term)", "false"},
	{"fsync", "storage.go", "errors.Join(err, s.file.Sync())", "err"},
	{"records continue the log", "storage.go", "err == nil && term == previous.Term &&", "err == nil && term < 1<<63 &&"},
	{"checksum", "storage.go", "crc32.Checksum(data[recordHeaderSize:size], checksumTable) != binary.LittleEndian.Uint32(data[4:])", "false"},
	{"read proves the leadership", "proposals.go", "b.reads = append(b.reads, done)", "close(done)"},
	{"leader applies earlier terms first", "voter.go", " && v.applied.Term == v.term", ""},
	{"time never decreases", "applier.go", "max(a.Time, header.Time)", "header.Time"},
}

func TestEachSafetyRuleIsNeeded(t *testing.T) {
	if !*runsMutations {
		t.Skip("needs -mutations")
	}
	for _, mutation := range mutations {
		t.Run(mutation.rule, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(mutation.path)
			if count := strings.Count(string(source), mutation.original); err != nil || count != 1 {
				t.Fatalf("%s contains %q %d times, expected once: %v", mutation.path, mutation.original, count, err)
			}
			mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			mutant := strings.Replace(string(source), mutation.original, mutation.replacement, 1)
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{mutation.path: mutantPath}})
			if err := errors.Join(err, os.WriteFile(mutantPath, []byte(mutant), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
				t.Fatal(err)
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", ".").CombinedOutput()
			failures := regexp.MustCompile(`(?m)^--- FAIL: \w+`).FindAllString(string(output), -1)
			if t.Log(failures); len(failures) == 0 {
				t.Errorf("no test fails without this rule:\n%s", output)
			}
		})
	}
}
