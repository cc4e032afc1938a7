package main

import (
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/mediasim"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// shows edits the scenarios' standard encoder: 2 Mbit/s with a keyframe of 50 to 70 kB every 2 s.
var shows = map[string]func(*mediasim.Generation){
	"standard": func(*mediasim.Generation) {},
	"audio":    func(g *mediasim.Generation) { g.Audio = true },
	"long-gop": func(g *mediasim.Generation) { g.GOPs = []time.Duration{10 * time.Second} },
	"uneven-gop": func(g *mediasim.Generation) {
		g.GOPs = []time.Duration{time.Second / 2, 4 * time.Second, time.Second, 7 * time.Second}
	},
	"large-keyframe": func(g *mediasim.Generation) { g.Renditions[0].KeyframeBytes = 150_000 },
	"surge":          func(g *mediasim.Generation) { g.SurgeFactor = 2.5 },
	"simulcast": func(g *mediasim.Generation) {
		g.Audio = true
		g.Renditions = append(g.Renditions,
			mediasim.Rendition{Kbps: 250, KeyframeBytes: 8000, Delay: 100 * time.Millisecond},
			mediasim.Rendition{Kbps: 700, KeyframeBytes: 22_000})
	},
}

// faults draws from the scenarios' churn ranges.
var faults = map[string]func(random *rand.Rand, current, other link.Parameters) mediasim.Fault{
	"crash": func(random *rand.Rand, _, _ link.Parameters) mediasim.Fault {
		return mediasim.Fault{Crash: true, CacheLag: scenario.Range{0, 30}.DrawMilliseconds(random)}
	},
	"switch": func(random *rand.Rand, _, other link.Parameters) mediasim.Fault {
		return mediasim.Fault{
			Gap: scenario.Range{50, 1000}.DrawMilliseconds(random), NotifyDelay: scenario.Range{0, 300}.DrawMilliseconds(random), NewLink: &other,
		}
	},
	"outage": func(random *rand.Rand, current, _ link.Parameters) mediasim.Fault {
		fault := mediasim.Fault{Gap: scenario.Range{500, 20_000}.DrawMilliseconds(random)}
		if random.IntN(2) == 0 {
			// The new address is used at the next retransmission.
			fault.NewLink, fault.NotifyDelay = &current, scenario.Range{0, 120}.DrawMilliseconds(random)
		}
		return fault
	},
	"uplink-outage": func(random *rand.Rand, _, _ link.Parameters) mediasim.Fault {
		return mediasim.Fault{Gap: scenario.Range{200, 5000}.DrawMilliseconds(random), UplinkOnly: true}
	},
}

// stressLinks holds link classes that the shipped scenarios lack.
var stressLinks = []scenario.Link{
	{Name: "slow", Share: 1, RTTMs: scenario.Range{40, 200}, JitterMs: scenario.Range{0, 20}, DownKbps: scenario.Range{600, 1900}, UpKbps: scenario.Range{300, 300}, LossPct: scenario.Range{0, 2}, BufferKB: scenario.Range{30, 1000}},
	{Name: "tight", Share: 1, RTTMs: scenario.Range{20, 150}, JitterMs: scenario.Range{0, 20}, DownKbps: scenario.Range{2500, 3200}, LossPct: scenario.Range{0, 2}, BufferKB: scenario.Range{30, 2000}},
	{Name: "shallow", Share: 1, RTTMs: scenario.Range{20, 120}, JitterMs: scenario.Range{0, 10}, DownKbps: scenario.Range{3500, 20_000}, LossPct: scenario.Range{0, 1}, BufferKB: scenario.Range{6, 25}},
	{Name: "reorder", Share: 1, RTTMs: scenario.Range{20, 150}, JitterMs: scenario.Range{0, 20}, DownKbps: scenario.Range{4000, 30_000}, LossPct: scenario.Range{0, 2}, ReorderPct: scenario.Range{2, 15}, DupPct: scenario.Range{1, 5}, BufferKB: scenario.Range{60, 500}},
	{Name: "jitter", Share: 1, RTTMs: scenario.Range{30, 150}, JitterMs: scenario.Range{50, 120}, DownKbps: scenario.Range{4000, 30_000}, LossPct: scenario.Range{0, 2}, BufferKB: scenario.Range{60, 500}},
	{Name: "dips", Share: 1, RTTMs: scenario.Range{30, 120}, JitterMs: scenario.Range{0, 20}, DownKbps: scenario.Range{6000, 15_000}, LossPct: scenario.Range{0, 2}, BufferKB: scenario.Range{60, 2000}, Dip: scenario.Events{PerMin: 6, Ms: scenario.Range{300, 3000}, Factor: scenario.Range{0.1, 0.3}}},
	{Name: "stalls", Share: 1, RTTMs: scenario.Range{30, 120}, JitterMs: scenario.Range{0, 20}, DownKbps: scenario.Range{5000, 20_000}, LossPct: scenario.Range{0, 2}, BufferKB: scenario.Range{60, 1000}, Stall: scenario.Events{PerMin: 12, Ms: scenario.Range{100, 500}}},
	{Name: "lossy", Share: 1, RTTMs: scenario.Range{30, 150}, JitterMs: scenario.Range{0, 20}, DownKbps: scenario.Range{5000, 20_000}, LossPct: scenario.Range{8, 20}, BufferKB: scenario.Range{60, 500}},
	{Name: "long_rtt", Share: 1, RTTMs: scenario.Range{300, 650}, JitterMs: scenario.Range{0, 30}, DownKbps: scenario.Range{5000, 20_000}, LossPct: scenario.Range{0.2, 2}, BufferKB: scenario.Range{100, 1000}},
}
