package recorder

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/egress/recording"
)

const (
	// standbyDelay is the time that a standby gives the primary to upload a segment, and the interval of its checks.
	standbyDelay  = 5 * time.Second
	retryInterval = time.Second
	// A batch is uploaded concurrently, and shares one write of the index.
	maxBatchSize = 4
	// maxCheckSize is the number of segments that a standby compares with the index at a time.
	maxCheckSize = 64
	// maxConcurrentUploads bounds the segments in memory.
	maxConcurrentUploads = 128
	// uploadTimeout allows a segment of 4 MB at 0.5 Mbit/s.
	uploadTimeout = time.Minute
)

// uploader empties one show's queue. The show's primary uploads each segment at once. Any other server uploads only
// what the index still lacks after standbyDelay, so it needs no failure detector.
type uploader struct {
	*Recorder
	show string
	page *recording.PageWriter
	// pendingEnds has the operator's ends since the start that the storage lacks. The finisher knows only the latest.
	pendingEnds []time.Time
	endTime     time.Time
}

func (u *uploader) run(ctx context.Context, added <-chan struct{}) {
	var nextCheckTime time.Time
	hasFailed := false
	u.endTime = u.options.FindEndTime(u.show)
	for ctx.Err() == nil {
		if endTime := u.options.FindEndTime(u.show); endTime.After(u.endTime) {
			u.endTime, u.pendingEnds = endTime, append(u.pendingEnds, endTime)
		}
		now, isPrimary := time.Now(), u.options.FindRole(u.show) == RolePrimary
		var batch []queuedSegment
		switch {
		case isPrimary:
			batch = u.queue.peekBatch(u.show, now, maxBatchSize)
		case u.isDraining.Load():
			batch = u.queue.peekBatch(u.show, now, maxCheckSize)
		case now.After(nextCheckTime):
			if batch = u.queue.peekBatch(u.show, now.Add(-standbyDelay), maxCheckSize); len(batch) == 0 {
				nextCheckTime = now.Add(standbyDelay)
			}
		}
		if len(batch) > 0 {
			err := u.uploadBatch(ctx, batch, !isPrimary)
			if err != nil && !hasFailed && ctx.Err() == nil {
				u.options.Logger.Warn("upload failed; the segments wait in the queue", "show", u.show, "error", err)
			}
			if hasFailed = err != nil; !hasFailed {
				continue
			}
			u.metrics.uploadFailures.Inc()
		}
		select {
		case <-ctx.Done():
		case <-added:
		case <-time.After(retryInterval):
		}
	}
}

func (u *uploader) uploadBatch(ctx context.Context, batch []queuedSegment, skipsIndexed bool) error {
	checkContext, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	for ; len(u.pendingEnds) > 0; u.pendingEnds = u.pendingEnds[1:] {
		if err := u.options.Catalog.MarkEnd(checkContext, u.show, u.pendingEnds[0]); err != nil {
			return err
		}
	}
	missing := batch
	if skipsIndexed {
		isIndexed, err := u.options.Catalog.ListSegmentNames(checkContext, u.show, batch[0].page)
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(slices.Clone(batch), func(segment queuedSegment) bool { return isIndexed[segment.name] })
	}
	for segments := range slices.Chunk(missing, maxBatchSize) {
		if err := u.uploadSegments(ctx, segments); err != nil {
			return err
		}
	}
	if err := u.queue.removeBatch(u.show, batch); err != nil {
		u.options.Logger.Warn("cannot remove uploaded segments from the queue", "show", u.show, "error", err)
	}
	return nil
}

func (u *uploader) uploadSegments(ctx context.Context, segments []queuedSegment) (err error) {
	if err := u.uploadSlots.Acquire(ctx, int64(len(segments))); err != nil {
		return err
	}
	defer u.uploadSlots.Release(int64(len(segments)))
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	if u.page == nil || u.page.ID != segments[0].page {
		if u.page, err = u.options.Catalog.OpenPage(ctx, u.show, segments[0].page); err != nil {
			return err
		}
	}
	entries := make([]recording.Entry, len(segments))
	var group errgroup.Group
	for index, segment := range segments {
		group.Go(func() error {
			entry, data, err := u.queue.readSegment(ctx, segment)
			if errors.Is(err, errDamagedFile) {
				u.dropSegment(u.show, err)
				return nil
			} else if err != nil {
				return err
			}
			entries[index] = entry
			if err = u.page.PutSegment(ctx, entry, data); err == nil {
				u.metrics.uploadedBytes.Add(float64(len(data)))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return u.page.AddEntries(ctx, slices.DeleteFunc(entries, func(entry recording.Entry) bool { return entry.Name == "" }))
}
