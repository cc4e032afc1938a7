package testtool

import "testing"

// ExpectFailure records the result of a case that shows an entry of docs/known-issues.md. err is the
// violation that the case observed. The test fails if err is nil, so that a fixed bug leaves the list.
func ExpectFailure(t testing.TB, bug string, err error) {
	t.Helper()
	if err == nil {
		t.Errorf("%s: the case passed, but is expected to fail; make it a regular test and remove the known issue", bug)
		return
	}
	t.Logf("expected failure: %s: %v", bug, err)
}
