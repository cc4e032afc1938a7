package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Viewer 1 has no fault. Its session expires near the recovery limit, while the check still waits for viewer 0.
func TestRecoveryCheckPassesAViewerThatRenewsItsSession(t *testing.T) {
	const sessionLifetime, step = 12 * time.Second, 200 * time.Millisecond
	fixture := newSimulationFixture(t)
	var violation error
	for delay := time.Duration(0); delay < 2*time.Second && violation == nil; delay += step {
		for margin := time.Duration(0); margin < 2*time.Second && violation == nil; margin += step {
			s := fixture.startSimulation(scenario.NewRandom(0, 0), simulationOptions{
				capacity: 100, sessionLifetime: sessionLifetime, ticketLifetime: 10 * time.Minute,
				frameInterval: time.Second / 15, gopFrameCount: 15, keyframeSize: 300, deltaFrameSize: 100,
			})
			s.addViewer(link.Parameters{RTT: 20 * time.Millisecond})
			s.addViewer(link.Parameters{RTT: 200 * time.Millisecond})
			s.AdvanceTime(sessionLifetime - s.getRecoveryLimit() - time.Second + delay)
			s.viewers[0].dropTraffic(s.getRecoveryLimit() - margin)
			s.awaitPlayback()
			if err := s.getError(); strings.Contains(fmt.Sprint(err), "viewer 1, 0 tickets") {
				violation = err
			}
		}
	}
	testtool.ExpectFailure(t, "the session simulation fails a viewer that has recovered", violation)
}
