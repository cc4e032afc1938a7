package shard

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// A backlog begins with a request that has waited in the socket for backlogRequestAge, and ends with a read
	// whose requests have all waited for less than half of that.
	backlogRequestAge = 250 * time.Millisecond
	// A shard with spare CPU time reads the requests of a pause in less than standingBacklogDuration.
	standingBacklogDuration = 300 * time.Millisecond
	// requestBacklogMemory is how long a shard still refuses handshakes after a standing backlog.
	requestBacklogMemory = time.Second

	// handledRequestCount is about the number of requests that a socket holds.
	handledRequestCount = 4096
)

type backlogState uint8

const (
	backlogNone backlogState = iota
	// backlogRecent may be that of a single pause. The shard prefers reads to polls.
	backlogRecent
	// backlogStanding means that requests arrive faster than the shard serves them. It also refuses handshakes.
	backlogStanding
)

// requestBacklog tells from the age of the SDK's requests whether a shard keeps up with them. See
// journal/deep-overload.md.
type requestBacklog struct {
	state backlogState
	// startTime is when the state last left backlogNone, and standingTime the latest read in backlogStanding.
	startTime, standingTime time.Time
	// handled is a direct-mapped cache. It is nil before the first backlog.
	handled *[handledRequestCount]handledRequest
}

// requestKey is equal for the copies and retransmissions of a request.
type requestKey struct {
	transaction [control.TransactionPrefixSize]byte
	// size separates the datagrams of one transaction, such as a join and its padding.
	size uint16
}

type handledRequest struct {
	key requestKey
	// time is in Unix nanoseconds.
	time int64
}

// recordRead takes the age of the oldest request of a read, or 0 if it had none.
func (b *requestBacklog) recordRead(now time.Time, age time.Duration) {
	switch {
	case age < backlogRequestAge/2:
		b.state = backlogNone
	case b.state == backlogNone && age >= backlogRequestAge:
		b.state, b.startTime = backlogRecent, now
	case b.state != backlogNone && now.Sub(b.startTime) >= standingBacklogDuration:
		b.state, b.standingTime = backlogStanding, now
	}
}

// admitRequest returns false for a late request that arrived before the shard handled a copy of it. Its sender could
// not have had the answer yet, and sends another copy if that answer is lost.
func (b *requestBacklog) admitRequest(now, receiveTime time.Time, request []byte) bool {
	if now.Sub(receiveTime) < backlogRequestAge {
		return true
	}
	if b.handled == nil {
		b.handled = new([handledRequestCount]handledRequest)
	}
	key := requestKey{[control.TransactionPrefixSize]byte(request[control.STUNSelectorOffset:]), uint16(len(request))}
	slot := &b.handled[(binary.BigEndian.Uint16(key.transaction[control.TransactionPrefixSize-2:])+key.size)%handledRequestCount]
	// The slot's time is in the future after a step of the wall clock.
	if slot.key == key && receiveTime.UnixNano() < slot.time && slot.time <= now.UnixNano() {
		return false
	}
	*slot = handledRequest{key, now.UnixNano()}
	return true
}

// HasRequestBacklog reports whether requests have lately arrived faster than the shard could answer them.
func (s *Shard) HasRequestBacklog(now time.Time) bool {
	return now.Sub(s.input.backlog.standingTime) < requestBacklogMemory
}
