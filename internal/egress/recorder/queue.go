package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/media"
)

// queueKeyFormat has the layout's version, the show, the generation, the segment's name and its checksum. No show has a
// plus sign.
const queueKeyFormat = "v1+%s+%d+%s+%s"

var (
	errQueueFull   = errors.New("the queue has reached egress.max_queue_mib")
	errDamagedFile = errors.New("its file in the queue is missing or damaged")
)

// queuedSegment is a file of the queue.
type queuedSegment struct {
	key, name string
	page      recording.PageID
	size      int64
	addTime   time.Time
}

// queue keeps segments on disk until the storage has them. It is safe for concurrent use.
type queue struct {
	files   *storage.Directory
	maxSize int64

	mutex sync.Mutex
	size  int64
	// segments has each show's segments, oldest first.
	segments map[string][]queuedSegment
}

// openQueue takes over the segments of an earlier process.
func openQueue(directory string, maxSize int64) (*queue, error) {
	files, err := storage.OpenDirectory(directory)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".v1+") { // A write that a crash has interrupted.
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	q := &queue{files: files, maxSize: maxSize, segments: map[string][]queuedSegment{}}
	objects, listErr := files.List(context.Background(), ".")
	for _, object := range objects {
		fields := strings.Split(object.Key, "+")
		if len(fields) != 5 || fields[0] != "v1" {
			continue
		}
		windowText, _, _ := strings.Cut(fields[3], "-")
		generation, _ := strconv.ParseUint(fields[2], 10, 64)
		window, _ := strconv.ParseInt(windowText, 10, 64)
		page := recording.FindPage(media.Generation(generation), window)
		q.segments[fields[1]] = append(q.segments[fields[1]], queuedSegment{object.Key, fields[3], page, object.Size, time.Now()})
		q.size += object.Size
	}
	return q, cmp.Or(err, listErr)
}

// addSegment refuses the newest segment of a full queue, so that what it keeps is contiguous.
func (q *queue) addSegment(show string, entry recording.Entry, data []byte) error {
	added := queuedSegment{
		key: fmt.Sprintf(queueKeyFormat, show, entry.Generation, entry.Name, computeChecksum(data)), name: entry.Name,
		page: recording.FindPage(entry.Generation, entry.Window), size: int64(len(data)), addTime: time.Now(),
	}
	q.mutex.Lock()
	isQueued := slices.ContainsFunc(q.segments[show], func(other queuedSegment) bool { return other.key == added.key })
	isFull := q.size+added.size > q.maxSize
	if !isQueued && !isFull {
		q.size += added.size
	}
	q.mutex.Unlock()
	if isQueued {
		return nil
	} else if isFull {
		return errQueueFull
	}
	err := q.files.Put(context.Background(), added.key, data)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err != nil {
		q.size -= added.size
		return err
	}
	q.segments[show] = append(q.segments[show], added)
	return nil
}

func computeChecksum(data []byte) string { return strconv.FormatUint(xxhash.Sum64(data), 16) }

// readSegment refuses a damaged file, whose upload would replace the other recorder's copy.
func (q *queue) readSegment(ctx context.Context, segment queuedSegment) (entry recording.Entry, data []byte, err error) {
	if data, err = q.files.Get(ctx, segment.key); err != nil && !errors.Is(err, storage.ErrNotFound) {
		return entry, nil, err
	}
	if entry, _, err = recording.DecodeEntry(data); err != nil || !strings.HasSuffix(segment.key, "+"+computeChecksum(data)) {
		return entry, nil, errDamagedFile
	}
	return entry, data, nil
}

// peekBatch returns up to maxCount of the show's oldest segments, which have one page and were added by latestTime.
func (q *queue) peekBatch(show string, latestTime time.Time, maxCount int) (batch []queuedSegment) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, next := range q.segments[show] {
		if len(batch) == maxCount || next.addTime.After(latestTime) || len(batch) > 0 && next.page != batch[0].page {
			break
		}
		batch = append(batch, next)
	}
	return batch
}

// removeBatch removes the latest result of peekBatch. A file that remains is uploaded again after a restart.
func (q *queue) removeBatch(show string, batch []queuedSegment) (err error) {
	var size int64
	for _, removed := range batch {
		size += removed.size
		err = errors.Join(err, q.files.Delete(context.Background(), removed.key))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.size -= size
	if q.segments[show] = q.segments[show][len(batch):]; len(q.segments[show]) == 0 {
		delete(q.segments, show)
	}
	return err
}

// listOldestTimes maps each show with segments to the time at which its oldest was added.
func (q *queue) listOldestTimes() map[string]time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	times := make(map[string]time.Time, len(q.segments))
	for show, segments := range q.segments {
		times[show] = segments[0].addTime
	}
	return times
}

func (q *queue) hasSegments(show string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.segments[show]) > 0
}

func (q *queue) hasGeneration(show string, generations []media.Generation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.segments[show], func(segment queuedSegment) bool { return slices.Contains(generations, segment.page.Generation) })
}

func (q *queue) getSize() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.size
}
