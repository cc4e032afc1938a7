package replicated

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// A page is useful only if it arrives whole, so its number of entries follows the speed of the link.
const (
	minPageSize     = 4
	initialPageSize = 100
	// maxPageSize is about 1 MB of revocations.
	maxPageSize = 10_000
)

// cursor is a position in one process's log. A cursor of another instance means that nothing has been copied.
type cursor struct {
	Instance string `json:"instance"`
	// The entries after BacklogSequence and up to Sequence have been copied.
	Sequence        uint64 `json:"sequence"`
	BacklogSequence uint64 `json:"backlog_sequence,omitempty"`
}

type page[E any] struct {
	Entries []E    `json:"entries"`
	Next    cursor `json:"next"`
	// IsLast means that Next covers the whole log.
	IsLast bool `json:"is_last"`
	sourceState
}

// transfer is the progress of copying one log to one node.
type transfer struct {
	position cursor
	pageSize int
}

func (t *transfer) getPageSize() int { return cmp.Or(t.pageSize, initialPageSize) }

// adaptPageSize takes the result of a call that started at startTime.
func (t *transfer) adaptPageSize(startTime time.Time, timeout time.Duration, isLast bool, err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		t.pageSize = max(minPageSize, t.getPageSize()/4)
	} else if err == nil && !isLast && time.Since(startTime) < timeout/3 {
		t.pageSize = min(maxPageSize, 2*t.getPageSize())
	}
}

// readPage returns new entries first, and then the backlog from its end. A node that restarts usually lacks only the
// latest entries, so the digests or summaries become equal after a page or two.
func (l *Log[K, E]) readPage(request pollRequest) (response page[E], appended <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response = page[E]{Next: cursor{Instance: l.instance, Sequence: l.lastSequence}, sourceState: l.sourceState()}
	response.Digest = new(l.digest)
	if request.Digest == l.digest {
		response.IsLast = true
		return response, l.appended
	}
	position := request.cursor
	if position.Instance != l.instance {
		position = cursor{Sequence: l.lastSequence, BacklogSequence: l.lastSequence}
	}
	room := min(maxPageSize, cmp.Or(int(request.MaxEntryCount), maxPageSize))
	entries := l.sliceLog(position.Sequence)
	for index, version := range entries {
		if room <= 0 {
			entries, response.Next.Sequence = entries[:index], entries[index-1].sequence
			break
		}
		room -= l.schema.WeighEntry(version.entry)
	}
	backlog := l.log[:len(l.log)-len(l.sliceLog(position.BacklogSequence))]
	if len(backlog) > 0 {
		isNeeded := l.makeBacklogFilter(request.Summary)
		for _, version := range slices.Backward(backlog) {
			if !isNeeded(version) {
				continue
			}
			if room <= 0 {
				response.Next.BacklogSequence = version.sequence
				break
			}
			response.Entries = append(response.Entries, version.entry)
			room -= l.schema.WeighEntry(version.entry)
		}
		slices.Reverse(response.Entries)
	}
	response.Entries = append(response.Entries, stripSequences(entries)...)
	response.IsLast = response.Next.Sequence == l.lastSequence && response.Next.BacklogSequence == 0
	return response, l.appended
}
