package link

import (
	"bytes"
	"slices"
	"time"
)

// Packet is a datagram that has crossed a Pipe.
type Packet[Address any] struct {
	Direction    Direction
	Address      Address
	Data         []byte
	DeliveryTime time.Time
}

// Pipe is a Shaper that also holds the packets in flight. Address is any value that the caller
// attaches to a packet, such as a udpio.Path.
type Pipe[Address any] struct {
	shaper  *Shaper
	packets []Packet[Address] // Ordered by DeliveryTime.
}

// NewPipe returns an empty pipe.
func NewPipe[Address any](now time.Time, parameters Parameters, seed uint64) *Pipe[Address] {
	return &Pipe[Address]{shaper: NewShaper(now, parameters, seed)}
}

// Send passes a copy of data to the link.
func (p *Pipe[Address]) Send(now time.Time, direction Direction, address Address, data []byte) Verdict {
	return p.SendRouted(now, direction, address, data, Route{})
}

// SendRouted is Send for a packet that also crosses route.
func (p *Pipe[Address]) SendRouted(
	now time.Time, direction Direction, address Address, data []byte, route Route,
) Verdict {
	verdict := p.shaper.ScheduleRoutedPacket(now, direction, len(data), route)
	if verdict.Drop == NotDropped {
		p.insertPacket(Packet[Address]{direction, address, bytes.Clone(data), verdict.DeliveryTime})
	}
	if verdict.Duplicate {
		p.insertPacket(Packet[Address]{direction, address, bytes.Clone(data), verdict.DeliveryTime})
	}
	return verdict
}

func (p *Pipe[Address]) insertPacket(packet Packet[Address]) {
	index := len(p.packets)
	for index > 0 && p.packets[index-1].DeliveryTime.After(packet.DeliveryTime) {
		index--
	}
	p.packets = slices.Insert(p.packets, index, packet)
}

// Receive removes the next packet, of either direction, that has arrived by now.
func (p *Pipe[Address]) Receive(now time.Time) (packet Packet[Address], ok bool) {
	if len(p.packets) == 0 || p.packets[0].DeliveryTime.After(now) {
		return packet, false
	}
	packet, p.packets = p.packets[0], p.packets[1:]
	return packet, true
}

// GetNextDeliveryTime returns when the next packet arrives, or the zero time if none is in flight.
func (p *Pipe[Address]) GetNextDeliveryTime() time.Time {
	if len(p.packets) == 0 {
		return time.Time{}
	}
	return p.packets[0].DeliveryTime
}
