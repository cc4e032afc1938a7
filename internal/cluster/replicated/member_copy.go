package replicated

import (
	"sync"
	"sync/atomic"
)

// memberCopy is the state of the log on a relay or gateway. Unlike a store, such a node enforces an
// entry before it is durable, so that a full or slow disk delays no revocation.
type memberCopy struct {
	mutex         sync.Mutex // Taken before Log.mutex.
	savedSequence uint64
	hasFailed     atomic.Bool
}

// IsSaved reports whether the node keeps its set on disk. If not, it needs another node after a restart.
func (l *Log[K, E]) IsSaved() bool {
	return l.file != nil && !l.copy.hasFailed.Load() && l.diskFailure.Err() == nil
}

// saveCopy appends a member's unsaved entries to its log or, with mustRewrite, replaces the log.
// It returns false after a disk error.
func (l *Log[K, E]) saveCopy(mustRewrite bool) bool {
	if l.options.IsStore || l.file == nil {
		return true
	}
	l.copy.mutex.Lock()
	defer l.copy.mutex.Unlock()
	var err error
	if mustRewrite || l.copy.hasFailed.Load() {
		var entries []E
		entries, l.copy.savedSequence = l.ListEntriesAfter(0)
		err = l.file.replaceEntries(entries)
	} else if entries, sequence := l.ListEntriesAfter(l.copy.savedSequence); len(entries) > 0 {
		l.copy.savedSequence = sequence
		err = l.file.appendEntries(entries)
	}
	hadFailed := l.copy.hasFailed.Swap(err != nil)
	if err != nil && !hadFailed {
		l.options.Logger.Error(notSavedMessage, "error", err)
	}
	return err == nil
}

const notSavedMessage = "cannot keep a copy of the log: set node.state_directory to a writable directory"

// ListEntriesAfter returns the versions that were added after the lastSequence of an earlier call, or after 0.
func (l *Log[K, E]) ListEntriesAfter(sequence uint64) (entries []E, lastSequence uint64) {
	l.mutex.Lock()
	added, lastSequence := l.sliceLog(sequence), l.lastSequence
	l.mutex.Unlock()
	return stripSequences(added), lastSequence // No element of the log is ever overwritten.
}
