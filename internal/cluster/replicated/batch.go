package replicated

import "sync"

// batch holds the entries of the calls that wait for one write, so that they share its fsync.
type batch[E any] struct {
	entries []E
	// Log.mutex guards the result.
	err error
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
		q.open = &batch[E]{}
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
