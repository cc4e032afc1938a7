package emulator

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Once a device is coalescingAgeTicks old, it gets its packets every coalescingTicks, as from a radio that
// aggregates them. That shares the cache misses on its state, only ever adds delay, and counts as lag.
const (
	coalescingTicks    = 4
	coalescingAgeTicks = 2000
)

// packet is a pooled UDP datagram. The kernel and the client use its buffer directly.
type packet struct {
	mapping      *mapping
	deliveryTime time.Time
	tick         int64
	direction    link.Direction
	size         int
	buffer       [udpio.MaxReceiveSize]byte
}

func (p *packet) getData() []byte { return p.buffer[:p.size:p.size] }

func (w *Worker) allocatePacket() *packet {
	if count := len(w.freePackets); count > 0 {
		p := w.freePackets[count-1]
		prefetch.Load(w.freePackets[max(count-1-prefetchDistance, 0)])
		w.freePackets = w.freePackets[:count-1]
		return p
	}
	return &packet{}
}

func (w *Worker) releasePacket(p *packet) {
	p.mapping = nil
	w.freePackets = append(w.freePackets, p)
}

// handleReceived takes a datagram that the kernel received at arrivalTime.
func (w *Worker) handleReceived(arrivalTime time.Time, key mappingKey, p *packet) {
	w.statistics.PacketCount++
	p.mapping = w.mappings[key]
	p.direction = link.Downlink
	if p.mapping == nil {
		p.mapping = w.acceptFlow(key)
	}
	switch {
	case p.mapping == nil:
		w.releasePacket(p)
	case p.mapping.forwarding != nil:
		w.forwardPacket(arrivalTime, p)
	default:
		w.shapePacket(arrivalTime, p)
	}
}

// shapePacket takes a packet as it enters its link.
func (w *Worker) shapePacket(now time.Time, p *packet) {
	m := p.mapping
	route := m.owner.getRoute(p.direction, m.path)
	route.Blocked = route.Blocked || !m.isOpen(now)
	verdict := m.owner.shaper.ScheduleRoutedPacket(now, p.direction, p.size, route)
	m.capturer.CapturePacket(now, p.direction, m.path, p.getData(), verdict.DeliveryTime)
	if verdict.DeliveryTime.IsZero() {
		w.releasePacket(p)
		return
	}
	p.deliveryTime = verdict.DeliveryTime
	w.schedulePacket(p)
	if verdict.Duplicate {
		w.scheduleCopy(p.deliveryTime, p.direction, m, p.getData())
	}
}

func (w *Worker) scheduleCopy(deliveryTime time.Time, direction link.Direction, m *mapping, data []byte) {
	p := w.allocatePacket()
	p.mapping, p.direction, p.deliveryTime, p.size = m, direction, deliveryTime, copy(p.buffer[:], data)
	w.schedulePacket(p)
}

func (w *Worker) schedulePacket(p *packet) {
	tick := w.deliveries.getTick(p.deliveryTime)
	if age := tick - p.mapping.owner.device.firstTick; age > coalescingAgeTicks && p.direction == link.Downlink {
		tick += coalescingTicks - 1 - (age-1)%coalescingTicks
	}
	w.deliveries.pushPacket(p, tick)
}

// deliverPacket takes a packet as it leaves its link or forwarder.
func (w *Worker) deliverPacket(now time.Time, p *packet) {
	w.statistics.AddLag(now.Sub(p.deliveryTime))
	if p.mapping.forwarding != nil {
		w.poller.queuePacket(p)
		return
	}
	owner := p.mapping.owner
	device := owner.device
	switch {
	case owner.isBlocked(p.direction):
	case p.direction == link.Uplink:
		w.poller.queuePacket(p)
		return
	case device.isRunning():
		device.client.HandleDatagram(now, p.mapping.path, p.getData())
		device.RequestPoll()
	}
	w.releasePacket(p)
}
