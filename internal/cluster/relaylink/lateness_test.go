package relaylink

import (
	"fmt"
	"testing"
	"time"
)

// startShows returns a pair that has carried showCount shows of one viewer each for 2 s.
func startShows(t *testing.T, seed uint64, rtt time.Duration, showCount int) *pair {
	p := newNetwork(t, seed).addPair(rtt)
	for range showCount {
		p.addShow(1).subscribe(validToken)
	}
	p.run(2 * time.Second)
	return p
}

func TestHeavyRandomLossIsRepairedInTime(t *testing.T) {
	for _, lossRatio := range []float64{0.2, 0.4} {
		for _, rtt := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond} {
			for _, showCount := range []int{1, 8} {
				t.Run(fmt.Sprint(lossRatio, " loss, ", rtt, ", ", showCount, " shows"), func(t *testing.T) {
					t.Parallel()
					for seed := range *seedCount {
						checkRepairs(t, startShows(t, seed, rtt, showCount), lossRatio)
					}
				})
			}
		}
	}
}

func checkRepairs(t *testing.T, p *pair, lossRatio float64) {
	const firstSecond, secondCount = 2, 20
	p.lossRatio = lossRatio
	p.run((secondCount + 1) * time.Second)
	var impairedCount, suspensionCount int
	for _, show := range p.shows {
		impairedCount += show.countImpairedSeconds(classVideo, firstSecond, firstSecond+secondCount)
		suspensionCount += show.suspensionCount
	}
	requireAtMost(t, "suspensions", suspensionCount, 0)
	requireAtMost(t, "impaired video, %", 100*float64(impairedCount)/float64(secondCount*len(p.shows)), 10)
}

func TestSlowChildIsNeitherAFullLinkNorALateHop(t *testing.T) {
	t.Parallel()
	p := startShows(t, 1, 80*time.Millisecond, 1)
	for range 30 {
		p.readDelays[sideChild] += 25 * time.Millisecond
		p.run(50 * time.Millisecond)
	}
	p.run(2 * time.Second)
	requireAtMost(t, "suspensions", p.shows[0].suspensionCount, 0)
	requireAtMost(t, "lateness notices", p.shows[0].latenessCount, 0)
}

func TestOnlyALateHopIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		degrade        func(*pair)
		isLateExpected bool
	}{
		"parent pauses": {func(p *pair) { p.pauseRepeatedly(sideParent) }, true},
		"40% loss":      {func(p *pair) { p.lossRatio = 0.4 }, true},
		"0.1% loss":     {func(p *pair) { p.lossRatio = 0.001 }, false},
		"history of 20 shows": {func(p *pair) {
			for range 20 {
				p.addShow(0)
			}
			p.run(4 * time.Second)
			for _, show := range p.shows[1:] {
				show.subscribe(validToken)
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startShows(t, 1, 150*time.Millisecond, 1)
			test.degrade(p)
			p.run(3 * time.Second)
			for _, show := range p.shows {
				if isLate := show.latenessCount > 0; isLate != test.isLateExpected {
					t.Errorf("%s: isLate = %v, expected %v", show.name, isLate, test.isLateExpected)
				}
			}
		})
	}
}
