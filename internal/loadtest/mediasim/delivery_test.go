package mediasim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
)

var (
	goodLink = link.Parameters{RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, DownKbps: 15_000, UpKbps: 3000, BufferBytes: 400_000}
	weakLink = link.Parameters{
		RTT: 110 * millisecond, Jitter: 20 * millisecond, LossPercent: 3, DownKbps: 5000, UpKbps: 1000, BufferBytes: 48_000, MTU: 1280, IPv6: true,
	}
	slowLink = link.Parameters{RTT: 80 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, DownKbps: 1300, BufferBytes: 1_000_000}

	standardShow = NewShow(newGeneration(func(*Generation) {}))
)

func newGeneration(edit func(*Generation)) Generation {
	generation := Generation{End: 40 * second, GOPs: []time.Duration{2 * second}, Renditions: []Rendition{{Kbps: 2000, KeyframeBytes: 60_000}}, Audio: true}
	edit(&generation)
	return generation
}

func addRenditions(g *Generation) {
	g.Renditions = append(g.Renditions, Rendition{Kbps: 200, KeyframeBytes: 6000}, Rendition{Kbps: 700, KeyframeBytes: 20_000, Delay: 100 * millisecond})
}

// runSeeds runs trial with join times spread over one GOP from 2 s, until 25 s unless it has an EndTime.
func runSeeds(t *testing.T, trial Trial, check func(*testing.T, *Result)) {
	t.Helper()
	if trial.EndTime == 0 {
		trial.EndTime = 25 * second
	}
	for seed := range 10 {
		trial.Seed, trial.JoinTime = deriveSeed(*seedOffset, seed), 2*second+time.Duration(seed)*207*millisecond
		if trial.Fault.Time > 0 {
			trial.Fault.Time += 193 * millisecond
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			result := RunTrial(trial)
			if result.Err != nil {
				t.Fatal(result.Err)
			}
			if check(t, result); t.Failed() {
				t.Logf("join at %v, fault at %v: %v", trial.JoinTime, trial.Fault.Time, result.Experience.Impairments)
			}
		})
	}
}

func checkAtMost[Number int | uint64 | float64 | time.Duration](t *testing.T, name string, actual, limit Number) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s = %v, expected at most %v", name, actual, limit)
	}
}

// listRendersFrom fails the test if nothing was rendered from start.
func listRendersFrom(t *testing.T, renders []Render, start time.Duration) []Render {
	t.Helper()
	index := slices.IndexFunc(renders, func(render Render) bool { return render.Time >= start })
	if index < 0 {
		t.Fatalf("no frame was rendered from %v", start)
	}
	return renders[index:]
}

func countMissingFrames(renders []Render) (count int) {
	var last [media.TrackCount]media.Position
	for _, render := range renders {
		if last[render.Track] != 0 {
			count += int(render.Position - last[render.Track] - 1)
		}
		last[render.Track] = render.Position
	}
	return count
}

func checkLiveDelay(t *testing.T, renders []Render, start, limit time.Duration) {
	t.Helper()
	var delay time.Duration
	for _, render := range listRendersFrom(t, renders, start) {
		delay = max(delay, render.Time-render.CaptureTime)
	}
	checkAtMost(t, "live delay", delay, limit)
}

func TestViewerStartsAndReachesLiveWithoutFreeze(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*Generation){
		"standard":       func(*Generation) {},
		"video only":     func(g *Generation) { g.Audio = false },
		"long GOP":       func(g *Generation) { g.GOPs = []time.Duration{10 * second} },
		"uneven GOP":     func(g *Generation) { g.GOPs = []time.Duration{second / 2, 4 * second, second} },
		"large keyframe": func(g *Generation) { g.Renditions[0].KeyframeBytes = 160_000 },
		"surge":          func(g *Generation) { g.SurgeFactor = 2.5 },
		"8 Mbit/s":       func(g *Generation) { g.Renditions[0] = Rendition{Kbps: 8000, KeyframeBytes: 200_000} },
		"late video":     func(g *Generation) { g.Renditions[0].Delay = 300 * millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, Trial{Show: NewShow(newGeneration(edit)), Link: goodLink}, func(t *testing.T, r *Result) {
				checkAtMost(t, "first frame", r.GetFirstFrameTime(), 350*millisecond)
				checkAtMost(t, "freeze percent", r.GetFreezePercent(r.Video), 0)
				checkAtMost(t, "silence timeouts", r.SilenceCount, 0)
				checkAtMost(t, "skips", r.Receiver.SkipCount, 2)
				checkLiveDelay(t, r.Video, r.JoinTime+SettleTime, second)
				var readyTime, longestHold time.Duration
				for _, render := range r.Video {
					readyTime = max(readyTime, render.ArrivalTime)
					longestHold = max(longestHold, render.Time-readyTime)
				}
				checkAtMost(t, "time in the buffer", longestHold, second)
			})
		})
	}
}

func TestAudioAndVideoStaySynchronized(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(func(g *Generation) { g.Renditions[0].Delay = 200 * millisecond }))
	runSeeds(t, Trial{Show: show, Link: goodLink}, func(t *testing.T, r *Result) {
		for start := 10 * second; start < r.EndTime; start += second {
			video, audio := listRendersFrom(t, r.Video, start)[0], listRendersFrom(t, r.Audio, start)[0]
			checkAtMost(t, "offset", (video.Time - video.CaptureTime - (audio.Time - audio.CaptureTime)).Abs(), 40*millisecond)
		}
		checkAtMost(t, "missing audio frames", countMissingFrames(listRendersFrom(t, r.Audio, 8*second)), 0)
	})
}

func TestAudioOnlyShow(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(func(g *Generation) { g.Renditions = nil }))
	runSeeds(t, Trial{Show: show, Link: goodLink, Fault: Fault{Time: 12 * second, Crash: true}}, func(t *testing.T, r *Result) {
		checkAtMost(t, "first frame", listRendersFrom(t, r.Audio, 0)[0].Time-r.JoinTime, 250*millisecond)
		checkAtMost(t, "freeze percent", r.GetFreezePercent(r.Audio), 0)
		checkAtMost(t, "missing frames", countMissingFrames(listRendersFrom(t, r.Audio, 6*second)), 0)
	})
}

func TestDifficultLinksPlayAtBoundedCost(t *testing.T) {
	t.Parallel()
	for name, parameters := range map[string]link.Parameters{
		"48 kB buffer":     weakLink,
		"20-packet buffer": {RTT: 40 * millisecond, DownKbps: 4000, BufferBytes: 24_000},
		"5-packet buffer":  {RTT: 40 * millisecond, DownKbps: 5000, BufferBytes: 6500},
		"deep buffer":      {RTT: 40 * millisecond, DownKbps: 2700, BufferBytes: 2_000_000},
		"reordering":       {RTT: 60 * millisecond, DownKbps: 10_000, ReorderPercent: 10, DuplicatePercent: 5, LossPercent: 1},
		"jitter":           {RTT: 60 * millisecond, Jitter: 100 * millisecond, DownKbps: 10_000},
		"stalls":           {RTT: 60 * millisecond, DownKbps: 10_000, Stall: link.Events{PerMinute: 12, MinDuration: 100 * millisecond, MaxDuration: 300 * millisecond}},
		"loopback":         {RTT: 2 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, Trial{Show: standardShow, Link: parameters}, func(t *testing.T, r *Result) {
				start := r.JoinTime + SettleTime
				checkAtMost(t, "smooth start", r.GetSmoothStartTime(), 2*second)
				checkAtMost(t, "freeze percent", r.GetFreezePercent(listRendersFrom(t, r.Video, start)), 0)
				checkAtMost(t, "egress ratio", float64(r.SteadyCost.ByteCount)/float64(r.Show.CountBytes(start, r.EndTime)), 1.15)
				checkAtMost(t, "missing frames", countMissingFrames(listRendersFrom(t, r.Video, start)), 0)
				checkLiveDelay(t, r.Video, start, second)
			})
		})
	}
}

func TestParityShortensTheFirstFrame(t *testing.T) {
	t.Parallel()
	totals := map[bool]time.Duration{}
	for _, disabled := range []bool{false, true} {
		runSeeds(t, Trial{Show: standardShow, Link: weakLink, LeaveAtFirstFrame: true, DisableParity: disabled}, func(t *testing.T, r *Result) {
			totals[disabled] += r.GetFirstFrameTime()
			checkAtMost(t, "buffer overflows", r.OverflowCount, 0)
			if disabled != (r.Sender.ParityPacketCount == 0) {
				t.Errorf("%d parity packets with DisableParity = %v", r.Sender.ParityPacketCount, disabled)
			}
		})
	}
	checkAtMost(t, "total time with parity", totals[false], totals[true]*9/10)
}

func TestViewerWhoLeavesAtTheFirstFrameCostsOneFrame(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(func(g *Generation) { g.Audio = false }))
	runSeeds(t, Trial{Show: show, Link: goodLink, LeaveAtFirstFrame: true}, func(t *testing.T, r *Result) {
		checkAtMost(t, "frames sent", r.Sender.FrameCount, 1)
	})
}

func TestBatchingReducesSends(t *testing.T) {
	t.Parallel()
	sendCounts := map[bool]int{}
	for _, disabled := range []bool{false, true} {
		runSeeds(t, Trial{Show: standardShow, Link: goodLink, DisableBatching: disabled}, func(_ *testing.T, r *Result) {
			sendCounts[disabled] += r.SteadyCost.SendCount
		})
	}
	checkAtMost(t, "sends with batching", sendCounts[false], sendCounts[true]*2/3)
}

func TestContinuationLosesNoFrame(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault       Fault
		maxRecovery time.Duration
	}{
		"crash":               {Fault{Crash: true}, 0},
		"crash, cache behind": {Fault{Crash: true, CacheLag: 700 * millisecond}, second},
		"crash, cache empty":  {Fault{Crash: true, ColdDelay: 300 * millisecond}, second},
		"network switch":      {Fault{Gap: 800 * millisecond, NewLink: &weakLink}, 500 * millisecond},
		"outage":              {Fault{Gap: 400 * millisecond}, 0},
		"short uplink outage": {Fault{Gap: 300 * millisecond, UplinkOnly: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			test.fault.Time = 10 * second
			runSeeds(t, Trial{Show: standardShow, Link: goodLink, Fault: test.fault}, func(t *testing.T, r *Result) {
				checkAtMost(t, "missing video frames", countMissingFrames(listRendersFrom(t, r.Video, 8*second)), 0)
				checkAtMost(t, "recovery", r.GetRecoveryTime(r.Fault.Time+r.Fault.Gap), test.maxRecovery)
				checkLiveDelay(t, r.Video, 20*second, second+r.Fault.CacheLag)
				checkLiveDelay(t, r.Audio, 20*second, second+r.Fault.CacheLag)
			})
		})
	}
}

func TestLongGapJumpsToTheNewestKeyframe(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]Fault{"same address": {}, "new address": {NewLink: &goodLink}, "uplink": {UplinkOnly: true}} {
		t.Run(name, func(t *testing.T) {
			fault.Time, fault.Gap = 8*second, 9*second
			runSeeds(t, Trial{Show: standardShow, Link: goodLink, Fault: fault, EndTime: 30 * second}, func(t *testing.T, r *Result) {
				returnTime := r.Fault.Time + r.Fault.Gap
				checkAtMost(t, "recovery", r.GetRecoveryTime(returnTime), 500*millisecond)
				checkLiveDelay(t, r.Video, returnTime+SettleTime, second)
				checkLiveDelay(t, r.Audio, returnTime+SettleTime, second)
			})
		})
	}
}

func TestHostStartsLateAndReconnects(t *testing.T) {
	t.Parallel()
	show := NewShow(
		newGeneration(func(g *Generation) { g.Start, g.End = 7*second, 12*second }),
		newGeneration(func(g *Generation) { addRenditions(g); g.Start, g.End = 15*second, 20*second }),
		newGeneration(func(g *Generation) { g.Start = 20 * second }),
	)
	runSeeds(t, Trial{Show: show, Link: goodLink}, func(t *testing.T, r *Result) {
		checkAtMost(t, "first frame", listRendersFrom(t, r.Video, 0)[0].Time-7*second, 250*millisecond)
		checkAtMost(t, "recovery", r.GetRecoveryTime(15*second), 250*millisecond)
		checkAtMost(t, "freeze percent", r.GetFreezePercent(listRendersFrom(t, r.Video, 15*second)), 0)
		checkAtMost(t, "audio gap percent", r.GetFreezePercent(listRendersFrom(t, r.Audio, 16*second)), 0)
		checkAtMost(t, "silence timeouts", r.SilenceCount, 0)
	})
}

func TestSlowLinkKeepsAudioAndSomeVideo(t *testing.T) {
	t.Parallel()
	runSeeds(t, Trial{Show: standardShow, Link: slowLink}, func(t *testing.T, r *Result) {
		audio, video := listRendersFrom(t, r.Audio, 10*second), listRendersFrom(t, r.Video, 10*second)
		checkAtMost(t, "missing audio frames", countMissingFrames(audio), len(audio)/100)
		checkAtMost(t, "audio gap percent", r.GetFreezePercent(audio), 0)
		checkAtMost(t, "percent in video gaps over 1 s", r.GetGapPercent(video, second), 0)
		checkLiveDelay(t, audio, 0, second)
		checkLiveDelay(t, video, 0, 1500*millisecond)
	})
}

func TestSimulcastFollowsTheLink(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(addRenditions))
	stoppedShow := NewShow(newGeneration(func(g *Generation) { addRenditions(g); g.Renditions[0].End = 10 * second }))
	for name, test := range map[string]struct {
		trial    Trial
		expected media.Track
	}{
		"fast link":          {Trial{Show: show, Link: goodLink}, 1},
		"slow link":          {Trial{Show: show, Link: slowLink}, 3},
		"link gets slower":   {Trial{Show: show, Link: goodLink, Fault: Fault{Time: 8 * second, NewLink: &slowLink}}, 3},
		"link gets faster":   {Trial{Show: show, Link: slowLink, Fault: Fault{Time: 8 * second, NewLink: &goodLink}}, 1},
		"top rendition ends": {Trial{Show: stoppedShow, Link: goodLink}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, test.trial, func(t *testing.T, r *Result) {
				video := listRendersFrom(t, r.Video, 19*second)
				if index := slices.IndexFunc(video, func(render Render) bool { return render.Track != test.expected }); index >= 0 {
					t.Errorf("rendered %+v, expected track %d", video[index], test.expected)
				}
				checkAtMost(t, "freeze percent", r.GetFreezePercent(video), 0)
				checkLiveDelay(t, video, 0, second)
			})
		})
	}
}

func TestQueueOfASlowLinkDoesNotGrow(t *testing.T) {
	t.Parallel()
	const end = 3 * time.Minute
	result := RunTrial(Trial{Show: NewShow(newGeneration(func(g *Generation) { g.End = end })), Link: slowLink, EndTime: end})
	checkAtMost(t, "minimum RTT", result.Sender.RTT, 2*slowLink.RTT)
	checkLiveDelay(t, result.Audio, end-20*second, second)
}

// From 500 ms of extra RTT, the repair arrives later than a 500 ms buffer can hide.
func TestLongerRouteThatDropsPacketsCostsAtMostOneRoundTrip(t *testing.T) {
	t.Parallel()
	for extraRTT, maxGap := range map[time.Duration]time.Duration{100 * millisecond: 0, 300 * millisecond: 0, 500 * millisecond: 500 * millisecond} {
		t.Run(extraRTT.String(), func(t *testing.T) {
			lossless := goodLink
			lossless.LossPercent = 0
			fault := Fault{Time: 8 * second, ExtraRTT: extraRTT, DropsInFlight: true}
			runSeeds(t, Trial{Show: standardShow, Link: lossless, Fault: fault}, func(t *testing.T, r *Result) {
				lostTime := time.Duration(countMissingFrames(listRendersFrom(t, r.Video, 8*second))) * second / 30
				for index, render := range r.Video[1:] {
					if gap := render.Time - r.Video[index].Time; gap > 200*millisecond {
						lostTime += gap
					}
				}
				checkAtMost(t, "frozen and skipped time", lostTime, maxGap)
			})
		})
	}
}

func TestLongerRouteIsNotTakenForCongestion(t *testing.T) {
	t.Parallel()
	for _, extraRTT := range []time.Duration{100 * millisecond, 300 * millisecond, 500 * millisecond} {
		t.Run(extraRTT.String(), func(t *testing.T) {
			lossless := goodLink
			lossless.LossPercent = 0
			runSeeds(t, Trial{Show: standardShow, Link: lossless, Fault: Fault{Time: 8 * second, ExtraRTT: extraRTT}}, func(t *testing.T, r *Result) {
				checkAtMost(t, "missing frames", countMissingFrames(listRendersFrom(t, r.Video, 8*second)), 0)
				checkAtMost(t, "freeze percent", r.GetFreezePercent(r.Video), 0)
			})
		})
	}
}
