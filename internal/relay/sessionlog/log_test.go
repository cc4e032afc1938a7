package sessionlog

import (
	"io"
	"log/slog"
	"math"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/support/logwriter"
	"github.com/liverelay/liverelay/internal/support/metric/metrictest"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func newRecord(show string, duration time.Duration) Record {
	now := time.Now()
	return Record{
		Kind: "sdk", Show: show, SubjectHash: [16]byte{1}, StartTime: now.Add(-duration), EndTime: now,
		Path:     udpio.Path{Remote: netip.MustParseAddrPort("203.0.113.9:50000")},
		Delivery: Delivery{SentPacketCount: 94, LostPacketCount: 2, RTT: 60 * time.Millisecond, LinkBitrate: 4e6},
		Activity: Activity{EndReason: EndLeft},
	}
}

// lineChannel blocks each write until the test receives it.
type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestReportsAreBounded(t *testing.T) {
	log := New(nil, nil)
	var totals Playback
	for _, report := range []Playback{
		{math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MaxUint32, math.MaxInt64}, {time.Second, time.Hour, time.Hour, 1, 0},
		{-1, -1, -1, 0, -1},
	} {
		log.MergeReport(&totals, report, 2*time.Second)
		if expected := (Playback{time.Minute, 2 * time.Second, 2 * time.Second, 20, time.Minute}); totals != expected {
			t.Errorf("totals = %+v after %+v, expected %+v", totals, report, expected)
		}
	}
}

func TestRecordIsLoggedOnceWithItsFinalReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines := make(lineChannel, 2)
		log := New(nil, slog.New(slog.NewTextHandler(lines, nil)))
		go log.Run(t.Context())
		entry := log.AddRecord(time.Now(), newRecord("show", time.Minute))
		time.Sleep(FinalReportTimeout - time.Millisecond)
		log.MergeFinalReport(entry, Playback{FreezeTime: 5 * time.Second, FreezeCount: 19})
		if line := <-lines; !strings.Contains(line, "stall_count=19 stall_ms=5000") {
			t.Errorf("line = %q, expected the final report", line)
		}
		log.MergeFinalReport(entry, Playback{FreezeCount: 20})
		log.Flush()
		var records []Record
		log.VisitRecords(func(record *Record) { records = append(records, *record) })
		if len(lines) != 0 || len(records) != 1 || records[0].Playback.FreezeCount != 19 {
			t.Errorf("%d more lines and records %+v, expected only the logged record", len(lines), records)
		}
	})
}

func TestSurgeOfBriefSessionsDisplacesNoOthers(t *testing.T) {
	log := New(nil, slog.New(slog.DiscardHandler))
	log.MergeFinalReport(log.AddRecord(time.Now(), newRecord("stalled", time.Second)), Playback{FreezeTime: time.Second})
	log.AddRecord(time.Now(), newRecord("long", maxBriefDuration))
	for range 2 * maxRetainedCount {
		log.AddRecord(time.Now(), newRecord("brief", time.Second))
		log.Flush()
	}
	counts := map[string]int{}
	log.VisitRecords(func(record *Record) { counts[record.Show]++ })
	if counts["stalled"] != 1 || counts["long"] != 1 || counts["brief"] != maxBriefCount {
		t.Errorf("counts = %v, expected 1 stalled, 1 long and %d brief sessions", counts, maxBriefCount)
	}
}

func TestBlockedLoggerBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		reader, writer := io.Pipe()
		defer reader.Close()
		log := New(registry, slog.New(slog.NewTextHandler(writer, nil)))
		go log.Run(t.Context())
		log.AddRecord(time.Now(), Record{})
		time.Sleep(2 * FinalReportTimeout)
		for range maxPendingCount + 7 {
			log.AddRecord(time.Now(), Record{})
		}
		if count := metrictest.ReadCounter(t, registry, "liverelay_dropped_session_records_total"); count != 7 {
			t.Errorf("%d records were dropped, expected 7", count)
		}
	})
}

// BenchmarkEndedSession includes the formatting and the copy into the log's buffer, except with the handler "none".
func BenchmarkEndedSession(b *testing.B) {
	output := logwriter.Start(io.Discard, func(int) {})
	defer output.Close()
	for name, handler := range map[string]slog.Handler{
		"none": slog.DiscardHandler, "text": slog.NewTextHandler(output, nil), "json": slog.NewJSONHandler(output, nil),
	} {
		b.Run(name, func(b *testing.B) {
			log, record := New(nil, slog.New(handler)), newRecord("show", time.Second)
			record.Playback = Playback{FirstFrameTime: 150 * time.Millisecond, WatchTime: 800 * time.Millisecond}
			b.ReportAllocs()
			for b.Loop() {
				log.AddRecord(record.EndTime, record)
				log.logDueRecords(record.EndTime.Add(FinalReportTimeout))
			}
		})
	}
}
