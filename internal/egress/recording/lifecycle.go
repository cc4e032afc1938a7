package recording

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/media"
)

// deletionMemory is how long a deletion also removes the segments that a returning server uploads from its queue.
const deletionMemory = 30 * 24 * time.Hour

// ListOpenGenerations maps shows to their generations that are not ready, in order. An empty show selects all.
func (c *Catalog) ListOpenGenerations(ctx context.Context, show string) (map[string][]media.Generation, error) {
	objects, err := c.storage.List(ctx, path.Join(openRoot, show))
	generations := map[string][]media.Generation{}
	for _, object := range objects {
		name := path.Base(path.Dir(object.Key))
		generations[name] = append(generations[name], media.Generation(parseNumber(object.Key)))
	}
	for _, list := range generations {
		slices.Sort(list)
	}
	return generations, err
}

// IsOpen reports whether the recording has one of openGenerations.
func (r *Recording) IsOpen(openGenerations []media.Generation) bool {
	return slices.ContainsFunc(r.Generations, func(generation media.Generation) bool { return slices.Contains(openGenerations, generation) })
}

// MarkEnd makes a generation that starts after endTime begin a new recording.
func (c *Catalog) MarkEnd(ctx context.Context, show string, endTime time.Time) error {
	return c.storage.Put(ctx, getEndKey(show, endTime), nil)
}

// MarkReady closes generations.
func (c *Catalog) MarkReady(ctx context.Context, show string, generations []media.Generation) error {
	var keys []string
	for _, generation := range generations {
		keys = append(keys, getOpenKey(show, generation))
	}
	return c.storage.Delete(ctx, keys...)
}

// DeleteRecording first hides the recording, and then removes its objects. If that fails, SweepShow completes it.
func (c *Catalog) DeleteRecording(ctx context.Context, deleted *Recording, now time.Time) error {
	if !deleted.IsEnded {
		// The recording has been without frames for MaxAbsence. Its publisher's next one starts at a keyframe before now.
		now = now.Add(-MaxAbsence / 2)
	}
	untilTime := max(now.UnixMicro(), deleted.EndTime)
	// From the last generation on, so that the ID stays valid for a repetition.
	for _, generation := range slices.Backward(deleted.Generations) {
		if err := c.storage.Put(ctx, getDeletionKey(deleted.Show, generation, untilTime), nil); err != nil {
			return err
		}
	}
	for _, generation := range deleted.Generations {
		if err := c.RemoveGeneration(ctx, deleted.Show, generation, untilTime); err != nil {
			return err
		}
	}
	return nil
}

// RemoveGeneration removes the windows that start by untilTime, and closes the generation unless it has later ones. The
// segments precede the pages, so that a failure leaves nothing that SweepShow misses.
func (c *Catalog) RemoveGeneration(ctx context.Context, show string, generation media.Generation, untilTime int64) error {
	segments, err := c.storage.List(ctx, getMediaDirectory(show, generation))
	if err != nil {
		return err
	}
	keys := slices.DeleteFunc(storage.ListKeys(segments), func(key string) bool { return parseNumber(key)*WindowDuration > untilTime })
	hasLaterWindows := len(keys) < len(segments)
	if err := c.storage.Delete(ctx, keys...); err != nil {
		return err
	}
	pageKeys, err := c.listDeletedPages(ctx, show, generation, untilTime)
	if err != nil {
		return err
	}
	if err := c.storage.Delete(ctx, pageKeys...); err != nil || hasLaterWindows {
		return err
	}
	return c.MarkReady(ctx, show, []media.Generation{generation})
}

// listDeletedPages returns the keys of the pages that have no window after untilTime.
func (c *Catalog) listDeletedPages(ctx context.Context, show string, generation media.Generation, untilTime int64) (keys []string, _ error) {
	objects, err := c.storage.List(ctx, getIndexDirectory(show, generation))
	for _, page := range objects {
		if path.Ext(page.Key) != pageExtension {
			continue
		}
		if parseNumber(page.Key) >= findPageNumber(untilTime) {
			if remaining, err := c.loadPages(ctx, []storage.Object{page}, deletions{generation: untilTime}); err != nil {
				return nil, err
			} else if len(remaining) > 0 {
				continue
			}
		}
		keys = append(keys, page.Key)
	}
	return keys, err
}

// ListShows returns the shows that have an index, or a recorded guest.
func (c *Catalog) ListShows(ctx context.Context) ([]string, error) {
	shows, err := c.storage.ListDirectories(ctx, indexRoot)
	if err != nil {
		return nil, err
	}
	parents, err := c.storage.ListDirectories(ctx, guestRoot)
	shows = append(shows, parents...)
	slices.Sort(shows)
	return slices.Compact(shows), err
}

// SweepShow deletes the ready recordings that have ended over retention ago, unless that is 0. It also removes the
// remains of deleted recordings, and the markers that are no longer needed.
func (c *Catalog) SweepShow(ctx context.Context, show string, now time.Time, retention time.Duration) error {
	index, err := c.listIndex(ctx, show)
	if err != nil {
		return err
	}
	if err := c.sweepGuestKeys(ctx, show); err != nil {
		return err
	}
	var obsoleteKeys []string
	for _, key := range index.deletionKeys {
		switch generation, untilTime := parseGeneration(key), parseNumber(key); {
		case untilTime == index.deletions[generation] && len(index.pages[generation]) > 0:
			if err := c.RemoveGeneration(ctx, show, generation, untilTime); err != nil {
				return err
			}
		case untilTime < index.deletions[generation] || now.Sub(time.UnixMicro(untilTime)) > deletionMemory:
			obsoleteKeys = append(obsoleteKeys, key)
		}
	}
	if len(index.pages) == 0 {
		obsoleteKeys = append(obsoleteKeys, index.endKeys...)
	}
	if err := c.storage.Delete(ctx, obsoleteKeys...); err != nil || retention == 0 {
		return err
	}
	recordings, err := c.groupGenerations(ctx, show, index)
	for _, candidate := range recordings {
		if now.Sub(time.UnixMicro(candidate.EndTime)) <= retention {
			continue
		}
		open, err := c.ListOpenGenerations(ctx, show)
		if err == nil && !candidate.IsOpen(open[show]) {
			err = c.DeleteRecording(ctx, candidate, now)
		}
		if err != nil {
			return err
		}
	}
	return err
}
