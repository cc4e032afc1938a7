// Command congestion runs a scenario's links and first encoder in virtual time, with their shared bottlenecks.
// journal/congestion-control.md has its results.
package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/mediasim"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/native/sender"
)

const (
	firstJoinTime = 5 * time.Second
	joinDuration  = 15 * time.Second
	endTime       = 80 * time.Second
	// The row "uplink" limits the relay's egress to uplinkFactor times the top rendition for each viewer.
	uplinkFactor   = 0.7
	uplinkDuration = 25 * time.Second
	uplinkQueue    = 50 * time.Millisecond
)

type options struct {
	Scenario    string        `default:"../scenarios/cellular.toml"`
	Row         string        `help:"Run only this link class, or uplink."`
	Viewers     int           `default:"100" help:"Viewers per row."`
	Seed        uint64        `default:"1"`
	UplinkStart time.Duration `default:"30s" help:"When the limit of the row uplink begins."`
	Trace       int           `default:"-1" help:"Print the estimates and impairments of the viewer with this index."`
}

// row is the viewers of one line of output. Those of a group share a bottleneck, unless the group has only one.
type row struct {
	name        string
	share       float64
	groups      [][]mediasim.Trial
	bottlenecks []*link.Bottleneck
	window      experience.Interval
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.runRows())
}

func buildShow(encoder *scenario.Encoder) *mediasim.Show {
	middle := func(r scenario.Range) float64 { return (r[0] + r[1]) / 2 }
	generation := mediasim.Generation{
		End: endTime, Audio: true, GOPs: []time.Duration{time.Duration(middle(encoder.GOPS) * float64(time.Second))},
	}
	top := scenario.Rendition{Kbps: encoder.Kbps, KeyframeKB: encoder.KeyframeKB}
	for _, r := range append([]scenario.Rendition{top}, encoder.Renditions...) {
		generation.Renditions = append(generation.Renditions, mediasim.Rendition{
			Kbps: int(middle(r.Kbps)), KeyframeBytes: int(1000 * middle(r.KeyframeKB)),
		})
	}
	return mediasim.NewShow(generation)
}

func (o *options) buildRows(file *scenario.Scenario) (rows []row) {
	random := rand.New(rand.NewPCG(o.Seed, 1))
	show := buildShow(&file.Encoders[0])
	drawTrial := func(class *scenario.Link) mediasim.Trial {
		return mediasim.Trial{
			Seed: random.Uint64(), Show: show, Link: class.DrawParameters(random), EndTime: endTime,
			JoinTime: firstJoinTime + time.Duration(random.Int64N(int64(joinDuration))).Truncate(time.Millisecond),
		}
	}
	var mix []mediasim.Trial
	for _, class := range file.Links {
		r := row{name: class.Name, share: class.Share, window: experience.Interval{End: endTime}}
		groupSize := max(class.Cell.Viewers, 1)
		for range o.Viewers / groupSize {
			var cell *link.Bottleneck
			if class.Cell.Viewers > 0 {
				cell = class.Cell.DrawBottleneck(mediasim.WallTime(0), random)
				r.bottlenecks = append(r.bottlenecks, cell)
			}
			group := make([]mediasim.Trial, groupSize)
			for index := range group {
				group[index] = drawTrial(&class)
				group[index].Link.Cell = cell
			}
			r.groups = append(r.groups, group)
		}
		rows = append(rows, r)
		for range int(class.Share * float64(o.Viewers)) {
			mix = append(mix, drawTrial(&class))
		}
	}
	kbps := uplinkFactor * file.Encoders[0].Kbps[0] * float64(len(mix))
	uplink := link.NewBottleneck(mediasim.WallTime(o.UplinkStart), kbps, int(125*kbps*uplinkQueue.Seconds()))
	for index := range mix {
		mix[index].Uplink = mediasim.Uplink{Bottleneck: uplink, Start: o.UplinkStart, End: o.UplinkStart + uplinkDuration}
	}
	return append(rows, row{
		name: "uplink", groups: [][]mediasim.Trial{mix}, bottlenecks: []*link.Bottleneck{uplink},
		window: experience.Interval{Start: o.UplinkStart, End: endTime},
	})
}

func (o *options) runRows() error {
	file, err := scenario.Load(o.Scenario)
	if err != nil {
		return err
	}
	var impairedPercent, videoKbps float64
	for _, r := range o.buildRows(file) {
		if o.Row != "" && r.name != o.Row {
			continue
		}
		if size := len(r.groups[0]); o.Trace >= 0 {
			r.groups[o.Trace/size][o.Trace%size].OnPoll = newTracer()
		}
		results := make([][]*mediasim.Result, len(r.groups))
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for index, group := range r.groups {
			workers.Go(func() (err error) {
				results[index] = mediasim.RunGroup(group)
				for _, result := range results[index] {
					err = errors.Join(err, result.Err)
				}
				return err
			})
		}
		if err := workers.Wait(); err != nil {
			return err
		}
		totals := o.printRow(&r, slices.Concat(results...))
		impairedPercent += r.share * totals.ImpairedPercent()
		videoKbps += r.share * totals.VideoKbps()
	}
	fmt.Printf("%-13s impaired %5.2f%% video %4.0f\n", "all", impairedPercent, videoKbps)
	return nil
}

func newTracer() func(time.Duration, *sender.Sender, *receiver.Receiver) {
	const interval = 250 * time.Millisecond
	var nextTime time.Duration
	var previous sender.Statistics
	return func(now time.Duration, s *sender.Sender, r *receiver.Receiver) {
		if now < nextTime {
			return
		}
		nextTime = now.Truncate(interval) + interval
		current := s.GetStatistics()
		fmt.Printf("%.2f track %d estimate %d sent %.0f lost %d buffer %d\n", now.Seconds(), current.VideoTrack,
			current.Bitrate/1000, float64(current.ByteCount-previous.ByteCount)/125/interval.Seconds(),
			current.LostPacketCount-previous.LostPacketCount, r.BufferLevel(mediasim.WallTime(now)).Milliseconds())
		previous = current
	}
}

func (o *options) printRow(r *row, results []*mediasim.Result) (totals experience.Totals) {
	var settleTimes, delays []time.Duration
	var steady experience.Totals
	var egress int
	for index, result := range results {
		totals.AddResult(&result.Experience, r.window, nil)
		steadyWindow := experience.Interval{Start: result.JoinTime + mediasim.SettleTime, End: endTime}
		steady.AddResult(&result.Experience, steadyWindow, nil)
		egress += result.SteadyCost.ByteCount
		settleTimes = append(settleTimes, min(result.Experience.FindSettleTime(result.JoinTime), endTime)-result.JoinTime)
		for _, delay := range result.Experience.SampleLiveDelays(steadyWindow) {
			delays = append(delays, delay)
		}
		if index == o.Trace {
			fmt.Println(result.Experience.Impairments)
		}
	}
	loads := []float64{0}
	for _, bottleneck := range r.bottlenecks {
		loads = append(loads, bottleneck.LoadRatios()...)
	}
	if o.Trace >= 0 {
		fmt.Printf("%.2f\n", loads[:min(len(loads), int(endTime/time.Second))])
	}
	fmt.Printf("%-13s impaired %5.2f%% video %4.0f stall %4.0f audio %4.0f egress/video %.2f",
		r.name, totals.ImpairedPercent(), totals.VideoKbps(), totals.StallMsPerMinute(), totals.AudioDamageMsPerMinute(),
		float64(egress)/float64(steady.VideoBytes))
	fmt.Printf(" p95: load %.2f settled %d delay %d;",
		findP95(loads), findP95(settleTimes).Milliseconds(), findP95(delays).Milliseconds())
	for cause, duration := range totals.ImpairedByCause {
		if percent := 100 * duration.Seconds() / totals.Watched.Seconds(); percent >= 0.2 {
			fmt.Printf(" %.9s %.1f", experience.Cause(cause), percent)
		}
	}
	fmt.Println()
	return totals
}

func findP95[Number float64 | time.Duration](values []Number) Number {
	slices.Sort(values)
	return values[len(values)*95/100]
}
