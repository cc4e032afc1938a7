package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// The scenario has the slowest link of brownout.toml and showtime.toml. Its pass criteria are only those of safety.
func TestKnownIssueWHEPViewersMissTheSDKsLimits(t *testing.T) {
	t.Parallel()
	const firstFrameLimit = 1500 * time.Millisecond
	_, run := runLoad(t, "testdata/whep-brownout.toml", "--client", record.ClientWHEP, "--max-runs", "1")
	var firstFrameErr, impairmentErr error
	impairedCount := 0
	for _, viewer := range run.Viewers {
		tap := viewer.Taps[0]
		if len(tap.Frames) == 0 || tap.Frames[0].RenderTime-tap.Time > firstFrameLimit {
			firstFrameErr = fmt.Errorf("viewer %d had no frame %v after its tap", viewer.ID, firstFrameLimit)
		}
		impairments := tap.Experience.Impairments
		if len(impairments) > 0 && impairments[len(impairments)-1].End > run.Faults[0].Start {
			impairedCount++
		}
	}
	// brownout.toml allows 15% impaired seconds. The fault lasts 4 s, so one for each viewer is 25%.
	if 25*impairedCount > 15*len(run.Viewers) {
		impairmentErr = fmt.Errorf("%d of %d viewers were impaired in the fault", impairedCount, len(run.Viewers))
	}
	testtool.ExpectFailure(t, "slow first frame of stock WHEP players", firstFrameErr)
	testtool.ExpectFailure(t, "impaired WHEP viewers in a brownout", impairmentErr)
}
