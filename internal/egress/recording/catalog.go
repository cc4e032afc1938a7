package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/egress/cache"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// MaxAbsence is the longest time without frames after which a new generation continues a recording. It is the
	// time after which a show without a publisher ends.
	MaxAbsence = 60 * time.Second
	// readConcurrency lets the 72 pages of 12 hours arrive in two round trips.
	readConcurrency = 40

	pageCacheSize     = 32 << 20
	spanCacheSize     = 16 << 20
	timelineCacheSize = 64 << 20
	segmentCacheSize  = 64 << 20
	// runSize is about the memory of a run, with its share of an Entry or a Timeline.
	runSize = 150
)

// ErrNotFound means that a show has no recording with an ID.
var ErrNotFound = errors.New("no such recording")

// Recording is a series of a show's generations.
type Recording struct {
	Show               string
	Generations        []media.Generation
	StartTime, EndTime int64
	// Parent is the show of which all generations are a guest, or empty.
	Parent string
	// IsEnded is true if no later generation can continue it: another recording or an end of the show follows.
	IsEnded bool
	pages   []storage.Object
	// deletions applies to pages.
	deletions deletions
}

// GetID returns the first generation.
func (r *Recording) GetID() string { return strconv.FormatUint(uint64(r.Generations[0]), 10) }

// ComputeVersion returns a value that changes with each upload.
func (r *Recording) ComputeVersion() uint64 {
	return xxhash.Sum64(fmt.Append(nil, r.pages, r.StartTime))
}

// Catalog reads and changes the recordings in a storage. It is safe for concurrent use.
type Catalog struct {
	storage   storage.Storage
	pages     *cache.Cache[storage.Object, []Entry]
	spans     *cache.Cache[spanKey, span]
	timelines *cache.Cache[uint64, *Timeline]
	segments  *cache.Cache[string, []sample.Sample]
}

// NewCatalog does no I/O.
func NewCatalog(objects storage.Storage) *Catalog {
	return &Catalog{
		storage: objects,
		pages: cache.New[storage.Object](pageCacheSize, time.Minute, func(entries []Entry) (size int) {
			for _, entry := range entries {
				size += runSize * (len(entry.Runs) + len(entry.Cues))
			}
			return size
		}),
		spans:     cache.New[spanKey](spanCacheSize, time.Hour, func(span) int { return 0 }),
		timelines: cache.New[uint64](timelineCacheSize, time.Minute, func(t *Timeline) int { return runSize * t.runCount }),
		segments: cache.New[string](segmentCacheSize, time.Minute, func(samples []sample.Sample) (size int) {
			for _, stored := range samples {
				size += runSize + len(stored.Data)
			}
			return size
		}),
	}
}

// showIndex is the listing of a show's index.
type showIndex struct {
	pages                 map[media.Generation][]storage.Object
	deletions             deletions
	deletionKeys, endKeys []string
}

// deletions maps a generation to the capture time up to which its windows are deleted. Later ones exist if record was
// turned on again during the same connection.
type deletions map[media.Generation]int64

func (d deletions) hasEntry(entry Entry) bool {
	untilTime, isDeleted := d[entry.Generation]
	return isDeleted && entry.Window*WindowDuration <= untilTime
}

func parseGeneration(indexKey string) media.Generation {
	return media.Generation(parseNumber(path.Dir(indexKey)))
}

func (c *Catalog) listIndex(ctx context.Context, show string) (showIndex, error) {
	index := showIndex{pages: map[media.Generation][]storage.Object{}, deletions: deletions{}}
	objects, err := c.storage.List(ctx, indexRoot+"/"+show)
	for _, object := range objects {
		switch generation := parseGeneration(object.Key); path.Ext(object.Key) {
		case pageExtension:
			index.pages[generation] = append(index.pages[generation], object)
		case deletionExtension:
			index.deletions[generation] = max(index.deletions[generation], parseNumber(object.Key))
			index.deletionKeys = append(index.deletionKeys, object.Key)
		case endExtension:
			index.endKeys = append(index.endKeys, object.Key)
		}
	}
	return index, err
}

func (s showIndex) hasEnd(afterTime, untilTime int64) bool {
	return slices.ContainsFunc(s.endKeys, func(key string) bool { return parseNumber(key) > afterTime && parseNumber(key) <= untilTime })
}

// ListRecordings returns the recordings of show, oldest first.
func (c *Catalog) ListRecordings(ctx context.Context, show string) ([]*Recording, error) {
	index, err := c.listIndex(ctx, show)
	if err != nil {
		return nil, err
	}
	return c.groupGenerations(ctx, show, index)
}

// groupGenerations reads only the first and the last page of each generation, and all that remain after a deletion.
func (c *Catalog) groupGenerations(ctx context.Context, show string, index showIndex) (recordings []*Recording, _ error) {
	var outerPages []storage.Object
	for generation, pages := range index.pages {
		first, last := int64(math.MaxInt64), int64(0)
		for _, page := range pages {
			first, last = min(first, parseNumber(page.Key)), max(last, parseNumber(page.Key))
		}
		for _, page := range pages {
			number, deletionTime := parseNumber(page.Key), index.deletions[generation]
			if deletionTime == 0 && (number == first || number == last) || deletionTime > 0 && number >= findPageNumber(deletionTime) {
				outerPages = append(outerPages, page)
			}
		}
	}
	spans, err := loadConcurrently(outerPages, func(page storage.Object) (span, error) { return c.loadSpan(ctx, page, index.deletions) })
	if err != nil {
		return nil, err
	}
	startTimes, endTimes := map[media.Generation]int64{}, map[media.Generation]int64{}
	parents := map[media.Generation]string{}
	for pageIndex, next := range spans {
		if generation := parseGeneration(outerPages[pageIndex].Key); next.startTime < next.endTime {
			startTimes[generation] = min(cmp.Or(startTimes[generation], next.startTime), next.startTime)
			endTimes[generation] = max(endTimes[generation], next.endTime)
			parents[generation] = cmp.Or(parents[generation], next.parent)
		}
	}
	var current *Recording
	var previousStartTime int64
	for _, generation := range slices.Sorted(maps.Keys(startTimes)) {
		startTime := startTimes[generation]
		if current == nil || startTime-current.EndTime > MaxAbsence.Microseconds() || index.hasEnd(previousStartTime, startTime) ||
			parents[generation] != current.Parent {
			current = &Recording{Show: show, StartTime: startTime, Parent: parents[generation], IsEnded: true, deletions: index.deletions}
			recordings = append(recordings, current)
		}
		current.Generations = append(current.Generations, generation)
		current.pages = append(current.pages, index.pages[generation]...)
		current.EndTime, previousStartTime = endTimes[generation], startTime
	}
	if current != nil {
		current.IsEnded = index.hasEnd(previousStartTime, math.MaxInt64)
	}
	return recordings, nil
}

// FindRecording accepts any generation as id, so an ID stays valid when an earlier generation is uploaded late.
func (c *Catalog) FindRecording(ctx context.Context, show, id string) (*Recording, error) {
	recordings, err := c.ListRecordings(ctx, show)
	if err != nil {
		return nil, err
	}
	generation, _ := strconv.ParseUint(id, 10, 64)
	for _, candidate := range recordings {
		if slices.Contains(candidate.Generations, media.Generation(generation)) {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("%w: show %q has none with the ID %.64q", ErrNotFound, show, id)
}

// LoadTimeline reads the whole index of a recording.
func (c *Catalog) LoadTimeline(ctx context.Context, source *Recording) (*Timeline, error) {
	return c.timelines.Get(ctx, source.ComputeVersion(), func(ctx context.Context) (*Timeline, error) {
		entries, err := c.loadPages(ctx, source.pages, source.deletions)
		if err != nil {
			return nil, err
		}
		return buildTimeline(c, source.Show, entries), nil
	})
}

func (c *Catalog) fetchPage(ctx context.Context, key string) ([]Entry, error) {
	data, err := c.storage.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	entries, err := decodePage(data)
	if err != nil {
		return nil, fmt.Errorf("index page %s: %w", key, err)
	}
	return entries, nil
}

func (c *Catalog) loadSegment(ctx context.Context, key string) ([]sample.Sample, error) {
	return c.segments.Get(ctx, key, func(ctx context.Context) ([]sample.Sample, error) {
		data, err := c.storage.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		samples, err := decodeSamples(data)
		if err != nil {
			return nil, fmt.Errorf("segment %s: %w", key, err)
		}
		return samples, nil
	})
}
