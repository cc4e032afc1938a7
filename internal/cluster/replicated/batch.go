package replicated

import (
	"sync"
	"time"
)

// batch holds the entries of the calls that wait for one write, so that they share its fsync.
type batch[E any] struct {
	entries []E
	// Log.mutex guards the result, or in a writeQueue done precedes it.
	err  error
	done chan struct{}
}

// batchQueue holds the batch that no call has taken yet.
type batchQueue[E any] struct {
	mutex sync.Mutex // Taken after Log.mutex.
	open  *batch[E]
}

func (q *batchQueue[E]) joinBatch(entries []E) *batch[E] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil {
		q.open = &batch[E]{done: make(chan struct{})}
	}
	q.open.entries = append(q.open.entries, entries...)
	return q.open
}

// takeBatch closes joined. It returns false if another call has taken it.
func (q *batchQueue[E]) takeBatch(joined *batch[E]) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open != joined {
		return false
	}
	q.open = nil
	return true
}

// writeInterval is the least time between a node's writes to its region. Each costs every member a call and an fsync.
const writeInterval = 200 * time.Millisecond

// writeQueue combines the entries of a burst. It delays none that follows writeInterval without a write.
type writeQueue[E any] struct {
	batchQueue[E]
	startTime latestTime // Of the latest write.
}

// joinWrite returns the result of the call of write that has entry.
func (q *writeQueue[E]) joinWrite(entry E, write func([]E) error) error {
	joined := q.joinBatch([]E{entry})
	time.Sleep(writeInterval - time.Since(q.startTime.load()))
	if q.takeBatch(joined) {
		q.startTime.advanceTo(time.Now())
		joined.err = write(joined.entries)
		close(joined.done)
	}
	<-joined.done
	return joined.err
}
