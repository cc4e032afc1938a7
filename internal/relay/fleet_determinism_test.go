package relay

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestSeedDeterminesFleetRunInWebAssembly(t *testing.T) {
	t.Parallel()
	testtool.FindProgram(t, "node")
	var traces [2][]string
	for index := range traces {
		output, err := exec.Command("../../scripts/run-fleet-seed.sh", "1", "TestSeedDeterminesFleetRun").CombinedOutput()
		if err != nil || !strings.Contains(string(output), "of CPU time") {
			t.Fatalf("err = %v, expected the relays' CPU times in:\n%s", err, output)
		}
		traces[index] = strings.SplitAfter(string(output), "\n")
	}
	for index := range min(len(traces[0]), len(traces[1])) {
		if first, second := traces[0][index], traces[1][index]; first != second {
			t.Fatalf("line %d is %q in one run, and %q in the next", index+1, first, second)
		}
	}
}

func TestSeedDeterminesFleetRun(t *testing.T) {
	t.Parallel()
	measureCPUTimes := func() (usedTimes []time.Duration) {
		runFleet(t, 1, fleetSize{relayCounts: [2]int{2, 2}, viewersPerRelay: 5}, func(_ *testing.T, f *fleet) {
			for _, relay := range f.relays {
				usedTimes = append(usedTimes, relay.cpu.usedTime)
			}
		})
		return usedTimes
	}
	var err error
	if first, second := measureCPUTimes(), measureCPUTimes(); !slices.Equal(first, second) {
		err = fmt.Errorf("the relays used %v of CPU time in one run, and %v in the next", first, second)
	}
	testtool.ExpectFailure(t, "a seed does not determine a native run of the fleet simulation", err)
}
