package relaylink

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
)

var seedCount = flag.Uint64("seeds", 1, "the number of seeds of each bottleneck test")

// minBottleneckSeedCount applies to the tests whose results depend most on the phases of the shows' keyframes.
const minBottleneckSeedCount = 8

// The seconds at which a bottleneck appears and disappears, and from which all shows must have recovered.
const (
	limitStart    = 4
	limitEnd      = limitStart + 15
	recoveryStart = limitEnd + 7
	recoveryEnd   = recoveryStart + 3
)

// audiences is a region's viewers of each show in scenarios/marketplace.toml.
var audiences = []int{96, 24, 28, 14, 9, 7, 6, 5, 4, 4, 3, 3, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}

type bottleneckCase struct {
	name string
	// linkCount is the number of links over which the shows are dealt.
	linkCount int
	// factor is the capacity over the bitrate of one copy of each show, and queueTime the size of its buffer.
	factor    float64
	queueTime time.Duration
	// maxImpairedPercent is a limit for all viewers' seconds while the bottleneck lasts.
	maxImpairedPercent float64
}

func TestFullBackboneKeepsTheLargestAudiencesPlaying(t *testing.T) {
	for _, test := range []bottleneckCase{
		{"few links", 6, 0.8, 100 * time.Millisecond, 20},
		{"one show per link", len(audiences), 0.8, 100 * time.Millisecond, 20},
		{"a third of the demand", 10, 0.33, 100 * time.Millisecond, 40},
		{"shallow buffer", 6, 0.8, 20 * time.Millisecond, 25},
		{"deep buffer", 6, 0.8, time.Second, 35},
	} {
		for seed := range max(*seedCount, minBottleneckSeedCount) {
			t.Run(fmt.Sprint(test.name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				runBottleneck(t, newNetwork(t, seed), test)
			})
		}
	}
}

func TestPolicerIsNotTakenForRandomLoss(t *testing.T) {
	t.Parallel()
	for seed := range max(*seedCount, minBottleneckSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, seed)
			n.isPolicer = true
			runBottleneck(t, n, bottleneckCase{"policer", 6, 0.8, 100 * time.Millisecond, 25})
		})
	}
}

func TestFullBackboneCarriesLowerRenditions(t *testing.T) {
	// Three renditions have 1.43 times showKbps.
	for _, test := range []bottleneckCase{
		{"80% of the demand", 6, 1.14, 100 * time.Millisecond, 5},
		{"a third of the demand", 6, 0.48, 100 * time.Millisecond, 15},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount {
				n := newNetwork(t, seed)
				n.lowerRenditionCount = 2
				runBottleneck(t, n, test)
				n.run(restoreDelay)
				for _, show := range n.shows {
					age := n.Now().Sub(show.childStream.GetLatest(media.FirstVideoTrack).ArrivalTime)
					if !show.demand.IsRedundant && age > viewerBuffer {
						t.Errorf("the highest rendition of %s is %v old, expected it to be restored", show.name, age)
					}
				}
			}
		})
	}
}

func runBottleneck(t *testing.T, n *network, test bottleneckCase) {
	for range test.linkCount {
		n.addPair(time.Duration(40+n.random.IntN(110)) * time.Millisecond).lossRatio = 0.001
	}
	var shows []*show
	for index, viewerCount := range audiences {
		shows = append(shows, n.pairs[index%test.linkCount].addShow(viewerCount).subscribe(validToken))
		if viewerCount > 1 {
			n.pairs[(index+1)%test.linkCount].addShow(viewerCount / 2).subscribe(validToken).demand.IsRedundant = true
		}
	}
	n.run(limitStart * time.Second)
	kbps := test.factor * showKbps * float64(len(audiences))
	bottleneck := link.NewBottleneck(n.Now(), kbps, int(kbps*1000/8*test.queueTime.Seconds()))
	n.bottleneck = bottleneck
	n.run((limitEnd - limitStart) * time.Second)
	n.bottleneck = nil
	n.run((recoveryEnd + 1 - limitEnd) * time.Second)

	var viewerSeconds, impairedSeconds, silentSeconds, unrecoveredSeconds int
	for _, show := range shows {
		viewerSeconds += show.ViewerCount() * (limitEnd - limitStart)
		impairedSeconds += show.ViewerCount() * show.countImpairedSeconds(classVideo, limitStart, limitEnd)
		silentSeconds += show.ViewerCount() * show.countImpairedSeconds(classAudio, limitStart, limitEnd)
		unrecoveredSeconds += show.countImpairedSeconds(classVideo, recoveryStart, recoveryEnd)
		if show.hasEnded {
			t.Errorf("the subscription of %s has ended, expected at most a suspension", show.name)
		}
	}
	loadRatios := bottleneck.LoadRatios()
	t.Logf("load ratios = %.2f", loadRatios)
	slices.Sort(loadRatios)
	requireAtMost(t, "median load ratio", loadRatios[len(loadRatios)/2], 1.05)
	requireAtMost(t, "impaired seconds of the largest show",
		shows[0].countImpairedSeconds(classVideo, limitStart, limitEnd), 2)
	requireAtMost(t, "impaired video, %", 100*float64(impairedSeconds)/float64(viewerSeconds), test.maxImpairedPercent)
	requireAtMost(t, "impaired audio, %", 100*float64(silentSeconds)/float64(viewerSeconds), 10)
	requireAtMost(t, "impaired seconds after the recovery", unrecoveredSeconds, 0)
}

// pauseRepeatedly stops a relay for ever longer times, as an overloaded host does.
func (p *pair) pauseRepeatedly(paused side) {
	for duration := 200 * time.Millisecond; duration < 800*time.Millisecond; duration += 100 * time.Millisecond {
		p.pauseEndTimes[paused] = p.Now().Add(duration)
		p.run(duration + 20*time.Millisecond)
	}
}

func TestLossDelayPausesAndOutagesSuspendNothing(t *testing.T) {
	for name, degrade := range map[string]func(*pair){
		"8% loss":                func(p *pair) { p.lossRatio = 0.08 },
		"longer route":           func(p *pair) { p.rtt += 300 * time.Millisecond },
		"longer route with loss": func(p *pair) { p.rtt, p.lossRatio = 160*time.Millisecond, 0.03 },
		"reordering within 4 ms": func(p *pair) { p.jitter = 4 * time.Millisecond },
		"parent pauses":          func(p *pair) { p.pauseRepeatedly(sideParent) },
		"child pauses":           func(p *pair) { p.pauseRepeatedly(sideChild) },
		"outage of 700 ms": func(p *pair) {
			p.lossRatio = 1
			p.run(700 * time.Millisecond)
			p.lossRatio = 0
		},
	} {
		for _, showCount := range []int{1, 8} {
			t.Run(fmt.Sprint(name, ", ", showCount, " shows"), func(t *testing.T) {
				t.Parallel()
				p := newNetwork(t, 1).addPair(80 * time.Millisecond)
				for range showCount {
					p.addShow(1).subscribe(validToken)
				}
				p.run(2 * time.Second)
				degrade(p)
				p.run(20 * time.Second)
				for _, show := range p.shows {
					if show.suspensionCount+show.gapCount > 0 || show.hasEnded {
						t.Errorf("%s had %d suspensions and %d gaps, and hasEnded = %v",
							show.name, show.suspensionCount, show.gapCount, show.hasEnded)
					}
				}
			})
		}
	}
}
