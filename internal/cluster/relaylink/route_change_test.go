package relaylink

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestRandomLossOnALongerRouteSuspendsNothing(t *testing.T) {
	for name, lengthenRoute := range map[string]func(*pair){
		"11 ms longer": func(p *pair) {
			p.rtt += 22 * time.Millisecond
			p.run(3 * time.Second)
		},
		"20 ms longer": func(p *pair) {
			p.rtt += 40 * time.Millisecond
			p.run(3 * time.Second)
		},
		"11 ms longer with 8% loss": func(p *pair) {
			p.rtt, p.lossRatio = p.rtt+22*time.Millisecond, 0.08
			p.run(baseTransitLifetime + time.Second)
		},
		// The parent cannot tell this from a child whose clock is faster by 500 ppm, the most that NTP slews.
		"clock drift": func(p *pair) {
			for range 24 {
				p.rtt += time.Millisecond
				p.run(time.Second)
			}
		},
	} {
		for seed := range *seedCount {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				p := startShows(t, seed, 60*time.Millisecond, 1)
				lengthenRoute(p)
				p.lossRatio = 0.25
				p.run(15 * time.Second)
				requireAtMost(t, "suspensions", p.shows[0].suspensionCount, 0)
				requireAtMost(t, "gaps", p.shows[0].gapCount, 0)
			})
		}
	}
}

func TestLongerRouteDuringRandomLossSuspendsNothing(t *testing.T) {
	for _, lossRatio := range []float64{0.17, 0.25, 0.4} {
		for _, addedDelay := range []time.Duration{11 * time.Millisecond, 50 * time.Millisecond} {
			for _, showCount := range []int{1, 8} {
				t.Run(fmt.Sprint(lossRatio, " loss, ", addedDelay, ", ", showCount, " shows"), func(t *testing.T) {
					t.Parallel()
					for seed := range *seedCount {
						p := startShows(t, seed, 60*time.Millisecond, showCount)
						p.lossRatio = lossRatio
						p.run(6 * time.Second)
						p.rtt += 2 * addedDelay
						checkRepairs(t, p, lossRatio)
					}
				})
			}
		}
	}
}

func TestRouteThatBecomesLongerAndLossyAtOnce(t *testing.T) {
	t.Parallel()
	const firstSecond, lastSecond = 2 + 13, 35
	for seed := range *seedCount {
		p := startShows(t, seed, 60*time.Millisecond, 1)
		p.rtt, p.lossRatio = p.rtt+22*time.Millisecond, 0.25
		p.run(lastSecond * time.Second)
		requireAtMost(t, "impaired seconds from 13 s after the change",
			p.shows[0].countImpairedSeconds(classVideo, firstSecond, lastSecond), 0)
		var violation error
		if count := p.shows[0].suspensionCount; count > 0 {
			violation = fmt.Errorf("%d suspensions, expected 0", count)
		}
		testtool.ExpectFailure(t, "a route that becomes longer and lossy at once looks full", violation)
	}
}
