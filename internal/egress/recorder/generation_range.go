package recorder

import (
	"sync"

	"github.com/liverelay/liverelay/internal/media"
)

// generationRange has the latest series of generations with the setting record. A session also gets the frames of the
// publishers before and after those, because it follows the routes with a delay. It is safe for concurrent use.
type generationRange struct {
	mutex       sync.Mutex
	first, last media.Generation
	// isOpen includes the generations after last, because a partition can stop the routes and not the frames.
	isOpen bool
}

func (r *generationRange) addShow(show Show) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if show.HasRecord {
		if !r.isOpen {
			r.first = show.Generation
		}
		r.last = show.Generation
	}
	r.isOpen = show.HasRecord
}

func (r *generationRange) contains(generation media.Generation) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return generation >= r.first && (generation <= r.last || r.isOpen)
}
