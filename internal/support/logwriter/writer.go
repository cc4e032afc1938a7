// Package logwriter decouples logging from its destination, so that a slow reader of standard error stops no caller.
package logwriter

import (
	"io"
	"sync"
	"time"
)

const (
	// maxBufferSize holds the session records of 6,000 viewers whose show ends.
	maxBufferSize = 4 << 20
	// minWriteInterval lets the lines of a burst share a system call.
	minWriteInterval = 5 * time.Millisecond
	closeTimeout     = time.Second
	// Flushes wait for at most flushBudget in each flushBudgetInterval, because their callers may be sending media.
	flushBudget         = 50 * time.Millisecond
	flushBudgetInterval = 10 * time.Second
)

// Writer buffers lines, and drops those that find the buffer full. It is safe for concurrent use.
type Writer struct {
	hasLines, hasFlush, done chan struct{}

	mutex        sync.Mutex
	buffer       []byte
	droppedCount int
	isClosed     bool
	// flushed, unless it is nil, is closed when buffer has been written.
	flushed chan struct{}
	// flushDuration is how long flushes have waited since budgetStartTime.
	flushDuration   time.Duration
	budgetStartTime time.Time
}

// Start returns a Writer for output. After a loss, it calls onDrop, which may log WithoutFlush, before its
// next write.
func Start(output io.Writer, onDrop func(lineCount int)) *Writer {
	w := &Writer{hasLines: make(chan struct{}, 1), hasFlush: make(chan struct{}, 1), done: make(chan struct{})}
	go w.copyLines(output, onDrop)
	return w
}

// Write takes one whole line. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.buffer)+len(line) > maxBufferSize {
		w.droppedCount++
	} else {
		w.buffer = append(w.buffer, line...)
	}
	sendSignal(w.hasLines)
	return len(line), nil
}

// Flush waits, within flushBudget, until the buffered lines have been written.
func (w *Writer) Flush() {
	startTime := time.Now()
	w.mutex.Lock()
	if startTime.Sub(w.budgetStartTime) >= flushBudgetInterval {
		w.budgetStartTime, w.flushDuration = startTime, 0
	}
	if w.flushed == nil {
		w.flushed = make(chan struct{})
	}
	flushed, timeout := w.flushed, flushBudget-w.flushDuration
	w.mutex.Unlock()
	sendSignal(w.hasLines)
	sendSignal(w.hasFlush)
	if timeout <= 0 {
		return
	}
	select {
	case <-flushed:
	case <-time.After(timeout):
	}
	w.mutex.Lock()
	w.flushDuration += time.Since(startTime)
	w.mutex.Unlock()
}

// Close waits up to closeTimeout until the buffered lines have been written.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	sendSignal(w.hasLines)
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (w *Writer) copyLines(output io.Writer, onDrop func(lineCount int)) {
	defer close(w.done)
	var lines []byte
	for range w.hasLines {
		w.mutex.Lock()
		lines, w.buffer = w.buffer, lines[:0]
		droppedCount, isClosed, flushed := w.droppedCount, w.isClosed, w.flushed
		w.droppedCount, w.flushed = 0, nil
		w.mutex.Unlock()
		if droppedCount > 0 {
			onDrop(droppedCount)
		}
		_, _ = output.Write(lines) // A failed write has nowhere to be reported.
		if flushed != nil {
			close(flushed)
		}
		if isClosed {
			return
		}
		select {
		case <-w.hasFlush:
		case <-time.After(minWriteInterval):
		}
	}
}
