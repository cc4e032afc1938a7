package membership

import (
	"sync/atomic"
)

// Statistics holds a List's counters.
type Statistics struct {
	// SentPacketCount and SentByteCount cover UDP payloads, and not the periodic state exchange over TCP.
	SentPacketCount, SentByteCount uint64
	// DroppedMessageCount counts messages that were too large, found the queue full, or had no recipient.
	DroppedMessageCount uint64
	// DepartureCount counts the members that left or were declared dead.
	DepartureCount uint64
	// ExchangeCount counts the state exchanges that this node started with seeds and restarted nodes.
	ExchangeCount uint64
}

type counters struct{ sentPackets, sentBytes, droppedMessages, departures, exchanges atomic.Uint64 }

// GetStatistics returns the totals since Join.
func (l *List) GetStatistics() Statistics {
	c := &l.counters
	return Statistics{
		c.sentPackets.Load(), c.sentBytes.Load(), c.droppedMessages.Load(), c.departures.Load(), c.exchanges.Load(),
	}
}
