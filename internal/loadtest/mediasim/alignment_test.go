package mediasim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// drawDefect returns a pause, a pause in which the track's clock stops, or a jump, of 2 to 15 s.
func drawDefect(random *rand.Rand, start time.Duration) TrackDefect {
	size := time.Duration(20+random.IntN(131)) * 100 * millisecond
	defect := []TrackDefect{{Pause: size}, {Pause: size, Jump: -size}, {Jump: size}}[random.IntN(3)]
	defect.IsVideo = random.IntN(2) == 0
	defect.Time = start + time.Duration(random.IntN(2000))*millisecond
	return defect
}

func TestTracksRealignAfterPausesAndJumps(t *testing.T) {
	t.Parallel()
	const realignTimeout, checkedDuration = 3 * second, 5 * second
	source := NewShow(newGeneration(func(g *Generation) {
		g.End, g.Renditions[0] = 90*second, Rendition{Kbps: 500, KeyframeBytes: 15_000}
	}))
	for index := range 24 {
		t.Run(fmt.Sprint("seed ", index), func(t *testing.T) {
			seed := deriveSeed(*seedOffset, index)
			random := rand.New(rand.NewPCG(seed, 0))
			var defects []TrackDefect
			var periods []experience.Interval
			var audioSkew time.Duration
			for start := 18 * second; len(defects) < 2; {
				defect := drawDefect(random, start)
				skew := audioSkew + map[bool]time.Duration{false: defect.Jump, true: -defect.Jump}[defect.IsVideo]
				if skew != 0 && skew.Abs() < 2*second {
					continue // No viewer can tell this from a track that the host delays.
				}
				start = defect.Time + defect.Pause + realignTimeout + checkedDuration
				defects, audioSkew = append(defects, defect), skew
				periods = append(periods, experience.Interval{Start: start - checkedDuration, End: start})
			}
			show := source.WithDefects(defects...)
			// One viewer joins before the first defect, one during it, and one after it.
			first := defects[0]
			for _, joinTime := range []time.Duration{2 * second, first.Time + first.Pause/2, first.Time + first.Pause} {
				r := RunTrial(Trial{Seed: seed, Show: show, Link: goodLink, JoinTime: joinTime, EndTime: periods[1].End})
				if r.Err != nil {
					t.Fatal(r.Err)
				}
				for _, period := range periods {
					if moment := r.Experience.FindImpairedInstant(period); moment != experience.Never {
						t.Errorf("impaired instant = %v, expected none after defects %+v and a join at %v: %v",
							moment, defects, joinTime, r.Experience.Impairments)
					}
				}
				checkLiveDelay(t, r.Video, periods[1].Start, second)
			}
		})
	}
}

func TestVideoThatASlowLinkDelaysIsNotRealigned(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(func(g *Generation) {
		g.End, g.GOPs = time.Minute, []time.Duration{2 * second, 25 * second}
	}))
	parameters := link.Parameters{RTT: 40 * millisecond, DownKbps: 2000, BufferBytes: 1_000_000}
	r := RunTrial(Trial{Show: show, Link: parameters, JoinTime: 2 * second, EndTime: time.Minute})
	checkAtMost(t, "audio gap percent", r.GetFreezePercent(listRendersFrom(t, r.Audio, 10*second)), 0)
}
