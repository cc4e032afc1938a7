package ingest

import (
	"context"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// maxLoggedCues exceeds the number of unexpired cues that a show can have.
const maxLoggedCues = 256

// CueLog holds the latest cues that the origin has written into one host's frames. The zero value is empty.
type CueLog struct {
	// Only the Host's goroutine uses reader.
	reader cue.Reader

	mutex sync.Mutex
	// messages ends before the index count.
	messages []cue.Message
	count    int
	// changed is nil unless a call waits. The next cue closes it.
	changed chan struct{}
}

func (l *CueLog) addFrame(frame *media.Frame) {
	added := l.reader.ReadCues(frame)
	if len(added) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count += len(added)
	l.messages = append(l.messages, added...)
	l.messages = l.messages[max(len(l.messages)-maxLoggedCues, 0):]
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// WaitForCues returns the cues from firstIndex on, as soon as there is one or ctx ends, and the index after them.
func (l *CueLog) WaitForCues(ctx context.Context, firstIndex int) (messages []cue.Message, nextIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if firstIndex >= l.count {
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mutex.Lock()
	}
	newCount := min(max(l.count-firstIndex, 0), len(l.messages))
	return slices.Clone(l.messages[len(l.messages)-newCount:]), l.count
}
