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
	// parents has the generations that are guests.
	parents map[media.Generation]string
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
	if show.Parent != "" {
		if r.parents == nil {
			r.parents = map[media.Generation]string{}
		}
		r.parents[show.Generation] = show.Parent
	}
}

// getParent returns "" for a generation whose route has not been listed, which no parent's token may then read.
func (r *generationRange) getParent(generation media.Generation) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.parents[generation]
}

func (r *generationRange) contains(generation media.Generation) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return generation >= r.first && (generation <= r.last || r.isOpen)
}
