package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

const auctionDelay = 400 * time.Millisecond

// startAuctionViewer joins the show of scenarios/auction.toml.
func (f *simulationFixture) startAuctionViewer(seed uint64, linkIndex int) *scoredViewer {
	random := scenario.NewRandom(seed, uint64(linkIndex))
	options := ladderShowOptions
	options.presentationDelay, options.feedDelay = auctionDelay, scenario.Range{45, 100}.DrawMilliseconds(random)
	s := f.startSimulation(random, options)
	s.publishAudio(firstPosition)
	s.AdvanceTime(2*time.Second + s.drawMilliseconds(0, 1000))
	s.addViewer(s.links[linkIndex].DrawParameters(random))
	v := &scoredViewer{simulatedViewer: s.viewers[0], linkIndex: linkIndex}
	v.tap(viewer.Config{Seed: seed, Pass: v.issuePass(v.publicAddress(0))})
	return v
}

// TestFaultsUnderADeadline measures the share of viewers who notice each fault, and requires that all return to the
// deadline without a full handshake.
func TestFaultsUnderADeadline(t *testing.T) {
	for _, name := range []string{"none", "relay_kill", "relay_pause", "nat_rebind", "switch_network"} {
		t.Run(name, func(t *testing.T) {
			fixture := newSimulationFixture(t)
			fixture.links = must(scenario.Load("../../scenarios/auction.toml")).Links
			noticed, resumed := make([]float64, len(fixture.links)), make([]float64, len(fixture.links))
			var noticedPercent, resumePercent, trailingPercent float64
			for index, class := range fixture.links {
				for seed := *firstSeed; seed < *firstSeed+*trialCount; seed++ {
					v, percent := fixture.startAuctionViewer(seed, index), 100/float64(*trialCount)
					isNoticed, resumes := v.runFault(scoredFaults[name])
					if isNoticed {
						noticed[index] += percent
					}
					if resumes {
						resumed[index] += percent
					}
					statistics := v.engine.GetStatistics()
					if (statistics.Playout.Delay - auctionDelay).Abs() > 50*time.Millisecond {
						trailingPercent += class.Share * percent
					}
					if err := v.getError(); err != nil || statistics.JoinCount != 1 {
						t.Errorf("%s, seed %d: %d joins and error %v, expected 1 and none", class.Name, seed, statistics.JoinCount, err)
					}
				}
				noticedPercent += class.Share * noticed[index]
				resumePercent += class.Share * resumed[index]
			}
			t.Logf("%s: noticed by %.1f%% %.0f, resumes at %.1f%% %.0f, %.1f%% off the deadline afterwards",
				name, noticedPercent, noticed, resumePercent, resumed, trailingPercent)
			if name != "switch_network" && noticedPercent > 15 || trailingPercent > 15 {
				t.Error("expected at most 15% to notice the fault, and to be off the deadline afterwards")
			}
		})
	}
}
