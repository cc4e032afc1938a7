package recorder

import (
	"cmp"
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// maxSweepInterval is about the longest time by which a recording outlasts its retention.
	maxSweepInterval = time.Hour
	// sweepTimeout allows the deletion of many long recordings of one show.
	sweepTimeout = 10 * time.Minute
)

// runRetention sweeps the shows whose primary is this server.
func (r *Recorder) runRetention(ctx context.Context) {
	periodic.Run(ctx, min(cmp.Or(r.options.Retention, maxSweepInterval), maxSweepInterval), func() {
		listContext, cancel := context.WithTimeout(ctx, sweepTimeout)
		defer cancel()
		shows, firstErr := r.options.Catalog.ListShows(listContext)
		for _, show := range shows {
			if r.options.FindRole(show) == RolePrimary {
				sweepContext, cancel := context.WithTimeout(ctx, sweepTimeout)
				firstErr = cmp.Or(firstErr, r.options.Catalog.SweepShow(sweepContext, show, time.Now(), r.options.Retention))
				cancel()
			}
		}
		if firstErr != nil && ctx.Err() == nil {
			r.options.Logger.Warn("cannot apply egress.retention", "error", firstErr)
			r.metrics.maintenanceFailures.Inc()
		}
	})
}
