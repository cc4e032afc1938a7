package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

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
	testtool.ExpectFailure(t, "a seed does not determine the fleet simulation's run", err)
}
