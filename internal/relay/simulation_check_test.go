package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const shortSessionLifetime = 12 * time.Second

// isSecondViewerStranded runs the recovery check so that its limit ends delay after shortSessionLifetime. It waits for
// viewer 0 until about margin before that limit. prepareViewer gets viewer 1 at time 0.
func (f *simulationFixture) isSecondViewerStranded(delay, margin time.Duration, prepareViewer func(*simulatedViewer)) bool {
	s := f.startSimulation(scenario.NewRandom(0, 0), simulationOptions{
		capacity: 100, sessionLifetime: shortSessionLifetime, ticketLifetime: 10 * time.Minute,
		frameInterval: time.Second / 15, gopFrameCount: 15, keyframeSize: 300, deltaFrameSize: 100,
	})
	s.addViewer(link.Parameters{RTT: 20 * time.Millisecond})
	s.addViewer(link.Parameters{RTT: 200 * time.Millisecond})
	prepareViewer(s.viewers[1])
	s.AdvanceTime(shortSessionLifetime - s.getRecoveryLimit() - time.Second + delay)
	s.viewers[0].dropTraffic(s.getRecoveryLimit() - margin)
	s.awaitPlayback()
	return strings.Contains(fmt.Sprint(s.getError()), "viewer 1, 0 tickets")
}

// Viewer 1 has no fault. Its session expires near the recovery limit, while the check still waits for viewer 0.
func TestRecoveryCheckPassesAViewerThatRenewsItsSession(t *testing.T) {
	const step = 200 * time.Millisecond
	fixture := newSimulationFixture(t)
	for delay := time.Duration(0); delay < 2*time.Second; delay += step {
		for margin := time.Duration(0); margin < 2*time.Second; margin += step {
			if fixture.isSecondViewerStranded(delay, margin, func(*simulatedViewer) {}) {
				t.Errorf("delay %v, margin %v: viewer 1 is stranded, expected it to pass", delay, margin)
			}
		}
	}
}

func TestRecoveryCheckFailsAViewerThatRelapses(t *testing.T) {
	var failRenewal func(v *simulatedViewer)
	failRenewal = func(v *simulatedViewer) {
		if v.renewalTime.IsZero() {
			v.ScheduleEvent(10*time.Millisecond, func() { failRenewal(v) })
		} else {
			v.dropTraffic(time.Minute)
		}
	}
	loseTickets := func(v *simulatedViewer) {
		v.ScheduleEvent(shortSessionLifetime-100*time.Millisecond, func() {
			v.dropTraffic(3 * time.Second)
			v.startEngine()
		})
	}
	for name, relapse := range map[string]func(*simulatedViewer){"a failed renewal": failRenewal, "lost tickets": loseTickets} {
		if !newSimulationFixture(t).isSecondViewerStranded(2*time.Second, 1200*time.Millisecond, relapse) {
			t.Errorf("viewer 1 passed after %s, expected errStranded", name)
		}
	}
}
