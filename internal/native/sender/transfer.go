package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/support/deque"
)

// transfer is the delivery of one block of a frame, or of a bundle, whose frame is its last one. It ends when any
// dataCount shards have arrived.
type transfer struct {
	selection
	startTime time.Duration
	// used holds the shards that are in flight or have arrived.
	used                    chunk.ShardSet
	bundle                  bundleInfo
	firstShard, firstParity uint16
	datagramSize            uint16
	dataCount, shardCount   uint8
	arrivedCount            uint8
	// dueCount is the number of shards to send next.
	dueCount uint8
	// copyCount is the number of later audio packets that have repeated the frame.
	copyCount uint8
	// hasLoss is true once a shard was lost, and repaired once that needed another round.
	hasLoss, repaired bool
}

func (t *transfer) isComplete() bool { return t.arrivedCount >= t.dataCount }

// getDeficit returns how many more shards are needed if all that are in flight arrive.
func (t *transfer) getDeficit() int { return int(t.dataCount) - t.used.Len() }

// scheduleShards makes the deficit due, and up to extraCount more shards.
func (t *transfer) scheduleShards(extraCount int) {
	t.dueCount = uint8(t.getDeficit() + min(extraCount, int(t.shardCount-t.dataCount)))
}

// takeShards returns the next due shards, which are consecutive. Data comes before parity, which the receiver has to
// decode. The last data shard comes alone, because a bundle's may be shorter.
func (t *transfer) takeShards(maxCount int) (first, count int) {
	first, lastData := t.used.FindFirstAbsent(), int(t.dataCount)-1
	if first <= lastData {
		maxCount = min(maxCount, max(lastData-first, 1))
	}
	for ; count < maxCount && !t.used.Contains(first+count); count++ {
		t.used.Add(first + count)
	}
	t.dueCount -= uint8(count)
	return first, count
}

// getChunk returns the payload for a shard of a single frame.
func (t *transfer) getChunk(index int) []byte {
	if index < int(t.dataCount) {
		return chunk.GetChunks(t.frame)[int(t.firstShard)+index]
	}
	return chunk.GetParity(t.frame)[int(t.firstParity)+index-int(t.dataCount)]
}

// transferQueue holds transfers from the oldest unfinished one, under consecutive IDs.
type transferQueue struct {
	transfers deque.Deque[transfer]
	firstID   uint16
	// dueIndex is at or before the first transfer with due shards.
	dueIndex int
}

// getTransfer returns nil if the transfer has been removed.
func (q *transferQueue) getTransfer(id uint16) *transfer {
	if index := int(id - q.firstID); index < q.transfers.Len() {
		return q.transfers.At(index)
	}
	return nil
}

func (q *transferQueue) getOldest() *transfer { return q.getTransfer(q.firstID) }

// findDue returns the oldest transfer with due shards, so repairs precede new frames.
func (q *transferQueue) findDue() (due *transfer, id uint16) {
	for ; q.dueIndex < q.transfers.Len(); q.dueIndex++ {
		if t := q.transfers.At(q.dueIndex); t.dueCount > 0 {
			return t, q.firstID + uint16(q.dueIndex)
		}
	}
	return nil, 0
}

func (q *transferQueue) markDue(id uint16) { q.dueIndex = min(q.dueIndex, int(id-q.firstID)) }

func (q *transferQueue) removeOldest() {
	q.transfers.PopFront()
	q.firstID++
	q.dueIndex = max(q.dueIndex-1, 0)
}

// findHeldShards returns what receivedRanges say about a block of frame. whole is true if the receiver has
// the entire frame.
func findHeldShards(receivedRanges []chunk.ReceivedRange, frame *media.Frame, blockIndex int) (shards chunk.ShardSet, whole bool) {
	for index := range receivedRanges {
		received := &receivedRanges[index]
		if received.Track != frame.Track {
			continue
		}
		if frame.Position-received.Position < media.Position(received.FrameCount) {
			return shards, true
		}
		if frame.Position == received.Position && blockIndex == int(received.BlockIndex) {
			shards = received.Shards
		}
	}
	return shards, false
}
