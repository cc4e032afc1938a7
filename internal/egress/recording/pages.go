package recording

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/egress/storage"
)

// span is the interval of a page's frames. Each request needs those of all recordings of its show, whose pages would
// not fit in the cache.
type span struct {
	startTime, endTime int64
	parent             string
}

type spanKey struct {
	page         storage.Object
	deletionTime int64
}

// loadSpan returns a span that ends before its start if all of the page's windows are deleted.
func (c *Catalog) loadSpan(ctx context.Context, page storage.Object, deleted deletions) (span, error) {
	return c.spans.Get(ctx, spanKey{page, deleted[parseGeneration(page.Key)]}, func(ctx context.Context) (span, error) {
		entries, err := c.loadPages(ctx, []storage.Object{page}, deleted)
		result := span{startTime: math.MaxInt64}
		for _, entry := range entries {
			for _, packed := range entry.Runs {
				described := entry.unpackRun(packed)
				result = span{min(result.startTime, described.startTime), max(result.endTime, described.lastTime+lastFrameDuration), cmp.Or(result.parent, entry.Parent)}
			}
		}
		return result, err
	})
}

func (c *Catalog) loadPages(ctx context.Context, objects []storage.Object, deleted deletions) ([]Entry, error) {
	pages, err := loadConcurrently(objects, func(object storage.Object) ([]Entry, error) {
		return c.pages.Get(ctx, object, func(ctx context.Context) ([]Entry, error) { return c.fetchPage(ctx, object.Key) })
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Concat(pages...), deleted.hasEntry), nil
}

func loadConcurrently[Result any](objects []storage.Object, load func(storage.Object) (Result, error)) ([]Result, error) {
	results := make([]Result, len(objects))
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for index, object := range objects {
		group.Go(func() (err error) {
			results[index], err = load(object)
			return err
		})
	}
	return results, group.Wait()
}
