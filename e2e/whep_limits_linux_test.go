package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestKnownIssueWHEPViewersMissTheSDKsLimits(t *testing.T) {
	t.Parallel()
	// maxImpairedPercent is what brownout.toml allows even during its fault.
	const firstFrameLimit, maxImpairedPercent = 1500 * time.Millisecond, 15
	_, run := runLoad(t, "testdata/slow-link.toml", "--client", record.ClientWHEP, "--max-runs", "1")
	var firstFrameErr, impairmentErr error
	var totals experience.Totals
	for _, viewer := range run.Viewers {
		tap := viewer.Taps[0]
		if len(tap.Frames) == 0 || tap.Frames[0].RenderTime-tap.Time > firstFrameLimit {
			firstFrameErr = fmt.Errorf("viewer %d had no frame %v after its tap", viewer.ID, firstFrameLimit)
		}
		totals.AddResult(&tap.Experience, experience.Interval{Start: 3 * time.Second, End: run.EndTime}, nil)
	}
	if percent := totals.ImpairedPercent(); percent > maxImpairedPercent {
		impairmentErr = fmt.Errorf("%.0f%% of the seconds were impaired, expected at most %d%%", percent, maxImpairedPercent)
	}
	testtool.ExpectFailure(t, "slow first frame of stock WHEP players", firstFrameErr)
	testtool.ExpectFailure(t, "impaired WHEP viewers on a lossy link", impairmentErr)
}
