package receiver

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// bundleTable holds the bundles of one connection that the sender may still be repairing.
type bundleTable struct {
	hasStarted   bool
	newestNumber uint16
	// newestTime is when the first shard of that bundle arrived.
	newestTime time.Duration
	// slots is indexed by the number modulo its length.
	slots [chunk.MaxOpenBundles]bundleSlot
}

// bundleSlot has no assembly once its bundle is complete.
type bundleSlot struct {
	assembly *bundleAssembly
	number   uint16
	isUsed   bool
}

// bundleAssembly collects the shards of one bundle.
type bundleAssembly struct {
	blockAssembly
	// body has chunk.MaxBundleShardSize bytes for each data shard.
	body      []byte
	dataCount int
	// shardSize is 0 while only the last data shard has arrived, which then waits at the start of body.
	shardSize, lastShardSize int
	// prefixCount data shards have arrived without a gap.
	prefixCount int
	decoder     chunk.BundleDecoder
}

var bundlePools [sizeClassCount]sync.Pool

func newBundleAssembly(dataCount int) *bundleAssembly {
	size := dataCount * chunk.MaxBundleShardSize
	class, capacity := findSizeClass(size)
	a, ok := bundlePools[class].Get().(*bundleAssembly)
	if !ok {
		a = &bundleAssembly{body: make([]byte, capacity)}
	}
	*a = bundleAssembly{blockAssembly: blockAssembly{parity: a.parity}, body: a.body[:size], dataCount: dataCount}
	return a
}

func (s *bundleSlot) releaseAssembly() {
	if a := s.assembly; a != nil {
		a.releaseParity()
		class, _ := findSizeClass(len(a.body))
		bundlePools[class].Put(a)
		s.assembly = nil
	}
}

func (t *bundleTable) reset() {
	for index := range t.slots {
		t.slots[index].releaseAssembly()
	}
	*t = bundleTable{}
}

// recordNumber reports whether number is the first sign of a new bundle.
func (t *bundleTable) recordNumber(now time.Duration, number uint16) (isNew bool) {
	if isNew = !t.hasStarted || int16(number-t.newestNumber) > 0; isNew {
		t.hasStarted, t.newestNumber, t.newestTime = true, number, now
	}
	return isNew
}

// findSlot returns nil if the bundle is complete, or so old that the sender has given it up.
func (t *bundleTable) findSlot(id chunk.BundleShardID) *bundleSlot {
	if t.newestNumber-id.Number >= chunk.MaxOpenBundles {
		return nil
	}
	slot := &t.slots[id.Number%chunk.MaxOpenBundles]
	if !slot.isUsed || slot.number != id.Number {
		slot.releaseAssembly()
		*slot = bundleSlot{assembly: newBundleAssembly(int(id.DataCount)), number: id.Number, isUsed: true}
	}
	if slot.assembly == nil {
		return nil
	}
	return slot
}

// acceptsShard reports whether the shard is missing, and agrees with the earlier ones.
func (a *bundleAssembly) acceptsShard(id chunk.BundleShardID, size int) bool {
	switch {
	case int(id.DataCount) != a.dataCount || a.received.Contains(int(id.Index)) || size == 0 || size > chunk.MaxBundleShardSize:
		return false
	case a.shardSize == 0:
		return size >= a.lastShardSize
	case int(id.Index) == a.dataCount-1:
		return size <= a.shardSize
	default:
		return size == a.shardSize
	}
}

// addShard requires acceptsShard. It returns the number of data shards that parity restored.
func (a *bundleAssembly) addShard(index int, shard []byte) (recoveredCount int) {
	lastIndex := a.dataCount - 1
	if index == lastIndex {
		a.lastShardSize = len(shard)
	} else if a.shardSize == 0 {
		a.shardSize = len(shard)
		copy(a.body[lastIndex*a.shardSize:], a.body[:a.lastShardSize])
	}
	if a.received.Add(index); index <= lastIndex {
		copy(a.body[index*a.shardSize:], shard)
	} else {
		a.addParity(index, shard)
	}
	if a.received.Len() < a.dataCount {
		a.prefixCount = a.received.FindFirstAbsent()
		return 0
	}
	a.prefixCount = a.dataCount
	data := a.body[:a.dataCount*a.shardSize]
	clear(data[lastIndex*a.shardSize+a.lastShardSize:])
	if len(a.parity) > 0 {
		chunk.RecoverBlock(data, &a.received, a.parity)
	}
	return len(a.parity)
}

// handleBundleShard passes on each frame once all shards up to its end have arrived.
func (r *Receiver) handleBundleShard(wallTime time.Time, packet *chunk.Packet) {
	id, err := chunk.DecodeBundleShardID(packet.Timestamp)
	if err != nil {
		r.statistics.InvalidPacketCount++
		return
	}
	if r.bundles.recordNumber(r.lastTime, id.Number) {
		pause := chunk.GetPause(packet.Type)
		if !r.isBackground {
			r.newFrameTime = max(r.newFrameTime, r.lastTime-pause) // The header makes this exact.
		}
		if r.silence.pauseEndTime = r.lastTime + pause - usualPause; pause > 0 && r.player != nil {
			r.player.RecordSenderPause()
		}
	}
	if r.isBackground {
		r.chunkTime, r.frameTime = r.lastTime, r.lastTime
		return
	}
	slot := r.bundles.findSlot(id)
	if slot == nil || !slot.assembly.acceptsShard(id, len(packet.Payload)) {
		r.statistics.RedundantChunkCount++
		return
	}
	a := slot.assembly
	r.chunkTime = r.lastTime
	previousCount := a.prefixCount
	r.statistics.RecoveredChunkCount += uint64(a.addShard(int(id.Index), packet.Payload))
	if a.prefixCount == previousCount {
		return
	}
	prefix := a.body[:a.prefixCount*a.shardSize]
	if previousCount == 0 && len(prefix) >= chunk.BundleHeaderSize && id.Number == r.bundles.newestNumber {
		header := chunk.ReadBundleHeader(prefix)
		r.path = chunk.DecodePathStatus(header.PathStatus)
		r.newFrameTime = max(r.newFrameTime, r.bundles.newestTime-time.Duration(header.HoldMillis)*time.Millisecond)
	}
	var frame media.Frame
	for a.decoder.ReadFrame(prefix, &frame) {
		r.addFrame(wallTime, &frame)
	}
	if a.prefixCount == a.dataCount {
		slot.releaseAssembly()
	}
}

// addFrame copies a whole frame into its sequencer.
func (r *Receiver) addFrame(wallTime time.Time, frame *media.Frame) {
	index := r.getSequencerIndex(frame.Track)
	a := r.sequencers[index].findAssembly(&chunk.Chunk{
		FrameID: chunk.FrameID{Track: frame.Track, Position: frame.Position}, Keyframe: frame.Keyframe, Layout: chunk.GetLayout(frame),
	})
	if a == nil || a.isComplete() {
		return
	}
	a.setFrame(frame)
	a.updateTime, a.frame.ArrivalTime = r.lastTime, wallTime
	r.newestPositions[frame.Track] = max(r.newestPositions[frame.Track], frame.Position)
	r.releaseFrames(wallTime, index, r.sequencers[index].findNext())
}
