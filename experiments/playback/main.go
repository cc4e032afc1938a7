// Command playback compares playout policies in virtual time. journal/playback.md has its results.
package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/mediasim"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/playout"
)

const (
	// Each viewer watches for quietDuration and up to one GOP more, and then meets a crash or a network switch.
	quietDuration = 20 * time.Second
	faultDuration = 8 * time.Second
)

type options struct {
	Links        string        `default:"../scenarios/experience.toml" help:"Scenario file with the link classes."`
	Class        string        `help:"Run only this link class."`
	Trials       int           `default:"600" help:"Number of viewers."`
	Seed         uint64        `default:"1" help:"Seed of the first viewer."`
	GOP          time.Duration `default:"2s"`
	Kbps         int           `default:"2000"`
	KeyframeKB   int           `default:"60"`
	NoAudio      bool
	OnFrame      bool          `help:"Model an app that queues Opus packets."`
	TargetDelay  time.Duration `default:"${TargetDelay}"`
	MaxStretch   float64       `default:"${MaxStretch}"`
	MaxExcess    time.Duration `default:"${MaxExcess}"`
	MaxFetchWait time.Duration `default:"${MaxFetchWait}"`
	HerdDelay    time.Duration `help:"Longest time after a crash for which the next relay answers no resume."`
	HerdWake     time.Duration `help:"Time between two polls of a sender while its relay serves the herd."`
	HostPause    time.Duration `help:"Replace the faults with a host that reconnects after this time."`
	Trace        bool          `help:"Print each viewer's impairments."`
}

func main() {
	var o options
	policy := playout.DefaultPolicy()
	kong.Parse(&o, kong.Vars{
		"TargetDelay": policy.TargetDelay.String(), "MaxStretch": fmt.Sprint(policy.MaxStretch),
		"MaxExcess": policy.MaxExcess.String(), "MaxFetchWait": policy.MaxFetchWait.String(),
	}).FatalIfErrorf(o.runTrials())
}

func (o *options) runTrials() error {
	file, err := scenario.Load(o.Links)
	if err != nil {
		return err
	}
	generations := []mediasim.Generation{{
		End: 2 * time.Minute, GOPs: []time.Duration{o.GOP}, Audio: !o.NoAudio,
		Renditions: []mediasim.Rendition{{Kbps: o.Kbps, KeyframeBytes: 1000 * o.KeyframeKB}},
	}}
	if o.HostPause > 0 {
		generations = append(generations, generations[0])
		generations[0].End, generations[1].Start = o.hostReturnTime()-o.HostPause, o.hostReturnTime()
	}
	show := mediasim.NewShow(generations...)
	results := make([]*mediasim.Result, o.Trials)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		group.Go(func() error {
			results[index] = mediasim.RunTrial(o.drawTrial(o.Seed+uint64(index), show, file.Links))
			return results[index].Err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	o.printSummary(results)
	return nil
}

func (o *options) hostReturnTime() time.Duration { return 3*o.GOP + quietDuration + o.HostPause }

// drawClass draws by share among the classes that are eligible.
func drawClass(random *rand.Rand, classes []scenario.Link, isEligible func(*scenario.Link) bool) *scenario.Link {
	drawn, totalShare := &classes[0], 0.0
	for index := range classes {
		if class := &classes[index]; isEligible(class) {
			totalShare += class.Share
			if random.Float64()*totalShare < class.Share {
				drawn = class
			}
		}
	}
	return drawn
}

func (o *options) drawTrial(seed uint64, show *mediasim.Show, classes []scenario.Link) mediasim.Trial {
	random := rand.New(rand.NewPCG(seed, 1))
	class := drawClass(random, classes, func(c *scenario.Link) bool { return o.Class == "" || c.Name == o.Class })
	trial := mediasim.Trial{
		Seed: seed, Show: show, Link: class.DrawParameters(random), UsesOnFrame: o.OnFrame,
		JoinTime: 2*o.GOP + time.Duration(random.Int64N(int64(o.GOP))).Truncate(time.Millisecond),
		Fault:    mediasim.Fault{Crash: true},
		Policy: playout.Policy{
			TargetDelay: o.TargetDelay, MaxStretch: o.MaxStretch, MaxExcess: o.MaxExcess, MaxFetchWait: o.MaxFetchWait,
		},
	}
	if seed%2 == 0 && o.HerdDelay == 0 {
		other := drawClass(random, classes, func(c *scenario.Link) bool { return c.Access != class.Access })
		trial.Fault = mediasim.Fault{
			Gap:         scenario.Range{50, 1000}.DrawMilliseconds(random),
			NotifyDelay: scenario.Range{0, 300}.DrawMilliseconds(random),
			NewLink:     new(other.DrawParameters(random)),
		}
	}
	trial.Fault.Time = trial.JoinTime + quietDuration + time.Duration(random.Int64N(int64(o.GOP)))
	trial.Fault.HerdDelay = time.Duration(random.Float64() * float64(o.HerdDelay))
	if o.HerdDelay > 0 {
		trial.CreditSize = 1000 * o.KeyframeKB * 4 / 3
		trial.Fault.HerdWakeInterval = o.HerdWake
	}
	if o.HostPause > 0 {
		trial.Fault = mediasim.Fault{Time: o.hostReturnTime()}
	}
	trial.EndTime = trial.Fault.Time + faultDuration
	return trial
}

func (o *options) printSummary(results []*mediasim.Result) {
	var firstFrames, settleTimes, startDelays, delays, recoveries, resettleTimes []time.Duration
	var totals experience.Totals
	var freezePercent float64
	glitchCounts, faultCounts := map[bool]float64{}, map[bool]float64{}
	for _, r := range results {
		firstFrames = append(firstFrames, r.GetFirstFrameTime())
		settleTimes = append(settleTimes, min(r.Experience.FindSettleTime(r.JoinTime), r.EndTime)-r.JoinTime)
		recoveries = append(recoveries, r.GetRecoveryTime(r.Fault.Time+r.Fault.Gap))
		returnTime := r.Fault.Time + r.Fault.Gap
		resettleTimes = append(resettleTimes, min(r.Experience.FindResettleTime(returnTime), r.EndTime)-returnTime)
		faultCounts[r.Fault.Crash]++
		freezePercent += r.GetFreezePercent(r.Video) / float64(len(results))
		totals.AddResult(&r.Experience, experience.Interval{End: r.Fault.Time}, nil)
		for moment, delay := range r.Experience.SampleLiveDelays(experience.Interval{End: r.Fault.Time}) {
			switch (moment - r.JoinTime).Truncate(time.Second) {
			case mediasim.SettleTime:
				startDelays = append(startDelays, delay)
			case quietDuration - time.Second:
				delays = append(delays, delay)
			}
		}
		event := experience.Interval{Start: r.Fault.Time, End: r.Fault.Time + r.Fault.Gap + experience.EventWindow}
		if r.Experience.FindImpairedInstant(event) != experience.Never {
			glitchCounts[r.Fault.Crash]++
		}
		if o.Trace {
			fmt.Println("seed", r.Seed, "rtt", r.Link.RTT, "join", r.JoinTime, "first", r.GetFirstFrameTime(),
				"settled", settleTimes[len(settleTimes)-1].Milliseconds(), "fault", r.Fault.Time,
				(r.Fault.Gap + r.Fault.NotifyDelay).Milliseconds(), r.Experience.Impairments)
		}
	}
	fmt.Printf("first %s settled %s delay_5s %s delay_20s %s ", formatQuantiles(firstFrames, 50, 99),
		formatQuantiles(settleTimes, 50, 95), formatQuantiles(startDelays, 50, 80, 95), formatQuantiles(delays, 50, 95))
	fmt.Printf("impaired %.2f%% crash %.1f%% switch %.1f%% freeze %.2f%% recovery %s resettled %s\n",
		totals.ImpairedPercent(), 100*glitchCounts[true]/faultCounts[true], 100*glitchCounts[false]/faultCounts[false],
		freezePercent, formatQuantiles(recoveries, 95, 99), formatQuantiles(resettleTimes, 50, 95))
}

// formatQuantiles returns milliseconds.
func formatQuantiles(values []time.Duration, percents ...int) string {
	slices.Sort(values)
	var quantiles []int64
	for _, percent := range percents {
		quantiles = append(quantiles, values[(len(values)-1)*percent/100].Milliseconds())
	}
	return fmt.Sprint(quantiles)
}
