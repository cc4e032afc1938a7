package gateway

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"github.com/liverelay/liverelay/internal/support/descriptors"
	"github.com/liverelay/liverelay/internal/support/processors"
)

// connectionLimiter keeps an HTTP server at maxCount connections, or fewer if the descriptor limit is lower, by
// closing the one that has gone longest without a request.
// Refusing new connections instead would let idle ones keep viewers out. So would unfinished requests, so the oldest
// request is closed instead while requests hold more than half of the connections.
type connectionLimiter struct {
	maxCount int

	mutex sync.Mutex
	// open maps each connection to its element of idle, or of active during a request.
	open         map[net.Conn]*list.Element
	idle, active list.List
}

// LimitConnections returns the http.Server.ConnState of a connectionLimiter.
func LimitConnections(maxCount int) func(net.Conn, http.ConnState) {
	return newConnectionLimiter(maxCount).recordState
}

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, open: map[net.Conn]*list.Element{}}
}

// recordState is an http.Server's ConnState.
func (l *connectionLimiter) recordState(conn net.Conn, state http.ConnState) {
	processors.CheckSaturation()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isOpen := l.open[conn]
	if !isOpen && state != http.StateNew {
		return
	}
	if element != nil {
		// A list ignores the elements of another.
		l.idle.Remove(element)
		l.active.Remove(element)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.open[conn] = l.idle.PushBack(conn)
	case http.StateActive:
		l.open[conn] = l.active.PushBack(conn)
	default:
		delete(l.open, conn)
	}
	if state != http.StateNew {
		return
	}
	// The limit is read for each connection, because prlimit can change it.
	for maxCount := descriptors.CapConnections(l.maxCount); len(l.open) > maxCount; {
		candidates := &l.idle
		if l.active.Len() > l.idle.Len() {
			candidates = &l.active
		}
		oldest := candidates.Remove(candidates.Front()).(net.Conn)
		delete(l.open, oldest)
		go oldest.Close() // Sending a TLS alert can block.
	}
}
