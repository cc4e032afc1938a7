package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// fleetQueueLength is in batches.
const fleetQueueLength = 64

// The queues of a fleetSocket, in the order in which udpio.Conn reads them.
const (
	urgentQueue = iota
	mainQueue
	tcpQueue
	queueCount
)

// fleetSocket replaces a udpio.Conn with moderated wake-ups. Only Wake is safe for concurrent use.
type fleetSocket struct {
	outbox
	batchSize int
	// send takes the datagrams of one Flush.
	send func([]udpio.Datagram)

	queues                              [queueCount][]udpio.Datagram
	batch                               []udpio.Datagram
	isWoken                             atomic.Bool
	readTime, deadline, preciseDeadline time.Time
}

func (s *fleetSocket) Wake() { s.isWoken.Store(true) }

func (s *fleetSocket) RequestPreciseWake(now, deadline time.Time) {
	if deadline.Sub(now) <= udpio.PreciseWakeHorizon {
		s.preciseDeadline = transport.PickEarlier(s.preciseDeadline, deadline)
	}
}

func (s *fleetSocket) Flush() {
	s.send(s.outbox)
	s.outbox = s.outbox[:0]
}

// Deliver takes ownership of the datagram's data.
func (s *fleetSocket) Deliver(datagram udpio.Datagram) {
	index := mainQueue
	if datagram.Path.TCP {
		index = tcpQueue
	} else if control.IsControl(datagram.Data) {
		index = urgentQueue
	}
	if len(s.queues[index]) < fleetQueueLength*s.batchSize {
		s.queues[index] = append(s.queues[index], datagram)
	}
}

// isReadable reports whether udpio.Conn.ReadBatch would return. Without a wait, a deadline needs no wake-up.
func (s *fleetSocket) isReadable(now time.Time, isWaiting bool) bool {
	isDue := func(deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
	if s.isWoken.Load() || len(s.queues[urgentQueue])+len(s.queues[tcpQueue]) > 0 || isDue(s.preciseDeadline) ||
		isDue(s.deadline) && !isWaiting {
		return true
	}
	hasWork := isDue(s.deadline) || len(s.queues[mainQueue]) > 0
	return hasWork && now.Truncate(udpio.LongWakeInterval).After(s.readTime)
}

func (s *fleetSocket) readBatch(now time.Time) []udpio.Datagram {
	s.isWoken.Store(false)
	s.readTime, s.batch = now, s.batch[:0]
	if !now.Before(s.preciseDeadline) {
		s.preciseDeadline = time.Time{}
	}
	for index, queue := range s.queues {
		count := min(len(queue), s.batchSize)
		s.batch = append(s.batch, queue[:count]...)
		s.queues[index] = slices.Delete(queue, 0, count)
	}
	return s.batch
}
