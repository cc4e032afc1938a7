// Package testtool finds the external programs that `make test` installs.
package testtool

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of a program, and calls ReportMissing if it is not on PATH.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		ReportMissing(t, name)
	}
	return path
}

// ReportMissing skips the test, or fails it if REQUIRE_TEST_TOOLS is set, as it is in CI.
func ReportMissing(t testing.TB, tool string) {
	t.Helper()
	stopTest := t.Skipf
	if os.Getenv("REQUIRE_TEST_TOOLS") != "" {
		stopTest = t.Fatalf
	}
	stopTest("%s is not on PATH; `make test` installs it", tool)
}
