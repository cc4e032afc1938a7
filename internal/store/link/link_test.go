package link

import (
	"testing"

	"github.com/liverelay/liverelay/internal/store/protocol"
)

func TestStalledConnectionBoundsItsQueue(t *testing.T) {
	queue, message := NewSendQueue(), make([]byte, protocol.MaxBatchSize)
	for range 2 * maxQueuedBytes / protocol.MaxBatchSize {
		queue.EnqueueMessage(message)
	}
	if size := len(queue.takeFrames(nil)); size > maxQueuedBytes+protocol.MaxBatchSize || queue.GetDropCount() == 0 {
		t.Errorf("%d bytes wait after %d drops, expected about %d", size, queue.GetDropCount(), maxQueuedBytes)
	}
}
