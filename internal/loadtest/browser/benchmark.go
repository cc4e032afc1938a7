package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// trial is one measurement on one drawn link.
type trial struct {
	*Testbed
	ctx        context.Context
	parameters link.Parameters
	seed       uint64
}

// measurements return milliseconds: the time to the first frame for a join, and otherwise the freeze.
var measurements = map[string]func(trial) (float64, error){
	"join-cold":      func(t trial) (float64, error) { return t.measureJoin(false, "") },
	"join-warm":      func(t trial) (float64, error) { return t.measureJoin(false, `fetch("/v1/shows/demo/whep")`) },
	"join-prepared":  func(t trial) (float64, error) { return t.measureJoin(false, "probe.player.prepare()") },
	"crash":          func(t trial) (float64, error) { return t.measureRecovery(true, t.killRelay) },
	"crash-https":    func(t trial) (float64, error) { return t.measureRecovery(false, t.killRelay) },
	"network-change": func(t trial) (float64, error) { return t.measureRecovery(true, t.changeNetwork) },
}

func (t trial) measureJoin(preparesRecovery bool, setupScript string) (float64, error) {
	if err := t.CreatePlayer(preparesRecovery); err != nil {
		return 0, err
	}
	t.Bridge.SwitchNetwork(t.parameters, t.seed)
	// The delay spreads the joins over the keyframe interval.
	if err := errors.Join(t.Page.Run(setupScript), t.Page.Run(fmt.Sprintf("probe.sleep(%d)", 50+t.seed%2000))); err != nil {
		return 0, err
	}
	return Evaluate[float64](t.Page, "probe.measureFirstFrame()")
}

func (t trial) measureRecovery(preparesRecovery bool, injectFault func() error) (float64, error) {
	if _, err := t.measureJoin(preparesRecovery, ""); err != nil {
		return 0, err
	}
	if err := t.Page.Run(fmt.Sprintf("probe.markFault(%t)", preparesRecovery)); err != nil {
		return 0, err
	}
	if err := injectFault(); err != nil {
		return 0, err
	}
	return Evaluate[float64](t.Page, "probe.measureFreeze()")
}

func (t trial) killRelay() error {
	relay, err := t.FindPlayerRelay()
	if err == nil {
		relay.Kill()
	}
	return err
}

func (t trial) changeNetwork() error {
	t.Bridge.SwitchNetwork(t.parameters, ^t.seed)
	return t.Page.Run("probe.player.notifyNetworkChange()")
}

// BenchmarkOptions selects what RunBenchmark measures.
type BenchmarkOptions struct {
	// Links get trials in proportion to their shares.
	Links        []scenario.Link
	Measurements []string
	TrialCount   int
	Seed         uint64
}

// RunBenchmark writes each result and then the percentiles. A failed trial counts as infinitely slow.
func RunBenchmark(ctx context.Context, testbed *Testbed, options BenchmarkOptions, output io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(testbed.PublishDemo(ctx)) }()
	results := map[string][]float64{}
	for index := range options.TrialCount {
		class, random := selectLink(options.Links, (float64(index)+0.5)/float64(options.TrialCount)), scenario.NewRandom(options.Seed, uint64(index))
		current := trial{testbed, ctx, class.DrawParameters(random), random.Uint64()}
		for _, name := range options.Measurements {
			milliseconds, err := measurements[name](current)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err != nil {
				milliseconds = math.Inf(1)
				fmt.Fprintf(output, "failed: %.200s\n", err)
			}
			results[name] = append(results[name], milliseconds)
			fmt.Fprintf(output, "trial %3d  %-16s RTT %3d ms  %-15s %6.0f ms\n", index+1, class.Name, current.parameters.RTT.Milliseconds(), name, milliseconds)
			if err := errors.Join(testbed.Page.Run("probe.player.stop(), probe.sleep(300)"), testbed.Cluster.Start(ctx)); err != nil {
				return err
			}
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nmeasurement\ttrials\tp50 ms\tp90 ms\tmax ms")
	for _, name := range options.Measurements {
		values := slices.Sorted(slices.Values(results[name]))
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.0f\n", name, len(values), metrics.GetQuantile(values, 0.5), metrics.GetQuantile(values, 0.9), slices.Max(values))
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
