package ingest

import (
	"context"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
)

// maxLoggedCues exceeds the number of unexpired cues that a show can have.
const maxLoggedCues = 256

// CueLog holds the latest cues that the origin has written into one host's frames. The zero value is empty.
type CueLog struct {
	// Only the Host's goroutine uses reader.
	reader cue.Reader

	mutex sync.Mutex
	// guests changes only on the Host's goroutine.
	guests *[]shows.Guest
	// messages ends before the index count. One without an ID stands for a change of guests.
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
	l.appendMessages(added...)
}

// setGuests takes a result of origin.Publication.GetGuests.
func (l *CueLog) setGuests(guests *[]shows.Guest) {
	if guests != l.guests {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.guests = guests
		l.appendMessages(cue.Message{})
	}
}

// AddList takes the cues and guests that another log has returned. It wakes the waiting calls even without a cue.
func (l *CueLog) AddList(messages []cue.Message, guests []shows.Guest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.guests = &guests
	l.appendMessages(append(slices.Clip(messages), cue.Message{})...)
}

// GetGuests returns the guests of the publisher's show, or of its parent.
func (l *CueLog) GetGuests() []shows.Guest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.guests == nil {
		return nil
	}
	return *l.guests
}

// appendMessages requires mutex.
func (l *CueLog) appendMessages(added ...cue.Message) {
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
	messages = slices.Clone(l.messages[len(l.messages)-newCount:])
	return slices.DeleteFunc(messages, func(message cue.Message) bool { return message.ID == "" }), l.count
}
