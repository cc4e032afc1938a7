package relaylink

import (
	"fmt"
	"testing"
	"time"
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
