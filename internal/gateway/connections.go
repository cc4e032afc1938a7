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
// Refusing new connections instead would let idle ones keep viewers out.
type connectionLimiter struct {
	maxCount int

	mutex sync.Mutex
	// open maps each connection to its element of idle, or to nil during a request.
	open map[net.Conn]*list.Element
	idle list.List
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
		l.idle.Remove(element)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.open[conn] = l.idle.PushBack(conn)
	case http.StateActive:
		l.open[conn] = nil
	default:
		delete(l.open, conn)
	}
	if state != http.StateNew {
		return
	}
	// The limit is read for each connection, because prlimit can change it.
	for maxCount := descriptors.CapConnections(l.maxCount); len(l.open) > maxCount && l.idle.Len() > 0; {
		oldest := l.idle.Remove(l.idle.Front()).(net.Conn)
		delete(l.open, oldest)
		go oldest.Close() // Sending a TLS alert can block.
	}
}
