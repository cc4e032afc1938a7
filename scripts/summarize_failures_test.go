package scripts

import (
	"os/exec"
	"strings"
	"testing"
)

func TestSummaryNamesEachFailureWithItsMessages(t *testing.T) {
	const output = `=== RUN   TestVerbose
=== RUN   TestVerbose/passing
    a_test.go:1: a message of a test that passes
=== RUN   TestVerbose/failing
    a_test.go:2: count = 1, expected 2
=== NAME  TestVerbose
    main_test.go:3: log of relay-1:
        a line of that log
--- FAIL: TestVerbose (1.00s)
    --- PASS: TestVerbose/passing (0.01s)
    --- FAIL: TestVerbose/failing (0.01s)
PASS   30.2 s  TestOther
--- FAIL: TestQuiet (0.00s)
    b_test.go:4: state = ended, expected live
FAIL
FAIL	example.com/quiet	0.1s
ok  	example.com/other	0.1s
panic: test timed out after 20m0s
	running tests:
		TestSlow (20m0s)
internal/c.go:5:6: func unused is unused (unused)
make[1]: *** [Makefile:23: test-packages] Error 1
`
	const expected = `
Summary of the failures:
--- FAIL: TestVerbose
--- FAIL: TestVerbose/failing
    a_test.go:2: count = 1, expected 2
--- FAIL: TestQuiet
    b_test.go:4: state = ended, expected live
FAIL	example.com/quiet	0.1s
panic: test timed out after 20m0s
		TestSlow (20m0s)
internal/c.go:5:6: func unused is unused (unused)
make[1]: *** [Makefile:23: test-packages] Error 1
`
	command := exec.CommandContext(t.Context(), "awk", "-f", "summarize-failures.awk")
	command.Stdin = strings.NewReader(output)
	if summary, err := command.CombinedOutput(); err != nil || string(summary) != expected {
		t.Errorf("summary = %s\nerror = %v, expected %s", summary, err, expected)
	}
}
