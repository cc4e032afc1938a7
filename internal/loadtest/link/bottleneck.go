package link

import (
	"sync"
	"time"
)

// Bottleneck is a drop-tail queue with a constant rate that several flows share. It is safe for concurrent use.
type Bottleneck struct {
	origin         time.Time
	bytesPerSecond float64
	// maxQueueTime is the time in which a full queue drains.
	maxQueueTime time.Duration
	// countsPackets gives each packet a size of 1.
	countsPackets bool

	mutex                      sync.Mutex
	lastArrivalTime, busyUntil time.Time
	offeredBytes               []int64
}

// NewBottleneck returns an empty queue. kbps must be positive, and a bufferBytes of 0 is unlimited. The load
// is counted in whole seconds from origin, and not before it.
func NewBottleneck(origin time.Time, kbps float64, bufferBytes int) *Bottleneck {
	b := &Bottleneck{origin: origin, bytesPerSecond: kbps * 1000 / 8, maxQueueTime: never}
	if bufferBytes > 0 {
		b.maxQueueTime = b.getTransmitTime(bufferBytes)
	}
	return b
}

// NewPacketBottleneck is NewBottleneck for a limit of packets a second, whatever their sizes.
func NewPacketBottleneck(origin time.Time, packetRate float64, maxQueueTime time.Duration) *Bottleneck {
	return &Bottleneck{origin: origin, bytesPerSecond: packetRate, maxQueueTime: maxQueueTime, countsPackets: true}
}

func (b *Bottleneck) getTransmitTime(size int) time.Duration {
	return time.Duration(float64(size) / b.bytesPerSecond * float64(time.Second))
}

// SchedulePacket offers an IP packet of size bytes. It returns when the packet has left the queue, or false if
// the queue is full.
func (b *Bottleneck) SchedulePacket(now time.Time, size int) (departureTime time.Time, isAccepted bool) {
	if b.countsPackets {
		size = 1
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if offset := now.Sub(b.origin); offset >= 0 {
		index := int(offset / time.Second)
		for len(b.offeredBytes) <= index {
			b.offeredBytes = append(b.offeredBytes, 0)
		}
		b.offeredBytes[index] += int64(size)
	}
	// Concurrent callers read the clock at slightly different times.
	if now.After(b.lastArrivalTime) {
		b.lastArrivalTime = now
	}
	queueTime := max(b.busyUntil.Sub(b.lastArrivalTime), 0) + b.getTransmitTime(size)
	if queueTime > b.maxQueueTime {
		return time.Time{}, false
	}
	b.busyUntil = b.lastArrivalTime.Add(queueTime)
	return b.busyUntil, true
}

// LoadRatios returns the bytes offered over the capacity, for each second from origin to the latest packet.
func (b *Bottleneck) LoadRatios() []float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	ratios := make([]float64, 0, len(b.offeredBytes))
	for _, byteCount := range b.offeredBytes {
		ratios = append(ratios, float64(byteCount)/b.bytesPerSecond)
	}
	return ratios
}
