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
	// From the last generation on, so that the ID stays valid for a repetition.
	for _, generation := range slices.Backward(deleted.Generations) {
		if err := c.storage.Put(ctx, getDeletionKey(deleted.Show, generation, now), nil); err != nil {
			return err
		}
	}
	for _, generation := range deleted.Generations {
		if err := c.RemoveGeneration(ctx, deleted.Show, generation); err != nil {
			return err
		}
	}
	return nil
}

// RemoveGeneration removes the segments before the pages, so that a failure leaves nothing that SweepShow misses.
func (c *Catalog) RemoveGeneration(ctx context.Context, show string, generation media.Generation) error {
	for _, directory := range []string{getMediaDirectory(show, generation), getIndexDirectory(show, generation)} {
		objects, err := c.storage.List(ctx, directory)
		if err != nil {
			return err
		}
		keys := slices.DeleteFunc(storage.ListKeys(objects), func(key string) bool { return path.Ext(key) == deletionExtension })
		if err := c.storage.Delete(ctx, keys...); err != nil {
			return err
		}
	}
	return c.MarkReady(ctx, show, []media.Generation{generation})
}

// ListShows returns the shows that have an index.
func (c *Catalog) ListShows(ctx context.Context) ([]string, error) {
	return c.storage.ListDirectories(ctx, indexRoot)
}

// SweepShow deletes the ready recordings that have ended over retention ago, unless that is 0. It also removes the
// remains of deleted recordings, and the markers that are no longer needed.
func (c *Catalog) SweepShow(ctx context.Context, show string, now time.Time, retention time.Duration) error {
	index, err := c.listIndex(ctx, show)
	if err != nil {
		return err
	}
	var obsoleteKeys []string
	for generation, key := range index.deletions {
		if len(index.pages[generation]) > 0 {
			if err := c.RemoveGeneration(ctx, show, generation); err != nil {
				return err
			}
		} else if now.Sub(time.UnixMicro(parseNumber(key))) > deletionMemory {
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
