package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"syscall"
	"text/tabwriter"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media/source"
)

// trial is one measurement on one drawn link.
type trial struct {
	*Testbed
	parameters link.Parameters
	seed       uint64
}

// measurements return milliseconds: the time to the first frame for a join, and otherwise the freeze.
var measurements = map[string]func(trial) (float64, error){
	"join-cold":      func(t trial) (float64, error) { return t.measureJoin(false, "") },
	"join-warm":      func(t trial) (float64, error) { return t.measureJoin(false, `fetch("/v1/shows/demo/whep")`) },
	"join-prepared":  func(t trial) (float64, error) { return t.measureJoin(false, prepareScript) },
	"crash":          func(t trial) (float64, error) { return t.measureRecovery(true, t.killRelay) },
	"crash-https":    func(t trial) (float64, error) { return t.measureRecovery(false, t.killRelay) },
	"drain":          func(t trial) (float64, error) { return t.measureRecovery(true, t.drainRelay) },
	"network-change": func(t trial) (float64, error) { return t.measureRecovery(true, t.changeNetwork) },
}

const prepareScript = "probe.player.prepare()"

func (t trial) measureJoin(preparesRecovery bool, setupScript string) (float64, error) {
	if err := t.CreatePlayer(preparesRecovery); err != nil {
		return 0, err
	}
	t.Bridge.SwitchNetwork(t.parameters, t.seed)
	// The delay spreads the joins over the keyframe interval.
	delayScript := fmt.Sprintf("probe.sleep(%d)", 50+t.seed%2000)
	if err := errors.Join(t.Page.Run(setupScript), t.Page.Run(delayScript)); err != nil {
		return 0, err
	}
	return Evaluate[float64](t.Page, "probe.measureFirstFrame()")
}

func (t trial) measureRecovery(preparesRecovery bool, injectFault func() error) (float64, error) {
	var setupScript string
	if preparesRecovery {
		setupScript = prepareScript
	}
	if _, err := t.measureJoin(preparesRecovery, setupScript); err != nil {
		return 0, err
	}
	return t.MeasureFreeze(preparesRecovery, injectFault)
}

func (t trial) killRelay() error     { return t.SignalPlayerRelay(syscall.SIGKILL) }
func (t trial) drainRelay() error    { return t.SignalPlayerRelay(syscall.SIGTERM) }
func (t trial) changeNetwork() error { return t.ChangeNetwork(t.parameters, ^t.seed) }

// BenchmarkOptions selects what RunBenchmark measures.
type BenchmarkOptions struct {
	// Links get trials in proportion to their shares.
	Links        []scenario.Link
	Measurements []string
	TrialCount   int
	Seed         uint64
	// Clip is the show. Each testbed plays its own copy.
	Clip *source.Demo
}

// benchmark collects the results of all testbeds.
type benchmark struct {
	BenchmarkOptions
	// mutex guards output and results.
	mutex   sync.Mutex
	output  io.Writer
	results map[string][]float64
}

// RunBenchmark divides the trials among testbeds, and writes each result and then the percentiles. A failed trial
// counts as infinitely slow.
func RunBenchmark(ctx context.Context, testbeds []*Testbed, options BenchmarkOptions, output io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	b := &benchmark{BenchmarkOptions: options, output: output, results: map[string][]float64{}}
	var running sync.WaitGroup
	for firstIndex, testbed := range testbeds {
		go func() { cancel(testbed.PublishClip(ctx, new(*options.Clip))) }()
		running.Go(func() {
			// The show must be live before the first trial.
			_, err := trial{Testbed: testbed}.measureJoin(false, "")
			for index := firstIndex; index < options.TrialCount && err == nil; index += len(testbeds) {
				err = b.runTrial(ctx, testbed, index)
			}
			if err != nil {
				cancel(err)
			}
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return b.writePercentiles()
}

func (b *benchmark) runTrial(ctx context.Context, testbed *Testbed, index int) error {
	class := selectLink(b.Links, (float64(index)+0.5)/float64(b.TrialCount))
	random := scenario.NewRandom(b.Seed, uint64(index))
	current := trial{testbed, class.DrawParameters(random), random.Uint64()}
	for _, name := range b.Measurements {
		milliseconds, measurementErr := measurements[name](current)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		detail, err := Evaluate[string](testbed.Page, "probe.describePhases()")
		if measurementErr != nil {
			milliseconds = math.Inf(1)
			detail = "failed: " + measurementErr.Error()
		}
		b.mutex.Lock()
		b.results[name] = append(b.results[name], milliseconds)
		fmt.Fprintf(b.output, "trial %3d  %-16s RTT %3d ms  %-15s %6.0f ms  %.200s\n",
			index+1, class.Name, current.parameters.RTT.Milliseconds(), name, milliseconds, detail)
		b.mutex.Unlock()
		err = errors.Join(err, testbed.Page.Run("probe.player.stop(), probe.sleep(300)"), testbed.Cluster.Start(ctx))
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) writePercentiles() error {
	table := tabwriter.NewWriter(b.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nmeasurement\ttrials\tp50 ms\tp90 ms\tp99 ms\tmax ms")
	for _, name := range b.Measurements {
		values := slices.Sorted(slices.Values(b.results[name]))
		fmt.Fprintf(table, "%s\t%d", name, len(values))
		for _, quantile := range []float64{0.5, 0.9, 0.99, 1} {
			fmt.Fprintf(table, "\t%.0f", metrics.GetQuantile(values, quantile))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

// selectLink returns the class at quantile of the cumulative shares.
func selectLink(classes []scenario.Link, quantile float64) *scenario.Link {
	for len(classes) > 1 && quantile >= classes[0].Share {
		quantile, classes = quantile-classes[0].Share, classes[1:]
	}
	return &classes[0]
}
