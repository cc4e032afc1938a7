package emulator

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
)

const (
	deliverySlotCount = 1024
	// prefetchDistance is how many packets ahead the memory is requested.
	prefetchDistance = 3
)

// deliveryQueue holds the packets that are inside an uplink or a forwarder, in one slice per tick. A packet has
// left the CPU cache by the time that it is due, and a slice, unlike the lists of a timer wheel, allows prefetching.
type deliveryQueue struct {
	start time.Time
	// tick is the first tick that is not exhausted, and index the next packet in its slot.
	tick  int64
	index int
	slots [deliverySlotCount][]*packet
}

// getTick returns the first tick that is not before deliveryTime.
func (q *deliveryQueue) getTick(deliveryTime time.Time) int64 {
	return int64((deliveryTime.Sub(q.start) + timerwheel.Resolution - 1) / timerwheel.Resolution)
}

// getLastTick returns the last tick that is not after now.
func (q *deliveryQueue) getLastTick(now time.Time) int64 {
	return int64(now.Sub(q.start) / timerwheel.Resolution)
}

func (q *deliveryQueue) getTime(tick int64) time.Time {
	return q.start.Add(time.Duration(tick) * timerwheel.Resolution)
}

func (q *deliveryQueue) pushPacket(p *packet, tick int64) {
	p.tick = tick
	slot := &q.slots[max(tick, q.tick)%deliverySlotCount]
	*slot = append(*slot, p)
}

// findNextTick returns the first tick that may have a packet, or limit if that is earlier.
func (q *deliveryQueue) findNextTick(limit int64) int64 {
	for tick := q.tick; tick < limit; tick++ {
		if len(q.slots[tick%deliverySlotCount]) > 0 {
			return tick
		}
	}
	return limit
}

// popDue returns the next packet that is due at now, or nil.
func (q *deliveryQueue) popDue(now time.Time) *packet {
	for lastTick := q.getLastTick(now); q.tick <= lastTick; q.tick++ {
		slot := q.slots[q.tick%deliverySlotCount]
		for q.index < len(slot) {
			if q.index+prefetchDistance < len(slot) {
				prefetch.Load(slot[q.index+prefetchDistance])
			}
			p := slot[q.index]
			if q.index++; p.tick <= q.tick {
				slot[q.index-1] = nil
				return p
			}
		}
		// What remains is due in a later revolution.
		remaining := slot[:0]
		for _, p := range slot {
			if p != nil {
				remaining = append(remaining, p)
			}
		}
		q.slots[q.tick%deliverySlotCount], q.index = remaining, 0
	}
	return nil
}
