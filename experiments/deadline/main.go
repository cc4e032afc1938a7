// Command deadline measures a show's presentation delay against impaired seconds, noticed network switches, bitrate and
// sends, in virtual time. docs/playback.md has its results.
package main

import (
	"cmp"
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
	"github.com/liverelay/liverelay/internal/media"
)

const (
	watchDuration     = 70 * time.Second
	deadlineTolerance = 50 * time.Millisecond
	// mediaByteRate is that of the top rendition and the audio.
	mediaByteRate = 2_064_000 / 8
)

type options struct {
	Links    string `default:"../scenarios/auction.toml" help:"Scenario file with the link classes."`
	Delays   []int  `default:"0,300,400,500,700,1000" help:"Presentation delays in ms. 0 is a show without a deadline."`
	Trials   int    `default:"40" help:"Viewers per link class."`
	Seed     uint64 `default:"1"`
	Classes  bool   `help:"Also print one row per link class."`
	NoLadder bool   `help:"Send only the top rendition."`
}

type sample struct{ value, weight float64 }

// summary holds sums that are weighted by the classes' shares.
type summary struct {
	delays                                                               []sample
	weight, impaired, onDeadline, noticed, kbps, egress, sends, silences float64
	impairedByCause                                                      [experience.CauseCount]float64
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.runDelays())
}

// buildShows returns the show of scenarios/auction.toml as relays in the origin's region and in two others get it.
func (o *options) buildShows() (shows []*mediasim.Show) {
	renditions := []mediasim.Rendition{
		{Kbps: 2000, KeyframeBytes: 60_000}, {Kbps: 800, KeyframeBytes: 24_000},
		{Kbps: 250, KeyframeBytes: 8000, GOP: time.Second / 2},
	}
	if o.NoLadder {
		renditions = renditions[:1]
	}
	show := mediasim.NewShow(mediasim.Generation{End: 130 * time.Second, GOPs: []time.Duration{time.Second}, Audio: true, Renditions: renditions})
	for index, backbone := range []time.Duration{0, 0, 0, 30 * time.Millisecond, 65 * time.Millisecond} {
		shows = append(shows, show.WithUpstreamDelay(newUpstream(o.Seed+uint64(index), backbone)))
	}
	return shows
}

// newUpstream models a host's uplink of 8 Mbit/s with an RTT of 50 ms and 0.5% loss, and two hops between relays.
func newUpstream(seed uint64, backbone time.Duration) func(*media.Frame, time.Duration) time.Duration {
	const rtt, byteTime, lossRate, packetSize = 50 * time.Millisecond, 1050 * time.Nanosecond, 0.005, 1180
	const lossDetectionTime, wakeInterval = 25 * time.Millisecond, 16 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 2))
	var idleTime time.Duration
	return func(frame *media.Frame, captureTime time.Duration) time.Duration {
		idleTime = max(idleTime, captureTime) + time.Duration(len(frame.Data))*byteTime
		var repairTime time.Duration
		for range len(frame.Data)/packetSize + 1 {
			for delay := lossDetectionTime + rtt; random.Float64() < lossRate; delay += lossDetectionTime + rtt {
				repairTime = max(repairTime, delay)
			}
		}
		arrivalTime := idleTime + rtt/2 + repairTime + backbone + wakeInterval/2
		return arrivalTime.Truncate(wakeInterval) + wakeInterval - captureTime
	}
}

// drawTrial ends the watched time with a change between Wi-Fi and a cellular link.
func drawTrial(seed uint64, show *mediasim.Show, class *scenario.Link, classes []scenario.Link) mediasim.Trial {
	random := rand.New(rand.NewPCG(seed, 1))
	trial := mediasim.Trial{
		Seed: seed, Show: show, Link: class.DrawParameters(random), WakeInterval: 16 * time.Millisecond,
		DecodeTime: 25 * time.Millisecond, JoinTime: scenario.Range{4000, 44_000}.DrawMilliseconds(random).Truncate(time.Millisecond), CreditSize: 80_000,
	}
	other := &classes[max(slices.IndexFunc(classes, func(l scenario.Link) bool { return l.Access != class.Access }), 0)]
	trial.Fault = mediasim.Fault{
		Time: trial.JoinTime + mediasim.SettleTime + watchDuration, NewLink: new(other.DrawParameters(random)),
		Gap: scenario.Range{50, 1000}.DrawMilliseconds(random), NotifyDelay: scenario.Range{0, 300}.DrawMilliseconds(random),
	}
	trial.EndTime = trial.Fault.Time + trial.Fault.Gap + experience.EventWindow
	return trial
}

func (o *options) runDelays() error {
	file, err := scenario.Load(o.Links)
	if err != nil {
		return err
	}
	shows := o.buildShows()
	fmt.Println("| Setting | Delay p50 / p95, ms | On the deadline, % | Impaired, % | Notice a switch, % | Video, kbit/s | Egress | Sends/s | Silences/h |")
	for _, delayMillis := range o.Delays {
		delay := time.Duration(delayMillis) * time.Millisecond
		var mix summary
		for index := range file.Links {
			class := &file.Links[index]
			results := make([]*mediasim.Result, o.Trials)
			var group errgroup.Group
			group.SetLimit(runtime.GOMAXPROCS(0))
			for trialIndex := range results {
				trial := drawTrial(o.Seed+uint64(1000*index+trialIndex), shows[trialIndex%len(shows)], class, file.Links)
				trial.GetPresentationDelay = func(time.Duration) time.Duration { return delay }
				group.Go(func() error {
					results[trialIndex] = mediasim.RunTrial(trial)
					return results[trialIndex].Err
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
			var row summary
			for _, result := range results {
				row.addResult(result, delay, class.Share)
				mix.addResult(result, delay, class.Share)
			}
			if o.Classes {
				fmt.Printf("| %-10s %s%s\n", class.Name, row.formatColumns(), row.formatCauses())
			}
		}
		fmt.Printf("| %-10d %s\n", delayMillis, mix.formatColumns())
	}
	return nil
}

func (s *summary) addResult(r *mediasim.Result, delay time.Duration, weight float64) {
	window := experience.Interval{Start: r.JoinTime + mediasim.SettleTime, End: r.Fault.Time}
	var totals experience.Totals
	totals.AddResult(&r.Experience, window, nil)
	s.weight += weight
	s.impaired += weight * totals.ImpairedPercent()
	s.kbps += weight * totals.VideoKbps()
	for cause, duration := range totals.ImpairedByCause {
		s.impairedByCause[cause] += weight * 100 * duration.Seconds() / totals.Watched.Seconds()
	}
	var frameCount, timelyCount float64
	for _, render := range r.Video {
		if window.Start <= render.Time && render.Time < window.End {
			s.delays = append(s.delays, sample{(render.Time - render.CaptureTime).Seconds() * 1000, weight})
			if frameCount++; (render.Time - render.CaptureTime - delay).Abs() <= deadlineTolerance {
				timelyCount++
			}
		}
	}
	s.onDeadline += weight * 100 * timelyCount / max(frameCount, 1)
	steadySeconds := (r.EndTime - window.Start).Seconds()
	s.egress += weight * float64(r.SteadyCost.ByteCount) / steadySeconds / mediaByteRate
	s.sends += weight * float64(r.SteadyCost.SendCount) / steadySeconds
	s.silences += weight * float64(max(r.SilenceCount-1, 0)) / (r.EndTime - r.JoinTime).Hours()
	if r.Experience.FindImpairedInstant(experience.Interval{Start: window.End, End: r.EndTime}) != experience.Never {
		s.noticed += weight * 100
	}
}

func (s *summary) formatColumns() string {
	slices.SortFunc(s.delays, func(first, second sample) int { return cmp.Compare(first.value, second.value) })
	return fmt.Sprintf("| %.0f / %.0f | %.1f | %.2f | %.0f | %.0f | %.2f | %.0f | %.0f |", s.findQuantile(0.5), s.findQuantile(0.95),
		s.onDeadline/s.weight, s.impaired/s.weight, s.noticed/s.weight, s.kbps/s.weight, s.egress/s.weight, s.sends/s.weight, s.silences/s.weight)
}

func (s *summary) formatCauses() (text string) {
	for cause, sum := range s.impairedByCause {
		if sum > s.impaired/10 {
			text += fmt.Sprintf(" %v %.2f", experience.Cause(cause), sum/s.weight)
		}
	}
	return text
}

// findQuantile requires sorted delays.
func (s *summary) findQuantile(quantile float64) float64 {
	var remainingWeight float64
	for _, delay := range s.delays {
		remainingWeight += quantile * delay.weight
	}
	for _, delay := range s.delays {
		if remainingWeight -= delay.weight; remainingWeight <= 0 {
			return delay.value
		}
	}
	return 0
}
