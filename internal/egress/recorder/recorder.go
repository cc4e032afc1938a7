// Package recorder writes the shows that have the setting record to the storage, and announces finished recordings.
package recorder

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// assignmentInterval is well within the 3 s of history with which a new feed starts.
	assignmentInterval = 250 * time.Millisecond
	// handoverTime is how long a server continues with a show that is no longer assigned to it, or whose route is gone.
	// It exceeds the time in which gossip tells the successor.
	handoverTime = 10 * time.Second
	// drainHandoverTime replaces it in a drain, which the other members learn of within a few rounds of gossip.
	drainHandoverTime = 3 * time.Second
	// collectInterval is how often a session takes its frames.
	collectInterval = 250 * time.Millisecond
)

// Role is what a server does for a show.
type Role uint8

// The roles.
const (
	RoleNone Role = iota
	RolePrimary
	RoleStandby
)

// Show is a show with a publisher.
type Show struct {
	Name string
	// HasRecord is the setting of Generation.
	Generation media.Generation
	HasRecord  bool
	// Parent is set if Generation is a guest of that show.
	Parent string
	// IsForeign is true if the servers of another region record it.
	IsForeign bool
}

// Options configures a Recorder.
type Options struct {
	Catalog   *recording.Catalog
	Source    sample.Source
	ListShows iter.Seq[Show]
	FindRole  func(show string) Role
	// FindEndTime returns when an operator has last ended show, or zero.
	FindEndTime func(show string) time.Time
	// AnnounceRecording is repeated until it succeeds, possibly on another server.
	AnnounceRecording func(ctx context.Context, show string, description recording.Description) error

	QueueDirectory string
	MaxQueueSize   int64
	// Retention is how long a recording is kept after its end. 0 is forever.
	Retention  time.Duration
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Recorder runs one server's share of the recordings.
type Recorder struct {
	options     Options
	queue       *queue
	uploadSlots *semaphore.Weighted
	isDraining  atomic.Bool
	// drained is closed once a drain has ended all sessions and uploads.
	drained   chan struct{}
	closeOnce sync.Once
	metrics   struct {
		sessions                                                                         prometheus.Gauge
		uploadedBytes, uploadFailures, droppedSegments, readyEvents, maintenanceFailures prometheus.Counter
	}

	tasks sync.WaitGroup
	// Only Run's goroutine uses the fields below.
	workers      map[string]*worker
	drainEndTime time.Time
}

// New opens the queue.
func New(options Options) (*Recorder, error) {
	segments, err := openQueue(options.QueueDirectory, options.MaxQueueSize)
	if err != nil {
		return nil, err
	}
	r := &Recorder{
		options: options, queue: segments, uploadSlots: semaphore.NewWeighted(maxConcurrentUploads),
		drained: make(chan struct{}), workers: map[string]*worker{},
	}
	factory := metric.NewFactory(options.Registerer)
	r.metrics.sessions = factory.NewGauge("liverelay_egress_recorded_shows", "Shows that this server records, as primary or standby.")
	r.metrics.uploadedBytes = factory.NewCounter("liverelay_egress_uploaded_bytes_total", "Bytes of the segments written to the storage.")
	r.metrics.uploadFailures = factory.NewCounter("liverelay_egress_upload_failures_total", "Uploads that failed, and will be repeated.")
	r.metrics.droppedSegments = factory.NewCounter("liverelay_egress_dropped_segments_total",
		"Segments that this server lost because its queue was full or its disk failed.")
	r.metrics.readyEvents = factory.NewCounter("liverelay_egress_ready_recordings_total", "Recordings that this server has announced as ready.")
	r.metrics.maintenanceFailures = factory.NewCounter("liverelay_egress_maintenance_failures_total",
		"Failed attempts to announce recordings or to apply the retention. They are repeated.")
	factory.AddGaugeFunc("liverelay_egress_queue_bytes", "Bytes of the segments in the disk queue.", func() float64 { return float64(segments.getSize()) })
	factory.NewGauge("liverelay_egress_queue_limit_bytes", "The value of egress.max_queue_mib, in bytes.").Set(float64(options.MaxQueueSize))
	factory.AddGaugeFunc("liverelay_egress_queue_age_seconds", "Age of the oldest segment in the disk queue.", func() (age float64) {
		for _, addTime := range segments.listOldestTimes() {
			age = max(age, time.Since(addTime).Seconds())
		}
		return age
	})
	return r, nil
}

// Run records until ctx ends. It then writes the frames in memory to the queue.
func (r *Recorder) Run(ctx context.Context) {
	defer r.tasks.Wait()
	r.tasks.Go(func() { r.runFinisher(ctx) })
	r.tasks.Go(func() { r.runRetention(ctx) })
	for show := range r.queue.listOldestTimes() {
		r.workers[show] = r.startWorker(ctx, show)
	}
	periodic.Run(ctx, assignmentInterval, func() { r.assignShows(ctx, time.Now()) })
}

func (r *Recorder) assignShows(ctx context.Context, now time.Time) {
	isDraining := r.isDraining.Load()
	if isDraining && r.drainEndTime.IsZero() {
		r.drainEndTime = now.Add(drainHandoverTime)
	}
	for show := range r.options.ListShows {
		running := r.workers[show.Name]
		if show.HasRecord && !show.IsForeign && !isDraining && r.options.FindRole(show.Name) != RoleNone {
			if running == nil {
				running = r.startWorker(ctx, show.Name)
				r.workers[show.Name] = running
			}
			running.stopTime = now.Add(handoverTime)
		} else if running != nil && !show.HasRecord {
			running.stopTime = now
		}
		if running != nil {
			running.listTime = now
			running.generations.addShow(show)
		}
	}
	for show, running := range r.workers {
		// A partition can stop the routes and not the frames.
		if hasFrames := running.hasNewFrames.Swap(false); hasFrames && running.listTime != now && now.Before(running.stopTime) {
			running.stopTime = now.Add(handoverTime)
		}
		isAssigned := now.Before(running.stopTime) && (!isDraining || now.Before(r.drainEndTime))
		if running.advanceState(ctx, isAssigned); running.state == stateClosed {
			delete(r.workers, show)
		}
	}
	if isDraining && len(r.workers) == 0 {
		r.closeOnce.Do(func() { close(r.drained) })
	}
}

// Drain hands the shows over, and returns when the storage has all segments or ctx ends.
func (r *Recorder) Drain(ctx context.Context) error {
	r.isDraining.Store(true)
	select {
	case <-r.drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Recorder) dropSegment(show string, err error) {
	r.metrics.droppedSegments.Inc()
	r.options.Logger.Error("dropped a segment, which only the show's other recorder can have", "show", show, "error", err)
}
