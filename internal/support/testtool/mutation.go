package testtool

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Mutation removes one rule from the source. Its elements are the rule's name, the file's path, a text that occurs once
// in that file, and its replacement.
type Mutation [4]string

// CheckMutations requires that the calling package's tests, with testArguments, fail under each mutation. That takes
// minutes, so unless LIVERELAY_MUTATIONS is set it checks only that each mutation still matches the source. Set it
// after a change of the rules or of their tests. See journal/consensus.md.
func CheckMutations(t *testing.T, mutations []Mutation, testArguments ...string) {
	for _, mutation := range mutations {
		rule, path, original, replacement := mutation[0], mutation[1], mutation[2], mutation[3]
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(path)
			if count := strings.Count(string(source), original); err != nil || count != 1 {
				t.Fatalf("%s contains %q %d times, expected once: %v", path, original, count, err)
			}
			if os.Getenv("LIVERELAY_MUTATIONS") == "" {
				return
			}
			mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			mutant := strings.Replace(string(source), original, replacement, 1)
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutantPath}})
			if err := errors.Join(err, os.WriteFile(mutantPath, []byte(mutant), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
				t.Fatal(err)
			}
			command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", overlayPath, "-vet=off", "."}, testArguments...)...)
			command.Env = append(os.Environ(), "LIVERELAY_MUTATIONS=")
			output, _ := command.CombinedOutput()
			failures := regexp.MustCompile(`(?m)^ *(--- FAIL: \S+|\w+_test\.go:\d+: .{0,160})`).FindAllString(string(output), 4)
			if t.Log(strings.Join(failures, "\n")); !strings.Contains(string(output), "--- FAIL: ") {
				t.Errorf("no test fails without this rule:\n%s", output)
			}
		})
	}
}
