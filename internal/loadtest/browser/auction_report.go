package browser

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
)

// WriteAuctionReport writes the percentiles of MeasureAuction's result. A cue that a viewer has missed counts as
// infinitely late.
func WriteAuctionReport(output io.Writer, viewers []*AuctionViewer, cueCount int) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "measurement\tsamples\tp5 ms\tp50 ms\tp95 ms\tmax ms")
	writeRow := func(name string, values []float64) {
		slices.Sort(values)
		fmt.Fprintf(table, "%s\t%d", name, len(values))
		for _, quantile := range []float64{0.05, 0.5, 0.95, 1} {
			if len(values) > 0 {
				fmt.Fprintf(table, "\t%.0f", metrics.GetQuantile(values, quantile))
			}
		}
		fmt.Fprintln(table)
	}
	for _, first := range viewers {
		if !first.IsBrowser {
			continue
		}
		var delays []float64
		for _, delay := range first.FrameDelays {
			delays = append(delays, 1000*delay.Seconds())
		}
		writeRow("camera to screen, "+first.Name, delays)
		for _, second := range viewers {
			if !second.IsBrowser {
				writeRow("cue, "+first.Name+" against "+second.Name, ListCueSpreads([]*AuctionViewer{first, second}, cueCount))
			}
		}
	}
	writeRow("cue, first to last viewer", ListCueSpreads(viewers, cueCount))
	err := table.Flush()
	for _, viewer := range viewers {
		fmt.Fprintf(output, "%s: %s\n", viewer.Name, viewer.Summary)
	}
	return err
}

// ListCueSpreads returns for each cue the milliseconds from the first of viewers that presented it to the last.
func ListCueSpreads(viewers []*AuctionViewer, cueCount int) (spreads []float64) {
	for number := 1; number <= cueCount; number++ {
		earliest, latest := math.MaxFloat64, 0.0
		for _, viewer := range viewers {
			milliseconds := math.Inf(1)
			if presentationTime, hasFired := viewer.CueTimes[number]; hasFired {
				milliseconds = float64(presentationTime.UnixMicro()) / 1000
			}
			earliest, latest = min(earliest, milliseconds), max(latest, milliseconds)
		}
		spreads = append(spreads, latest-earliest)
	}
	return spreads
}
