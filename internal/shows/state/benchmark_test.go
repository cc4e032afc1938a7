package state

import (
	"flag"
	"io"
	"runtime/metrics"
	"strconv"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

var cueDuration = flag.Duration("cue-duration", 45*time.Minute, "the last part of BenchmarkMarketplace's day, which has cues")

// BenchmarkMarketplace decodes and applies a day of the target's commands: 100,000 shows whose events nobody delivers,
// and 5,000 keyed cues a second on the 20,000 that are live. It takes a snapshot every 10 minutes. The cues' IDs reach
// their limit after 42 minutes, so a longer -cue-duration only shows that the memory stays the same.
func BenchmarkMarketplace(b *testing.B) {
	const liveShowCount, cueInterval, showInterval = 20_000, second / 5000, 24 * hour / 80_000
	for range b.N {
		r := newTestRegistry(b)
		reports, showCount := make([]succession.Report, liveShowCount), 0
		replaceShow := func() {
			report := &reports[showCount%liveShowCount]
			if report.Show != "" {
				r.apply(Command{Show: report.Show, End: &succession.End{Time: r.now}})
				r.setStatus(1, report, succession.StatusClosed)
			}
			*report = r.makeReport(succession.TokenDigest(showCount))
			report.Show, report.Publisher.Subject = "show-"+strconv.Itoa(showCount), "seller-"+strconv.Itoa(showCount)
			r.report(1, *report)
			showCount++
		}
		for range liveShowCount {
			replaceShow()
		}
		for range (24*hour - cueDuration.Microseconds()) / showInterval {
			r.advance(showInterval)
			replaceShow()
		}
		b.ResetTimer()
		var peakSize, peakLiveSize, snapshotSize uint64
		var longestPause time.Duration
		cueCount := cueDuration.Microseconds() / cueInterval
		added := cue.Cue{Key: "bid", Data: []byte(`{"amount":1250,"bidder":"user-4711","lot":"A12","closes_ms":1799584054000}`), Expiry: 600_000}
		for index := range cueCount {
			r.now += cueInterval
			added.ID = "bid-" + strconv.FormatInt(index, 10)
			// Half of the cues go to 100 shows.
			show := reports[index/2*7919%[]int64{100, liveShowCount}[index%2]].Show
			if refusal := r.apply(Command{Show: show, PostCue: &added}).Refusal; refusal != nil {
				b.Fatalf("cue %d: %+v", index, refusal)
			}
			if index%(showInterval/cueInterval) == 0 {
				replaceShow()
			}
			if index%500 == 0 && r.IsDeadlineDue(r.now) {
				r.apply(Command{AdvanceTime: true})
			}
			if (cueCount-1-index)%(10*minute/cueInterval) == 0 {
				startTime := time.Now()
				write := r.Snapshot()
				longestPause, snapshotSize = max(longestPause, time.Since(startTime)), measureSnapshot(b, write)
			}
			if index%50_000 == 0 {
				size, liveSize := measureMemory()
				peakSize, peakLiveSize = max(peakSize, size), max(peakLiveSize, liveSize)
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(cueCount), "ns/cue")
		b.ReportMetric(float64(showCount), "shows")
		b.ReportMetric(float64(peakSize>>20), "peak-MiB")
		b.ReportMetric(float64(peakLiveSize>>20), "live-MiB")
		b.ReportMetric(float64(snapshotSize>>20), "snapshot-MiB")
		b.ReportMetric(longestPause.Seconds()*1000, "snapshot-pause-ms")
	}
}

type countingWriter uint64

func (w *countingWriter) Write(data []byte) (int, error) {
	*w += countingWriter(len(data))
	return len(data), nil
}

func measureSnapshot(b *testing.B, write func(io.Writer) error) uint64 {
	var size countingWriter
	if err := write(&size); err != nil {
		b.Fatal(err)
	}
	return uint64(size)
}

// measureMemory returns what the runtime holds of the operating system's memory, and the live heap.
func measureMemory() (size, liveSize uint64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64(), samples[2].Value.Uint64()
}
