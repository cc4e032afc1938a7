// Command sweep simulates many viewers per link class and prints their metrics.
package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/loadtest/mediasim"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/native/sender"
)

type options struct {
	Experiment      string        `arg:"" enum:"join,watch,crash,switch,outage,uplink-outage" help:"One of ${enum}."`
	Links           string        `default:"scenarios/showtime.toml" help:"Scenario file with the link classes, or 'stress'."`
	Show            string        `default:"standard" enum:"standard,audio,long-gop,uneven-gop,large-keyframe,surge,simulcast" help:"One of ${enum}."`
	Trials          int           `default:"300" help:"Viewers per link class."`
	Seed            uint64        `default:"1" help:"Seed of the first viewer."`
	Class           string        `help:"Run only this link class."`
	DisableParity   bool          `help:"Repair by retransmission only."`
	DisableBatching bool          `help:"Send each frame on arrival."`
	WakeInterval    time.Duration `help:"Poll the sender only at multiples of this interval."`
	Trace           bool          `help:"Print each viewer's link, state and metrics."`
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.runSweep())
}

func (o *options) runSweep() error {
	classes := stressLinks
	if o.Links != "stress" {
		file, err := scenario.Load(o.Links)
		if err != nil {
			return err
		}
		classes = file.Links
	}
	generation := mediasim.Generation{
		End: time.Minute, GOPs: []time.Duration{2 * time.Second}, Renditions: []mediasim.Rendition{{Kbps: 2000, KeyframeBytes: 60_000}},
	}
	shows[o.Show](&generation)
	show := mediasim.NewShow(generation)

	columns := listColumns(o.Experiment)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printRow(table, "link", columns, nil)
	all := make([][]sample, len(columns))
	for _, class := range classes {
		if o.Class != "" && class.Name != o.Class {
			continue
		}
		results := make([]*mediasim.Result, o.Trials)
		var group errgroup.Group
		group.SetLimit(8)
		for index := range results {
			group.Go(func() error {
				seed := o.Seed + uint64(index)
				if results[index] = mediasim.RunTrial(o.drawTrial(seed, show, &class, classes)); results[index].Err != nil {
					return fmt.Errorf("link %s, seed %d: %w", class.Name, seed, results[index].Err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		samples := make([][]sample, len(columns))
		for _, result := range results {
			for index, column := range columns {
				values := column.measure(result)
				if o.Trace {
					fmt.Printf("%s seed %d %s %.4g\n", class.Name, result.Seed, column.name, values)
				}
				for _, value := range values {
					samples[index] = append(samples[index], sample{value, class.Share})
					all[index] = append(all[index], sample{value, class.Share})
				}
			}
		}
		printRow(table, class.Name, columns, samples)
	}
	printRow(table, "all", columns, all)
	return table.Flush()
}

func (o *options) drawTrial(seed uint64, show *mediasim.Show, class *scenario.Link, classes []scenario.Link) mediasim.Trial {
	random := rand.New(rand.NewPCG(seed, 1))
	trial := mediasim.Trial{
		Seed: seed, Show: show, Link: class.DrawParameters(random), DisableParity: o.DisableParity, DisableBatching: o.DisableBatching,
		LeaveAtFirstFrame: o.Experiment == "join", JoinTime: time.Duration(2000+random.IntN(10_000)) * time.Millisecond, WakeInterval: o.WakeInterval,
	}
	trial.EndTime = trial.JoinTime + 25*time.Second
	if drawFault := faults[o.Experiment]; drawFault != nil {
		trial.Fault = drawFault(random, trial.Link, drawOtherClass(random, class, classes).DrawParameters(random))
		trial.Fault.Time = trial.JoinTime + time.Duration(6000+random.IntN(2000))*time.Millisecond
		trial.EndTime = trial.Fault.Time + trial.Fault.Gap + 10*time.Second
	}
	if o.Trace && o.Trials == 1 {
		fmt.Printf("%+v\n", trial)
		trial.OnPoll = func(now time.Duration, sender *sender.Sender, receiver *receiver.Receiver) {
			sent, received := sender.GetStatistics(), receiver.Statistics()
			fmt.Printf("%6d ms: %5d kbit/s, track %d, sent %d frames in %d packets, %d lost, %d repairs, %d skips; rendered %d, delay %v, frozen %v\n",
				now.Milliseconds(), sent.Bitrate/1000, sent.VideoTrack, sent.FrameCount, sent.PacketCount, sent.LostPacketCount, sent.RepairPacketCount,
				sent.SkipCount, received.VideoFrameCount, received.BufferDelay.Round(time.Millisecond), received.FreezeDuration)
		}
	}
	return trial
}

// drawOtherClass draws by share among the classes of another access type, and returns class if there is none.
func drawOtherClass(random *rand.Rand, class *scenario.Link, classes []scenario.Link) *scenario.Link {
	drawn, totalShare := class, 0.0
	for index, candidate := range classes {
		if candidate.Access != class.Access {
			if totalShare += candidate.Share; random.Float64()*totalShare < candidate.Share {
				drawn = &classes[index]
			}
		}
	}
	return drawn
}

type sample struct{ value, weight float64 }

// summarize returns the weighted quantile of samples, or their mean if quantile is 0.
func summarize(samples []sample, quantile float64) float64 {
	var totalWeight, sum float64
	for _, s := range samples {
		totalWeight, sum = totalWeight+s.weight, sum+s.weight*s.value
	}
	if quantile > 0 {
		slices.SortFunc(samples, func(first, second sample) int { return cmp.Compare(first.value, second.value) })
		remaining := quantile * totalWeight
		for _, s := range samples {
			if remaining -= s.weight; remaining <= 0 {
				return s.value
			}
		}
	}
	return sum / totalWeight
}

// printRow prints the column names if samples is nil.
func printRow(table *tabwriter.Writer, name string, columns []column, samples [][]sample) {
	row := name
	for index, column := range columns {
		if samples == nil {
			row += "\t" + column.name
		} else {
			row += fmt.Sprintf("\t%.4g", summarize(samples[index], column.quantile))
		}
	}
	fmt.Fprintln(table, row)
}
