package gateway

import (
	"net"
	"net/http"
	"testing"
)

func TestUnfinishedRequestsDoNotKeepNewConnectionsOut(t *testing.T) {
	const maxCount = 10
	limiter := newConnectionLimiter(maxCount)
	openConnections := func(count int, states ...http.ConnState) (conns []net.Conn) {
		for range count {
			conn, _ := net.Pipe()
			for _, state := range states {
				limiter.recordState(conn, state)
			}
			conns = append(conns, conn)
		}
		return conns
	}
	requireOpen := func(kind string, conns []net.Conn) {
		for index, conn := range conns {
			if _, isOpen := limiter.open[conn]; !isOpen || len(limiter.open) > maxCount {
				t.Fatalf("%s connection %d: isOpen = %t among %d, expected true among %d", kind, index, isOpen, len(limiter.open), maxCount)
			}
		}
	}
	active := openConnections(maxCount, http.StateNew, http.StateActive)
	requireOpen("new", openConnections(maxCount/2, http.StateNew))
	openConnections(10*maxCount, http.StateNew)
	requireOpen("active", active[maxCount/2:])
}
