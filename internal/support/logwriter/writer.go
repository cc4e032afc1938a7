// Package logwriter decouples logging from its destination, so that a slow reader of standard error blocks no caller.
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
)

// Writer buffers lines, and drops those that find the buffer full. It is safe for concurrent use.
type Writer struct {
	hasLines, done chan struct{}

	mutex        sync.Mutex
	buffer       []byte
	droppedCount int
	isClosed     bool
}

// Start returns a Writer for output. After a loss, it calls onDrop, which may log, before its next write.
func Start(output io.Writer, onDrop func(lineCount int)) *Writer {
	w := &Writer{hasLines: make(chan struct{}, 1), done: make(chan struct{})}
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
	w.wakeCopier()
	return len(line), nil
}

// Close waits up to closeTimeout until the buffered lines have been written.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.wakeCopier()
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}

func (w *Writer) wakeCopier() {
	select {
	case w.hasLines <- struct{}{}:
	default:
	}
}

func (w *Writer) copyLines(output io.Writer, onDrop func(lineCount int)) {
	defer close(w.done)
	var lines []byte
	for range w.hasLines {
		w.mutex.Lock()
		lines, w.buffer = w.buffer, lines[:0]
		droppedCount, isClosed := w.droppedCount, w.isClosed
		w.droppedCount = 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			onDrop(droppedCount)
		}
		_, _ = output.Write(lines) // A failed write has nowhere to be reported.
		if isClosed {
			return
		}
		time.Sleep(minWriteInterval)
	}
}
