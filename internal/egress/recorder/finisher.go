package recorder

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	finishInterval = 3 * time.Second
	// settleTime is how long an ended recording has to be unchanged, so that a standby has added what only it has.
	settleTime = 2*standbyDelay + silenceTimeout
	// liveCheckInterval applies to a live show with several open generations, of which the earlier may be finished.
	liveCheckInterval = time.Minute
	// orphanTimeout is the age at which an open generation without an index is removed. Its writer has died in its
	// first upload, and repeats that if it returns.
	orphanTimeout     = time.Hour
	finishConcurrency = 16
	storageTimeout    = time.Minute
)

// finisher announces the recordings of the shows whose primary is this server. It learns of them from the storage, so
// a recording becomes ready also when both its recorders have died. It measures idleness on its own clock, because
// capture times follow the publisher's.
type finisher struct {
	*Recorder
	shows map[string]*openShow
}

// openShow is what the finisher remembers of a show with open generations.
type openShow struct {
	firstSeenTime, checkTime, lastLiveTime time.Time
	markedEndTime                          time.Time
	// settledCount is the number of open generations at the latest check, or 0 if one of them was of an ended recording.
	settledCount int
	// changeTimes maps each version of an open recording to the time at which it was first seen.
	changeTimes map[uint64]time.Time
}

func (r *Recorder) runFinisher(ctx context.Context) {
	f, logLimit := &finisher{Recorder: r}, rate.Sometimes{Interval: time.Minute}
	periodic.Run(ctx, finishInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, storageTimeout)
		defer cancel()
		if err := f.finishShows(ctx, time.Now()); err != nil && !errors.Is(err, context.Canceled) {
			logLimit.Do(func() { r.options.Logger.Warn("cannot finish recordings now", "error", err) })
			r.metrics.maintenanceFailures.Inc()
		}
	})
}

func (f *finisher) finishShows(ctx context.Context, now time.Time) error {
	open, err := f.options.Catalog.ListOpenGenerations(ctx, "")
	if err != nil {
		f.shows = nil // After an outage, recorders need time for their queues.
		return err
	}
	isLive := map[string]bool{}
	for show := range f.options.ListShows {
		if show.HasRecord && open[show.Name] != nil {
			isLive[show.Name] = true
		}
	}
	previous := f.shows
	f.shows = map[string]*openShow{}
	var group errgroup.Group
	group.SetLimit(finishConcurrency)
	for show, generations := range open {
		if f.options.FindRole(show) != RolePrimary {
			continue
		}
		state := previous[show]
		if state == nil {
			state = &openShow{firstSeenTime: now, checkTime: now}
		}
		f.shows[show] = state
		if isLive[show] {
			state.lastLiveTime = now
		}
		// A generation is about the Unix time of its start in milliseconds.
		endTime := f.options.FindEndTime(show)
		hasEnd := endTime.UnixMilli() >= int64(generations[0])
		isDue := len(generations) > 1 && (len(generations) != state.settledCount || now.Sub(state.checkTime) >= liveCheckInterval)
		if hasEnd || !isLive[show] || isDue {
			state.checkTime = now
			group.Go(func() error {
				if hasEnd && !endTime.Equal(state.markedEndTime) {
					if err := f.options.Catalog.MarkEnd(ctx, show, endTime); err != nil {
						return err
					}
					state.markedEndTime = endTime
				}
				return f.finishShow(ctx, now, show, state, generations)
			})
		}
	}
	return group.Wait()
}

func (f *finisher) finishShow(ctx context.Context, now time.Time, show string, state *openShow, openGenerations []media.Generation) error {
	recordings, err := f.options.Catalog.ListRecordings(ctx, show)
	if err != nil {
		return err
	}
	previousTimes := state.changeTimes
	state.changeTimes, state.settledCount = map[uint64]time.Time{}, len(openGenerations)
	orphans := slices.Clone(openGenerations)
	for _, candidate := range recordings {
		if !candidate.IsOpen(openGenerations) {
			continue
		}
		orphans = slices.DeleteFunc(orphans, func(generation media.Generation) bool { return slices.Contains(candidate.Generations, generation) })
		if candidate.IsEnded {
			state.settledCount = 0
		}
		version := candidate.ComputeVersion()
		changeTime, isUnchanged := previousTimes[version]
		if !isUnchanged || f.queue.hasGeneration(show, candidate.Generations) {
			changeTime = now
		}
		state.changeTimes[version] = changeTime
		idleTime := now.Sub(changeTime)
		if candidate.IsEnded && idleTime >= settleTime || min(idleTime, now.Sub(state.lastLiveTime)) >= recording.MaxAbsence {
			if err := f.announceRecording(ctx, candidate); err != nil {
				return err
			}
		}
	}
	if len(orphans) > 0 && slices.Max(orphans) == slices.Max(openGenerations) { // Its first page is being written.
		state.settledCount = 0
	}
	for _, generation := range orphans {
		if min(now.Sub(state.firstSeenTime), now.Sub(state.lastLiveTime)) >= orphanTimeout {
			if err := f.options.Catalog.RemoveGeneration(ctx, show, generation, math.MaxInt64); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *finisher) announceRecording(ctx context.Context, finished *recording.Recording) error {
	timeline, err := f.options.Catalog.LoadTimeline(ctx, finished)
	if err != nil {
		return err
	}
	if err := f.options.AnnounceRecording(ctx, finished.Show, timeline.Describe(finished.Summarize(false))); err != nil {
		return err
	}
	f.metrics.readyEvents.Inc()
	return f.options.Catalog.MarkReady(ctx, finished.Show, finished.Generations)
}
