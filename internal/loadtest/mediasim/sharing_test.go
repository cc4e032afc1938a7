package mediasim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// newCellTrials returns viewers who join 1 s apart, each with a longer RTT, behind cell.
func newCellTrials(show *Show, cell *link.Bottleneck, viewerCount int, seedSet uint64) (trials []Trial) {
	for index := range viewerCount {
		trials = append(trials, Trial{
			Seed: deriveSeed(seedSet, index), Show: show,
			JoinTime: time.Duration(index+2) * 1030 * millisecond, EndTime: sharingEndTime,
			Link: link.Parameters{RTT: time.Duration(30+5*index) * millisecond, Jitter: 10 * millisecond, Cell: cell},
		})
	}
	return trials
}

// computeFairness returns Jain's index of the viewers' steady byte rates.
func computeFairness(results []*Result) float64 {
	var sum, squareSum float64
	for _, r := range results {
		rate := float64(r.SteadyCost.ByteCount) / (r.EndTime - r.JoinTime - SettleTime).Seconds()
		sum += rate
		squareSum += rate * rate
	}
	return sum * sum / squareSum / float64(len(results))
}

// measurement is a value with its upper limit.
type measurement struct {
	name         string
	value, limit float64
}

// sharingCase simulates one bottleneck.
type sharingCase struct {
	name    string
	measure func(seedSet uint64) []measurement
}

func listCellCases() (cases []sharingCase) {
	const viewerCount = 10
	for _, shareKbps := range []float64{600, 1200, 2100} {
		for _, queueMs := range []float64{50, 400} {
			name := fmt.Sprintf("%v kbps each, %v ms queue", shareKbps, queueMs)
			cases = append(cases, sharingCase{name, func(seedSet uint64) []measurement {
				cell := link.NewBottleneck(WallTime(20*second), viewerCount*shareKbps, int(viewerCount*shareKbps*queueMs/8))
				results := RunGroup(newCellTrials(simulcastShow, cell, viewerCount, seedSet))
				totals := sumExperience(20*second, results...)
				loads := slices.Sorted(slices.Values(cell.LoadRatios()))
				return []measurement{
					{"load p95", loads[len(loads)*95/100], 1.2},
					{"unfairness", 1 - computeFairness(results), 0.25},
					{"impaired percent", totals.ImpairedPercent(), 3},
					{"share of the bottleneck without video", 1 - totals.VideoKbps()/shareKbps, 0.55},
				}
			}})
		}
	}
	return cases
}

func listTCPCases() (cases []sharingCase) {
	for _, kbps := range []float64{2500, 6000} {
		for _, queueMs := range []float64{50, 150, 400} {
			name := fmt.Sprintf("%v kbps, %v ms queue", kbps, queueMs)
			cases = append(cases, sharingCase{name, func(seedSet uint64) []measurement {
				trials := newCellTrials(simulcastShow, link.NewBottleneck(origin, kbps, int(kbps*queueMs/8)), 1, seedSet)
				download := Download{
					Seed: deriveSeed(seedSet, 1), Link: trials[0].Link, StartTime: 10 * second, EndTime: sharingEndTime,
				}
				totals := sumExperience(download.StartTime, RunGroup(trials, &download)...)
				// Renditions are up to 3 times apart, so the viewer may have to stay well below its half.
				return []measurement{
					{"capacity over TCP's rate", kbps / download.Kbps(), 2},
					{"capacity over the video's rate", kbps / totals.VideoKbps(), 4},
					{"impaired percent", totals.ImpairedPercent(), 6},
				}
			}})
		}
	}
	return cases
}

func checkSharingCases(t *testing.T, cases []sharingCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			for _, m := range test.measure(*seedOffset) {
				t.Logf("%s: %.2f", m.name, m.value)
				checkAtMost(t, m.name, m.value, m.limit)
			}
		})
	}
}

func TestViewersShareABottleneck(t *testing.T) {
	t.Parallel()
	checkSharingCases(t, listCellCases())
}

func TestViewerSharesABottleneckWithTCP(t *testing.T) {
	t.Parallel()
	checkSharingCases(t, listTCPCases())
}

func TestAudioSurvivesABottleneckBelowTheOnlyRendition(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(func(g *Generation) { g.End = sharingEndTime }))
	for _, kbps := range []float64{4000, 21_500} {
		t.Run(fmt.Sprint(kbps, " kbps"), func(t *testing.T) {
			cell := link.NewBottleneck(WallTime(20*second), kbps, int(kbps*60/8))
			totals := sumExperience(20*second, RunGroup(newCellTrials(show, cell, 10, *seedOffset))...)
			t.Logf("highest load %.2f, impaired %.1f%%, video %.0f kbit/s, audio damage %.0f ms/min",
				slices.Max(cell.LoadRatios()), totals.ImpairedPercent(), totals.VideoKbps(), totals.AudioDamageMsPerMinute())
			checkAtMost(t, "highest load", slices.Max(cell.LoadRatios()), 1.25)
			checkAtMost(t, "share of audio damaged", totals.AudioDamage.Seconds()/totals.Watched.Seconds(), 0.02)
		})
	}
}
