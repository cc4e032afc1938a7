package sessionlog

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/support/deque"
	"github.com/liverelay/liverelay/internal/support/expiring"
	"github.com/liverelay/liverelay/internal/support/logwriter"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// FinalReportTimeout is how long an ended session's record waits for the viewer's last report before it is logged.
	FinalReportTimeout = 3 * time.Second
	flushInterval      = 100 * time.Millisecond
	// maxPendingCount is over FinalReportTimeout of 10,000 ends a second.
	maxPendingCount = 1 << 15
	// The history has two parts, so that a surge of viewers who leave at once displaces no session that has stalled or
	// has lasted for maxBriefDuration.
	maxBriefDuration = 30 * time.Second
	maxBriefCount    = 1 << 12
	maxRetainedCount = 1 << 15

	maxAttributeCount = 24
	// recordsPerYield take about 0.3 ms to format.
	recordsPerYield = 64
)

// Entry is the record of an ended session.
type Entry struct {
	// record.Playback and isFinal are guarded by Log.mutex. The other fields never change.
	record   Record
	isFinal  bool
	deadline time.Time
}

// Log holds a relay's ended sessions. It is safe for concurrent use, and only Run and Flush wait for the logger.
type Log struct {
	logger       *slog.Logger
	metrics      playbackMetrics
	droppedCount prometheus.Counter
	hasPending   chan struct{}

	mutex sync.Mutex
	// Each queue is oldest first.
	pending, brief, retained deque.Deque[*Entry]
	// finalEntries indexes brief and retained. corrections wait for records that are not yet final.
	finalEntries map[recordKey]*Entry
	corrections  expiring.Table[*Playback]
}

// New returns an empty Log.
func New(registerer prometheus.Registerer, logger *slog.Logger) *Log {
	factory := metric.NewFactory(registerer)
	return &Log{
		logger:  logger,
		metrics: newPlaybackMetrics(factory),
		droppedCount: factory.NewCounter("liverelay_dropped_session_records_total",
			"Ended sessions without a record, because too many ended at once."),
		hasPending:   make(chan struct{}, 1),
		finalEntries: map[recordKey]*Entry{},
	}
}

// AddRecord takes the record of a session that has ended at now.
func (l *Log) AddRecord(now time.Time, record Record) *Entry {
	entry := &Entry{record: record, deadline: now.Add(FinalReportTimeout)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending.Len() == maxPendingCount {
		l.droppedCount.Inc()
		entry.isFinal = true
		return entry
	}
	l.pending.PushBack(entry)
	select {
	case l.hasPending <- struct{}{}:
	default:
	}
	return entry
}

// MergeFinalReport is MergeReport for an ended session. It does nothing once entry has been logged.
func (l *Log) MergeFinalReport(entry *Entry, report Playback) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record := &entry.record; !entry.isFinal {
		l.MergeReport(&record.Playback, report, record.EndTime.Sub(record.StartTime)+record.MaxEarlierTime)
	}
}

// VisitRecords calls visit with each ended session of the history. visit must not retain its argument.
func (l *Log) VisitRecords(visit func(*Record)) {
	var record Record
	for _, entry := range l.listEntries() {
		l.mutex.Lock()
		record = entry.record
		l.mutex.Unlock()
		visit(&record)
	}
}

func (l *Log) listEntries() []*Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := make([]*Entry, 0, l.retained.Len()+l.brief.Len()+l.pending.Len())
	for _, queue := range []*deque.Deque[*Entry]{&l.retained, &l.brief, &l.pending} {
		for index := range queue.Len() {
			entries = append(entries, *queue.At(index))
		}
	}
	return entries
}

// Run logs each record after FinalReportTimeout, until ctx ends. It sleeps while no record is pending.
func (l *Log) Run(ctx context.Context) {
	var timer <-chan time.Time
	for hasPending := l.hasPending; ; {
		select {
		case <-ctx.Done():
			return
		case <-hasPending:
		case <-timer:
		}
		if l.logDueRecords(time.Now()) {
			hasPending, timer = nil, periodic.After(flushInterval)
		} else {
			hasPending, timer = l.hasPending, nil
		}
	}
}

// Flush logs all pending records at once.
func (l *Log) Flush() { l.logDueRecords(time.Now().Add(FinalReportTimeout)) }

func (l *Log) logDueRecords(now time.Time) (hasPending bool) {
	ctx, handler := logwriter.WithoutFlush(context.Background()), l.logger.Handler()
	var attributes [maxAttributeCount]slog.Attr
	for count := 1; ; count++ {
		record, hasPending := l.finalizeOldest(now)
		if record == nil {
			return hasPending
		}
		if handler.Enabled(ctx, slog.LevelInfo) {
			line := slog.NewRecord(record.EndTime, slog.LevelInfo, "viewer session ended", 0)
			line.AddAttrs(record.appendAttributes(attributes[:0])...)
			_ = handler.Handle(ctx, line) // As in slog.Logger, a failed write has nowhere to be reported.
		}
		if count%recordsPerYield == 0 {
			runtime.Gosched() // A shard may be waiting for this processor.
		}
	}
}

// finalizeOldest moves the oldest pending record to the history and returns it, or returns nil unless it is due.
func (l *Log) finalizeOldest(now time.Time) (record *Record, hasPending bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending.Len() == 0 || now.Before((*l.pending.At(0)).deadline) {
		return nil, l.pending.Len() > 0
	}
	entry := l.pending.PopFront()
	l.markFinal(entry)
	record = &entry.record
	queue, maxCount := &l.retained, maxRetainedCount
	if record.Playback.FreezeTime == 0 && record.EndTime.Sub(record.StartTime) < maxBriefDuration {
		queue, maxCount = &l.brief, maxBriefCount
	}
	if queue.Len() == maxCount {
		delete(l.finalEntries, queue.PopFront().record.getKey())
	}
	queue.PushBack(entry)
	return record, l.pending.Len() > 0
}
