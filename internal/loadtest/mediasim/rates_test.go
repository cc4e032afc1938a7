package mediasim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// These tests bound how often a viewer has a bad result, where random loss makes some unavoidable.

var edgeLink = link.Parameters{
	RTT: 200 * millisecond, Jitter: 30 * millisecond, LossPercent: 5, DownKbps: 3000, UpKbps: 500, BufferBytes: 300_000,
}

// runSeedSets runs trial with 10 seeds of each set, and with join times spread over one GOP from 2 s.
func runSeedSets(t *testing.T, trial Trial) (results []*Result) {
	t.Helper()
	for index := range 10 * *seedSetCount {
		trial.Seed = deriveSeed(*seedOffset, index)
		trial.JoinTime = 2*second + time.Duration(rand.New(rand.NewPCG(trial.Seed, 0)).IntN(2000))*millisecond
		result := RunTrial(trial)
		if result.Err != nil {
			t.Fatalf("seed %d: %v", trial.Seed, result.Err)
		}
		results = append(results, result)
	}
	return results
}

func checkPercent(t *testing.T, name string, results []*Result, limit float64, isCounted func(*Result) bool) {
	t.Helper()
	count := 0
	for _, result := range results {
		if isCounted(result) {
			count++
		}
	}
	percent := float64(100*count) / float64(len(results))
	t.Logf("%s: %.0f%%", name, percent)
	checkAtMost(t, "percent "+name, percent, limit)
}

func TestJoinersOnAWeakLinkSettleNearLive(t *testing.T) {
	t.Parallel()
	results := runSeedSets(t, Trial{Show: standardShow, Link: weakLink, EndTime: 11 * second})
	checkPercent(t, "settled after 2.5 s", results, 10, func(r *Result) bool {
		return r.Experience.FindSettleTime(r.JoinTime) > r.JoinTime+2500*millisecond
	})
	checkPercent(t, "over 1 s behind after 5 s", results, 6, func(r *Result) bool {
		return r.ListLiveDelays(r.JoinTime + SettleTime)[0] > second
	})
	checkPercent(t, "with a second skip", results, 10, func(r *Result) bool { return r.Receiver.SkipCount > 1 })
	checkPercent(t, "with a wrong speed", results, 0, func(r *Result) bool {
		return sumExperience(0, r).ImpairedByCause[experience.WrongSpeed] > 0
	})
}

func TestViewersSettleSoonAfterTheHostReconnects(t *testing.T) {
	t.Parallel()
	const returnTime = 9 * second
	show := NewShow(
		newGeneration(func(g *Generation) { g.End = returnTime - 2*second }),
		newGeneration(func(g *Generation) { g.Start = returnTime }),
	)
	for name, parameters := range map[string]link.Parameters{"good link": goodLink, "weak link": weakLink} {
		t.Run(name, func(t *testing.T) {
			results := runSeedSets(t, Trial{Show: show, Link: parameters, EndTime: returnTime + 4*second})
			checkPercent(t, "settled after 1 s", results, 16, func(r *Result) bool {
				return r.Experience.FindResettleTime(returnTime) > returnTime+second
			})
			checkPercent(t, "with a silence timeout", results, 6, func(r *Result) bool { return r.SilenceCount > 0 })
		})
	}
}

func TestSlowLinkRecoversAtARelayThatPollsLate(t *testing.T) {
	t.Parallel()
	fault := Fault{Time: 12 * second, Crash: true, HerdDelay: 400 * millisecond, HerdWakeInterval: 80 * millisecond}
	results := runSeedSets(t, Trial{
		Show: NewShow(newGeneration(func(g *Generation) { g.Audio = false })),
		Link: edgeLink, CreditSize: 80_000, Fault: fault, EndTime: fault.Time + 5*second,
	})
	checkPercent(t, "recovered after 2 s", results, 10, func(r *Result) bool {
		return r.GetRecoveryTime(fault.Time) > 2*second
	})
	checkPercent(t, "over 1.5 s behind after 4 s", results, 30, func(r *Result) bool {
		return r.ListLiveDelays(fault.Time + 4*second)[0] > 1500*millisecond
	})
}

func TestWeakLinkSkipsAtOnceAfterAGapOfAlmostOneGOP(t *testing.T) {
	t.Parallel()
	const gop = 2400 * millisecond
	fault := Fault{Time: 5*gop + 300*millisecond, Crash: true, HerdDelay: 1900 * millisecond}
	results := runSeedSets(t, Trial{
		Show: NewShow(newGeneration(func(g *Generation) { g.GOPs = []time.Duration{gop} })),
		Link: weakLink, CreditSize: 80_000, Fault: fault, EndTime: fault.Time + 8*second,
	})
	checkPercent(t, "settled after 3.2 s", results, 20, func(r *Result) bool {
		return r.Experience.FindResettleTime(fault.Time) > fault.Time+3200*millisecond
	})
}
