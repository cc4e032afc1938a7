package bridge

import (
	"context"
	"net"
	"slices"
	"sync"
)

// maxHandshakeCount is how many connections a listener keeps whose token the gateway has not yet accepted.
const maxHandshakeCount = 1024

// acceptConnections serves each accepted connection in its own goroutine. Until serveConnection calls endHandshake,
// a later connection may cancel its context. When ctx ends, it waits for the goroutines and returns nil.
func acceptConnections[Connection interface{ RemoteAddr() net.Addr }](
	ctx context.Context, acceptConnection func() (Connection, error),
	serveConnection func(ctx context.Context, connection Connection, endHandshake func()),
) error {
	var connections sync.WaitGroup
	var handshakes handshakeList
	for {
		connection, err := acceptConnection()
		if ctx.Err() != nil {
			connections.Wait()
			return nil
		} else if err != nil {
			return err
		}
		connectionContext, cancel := context.WithCancel(ctx)
		address, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
		endHandshake := handshakes.addHandshake(&handshake{address, cancel})
		connections.Go(func() {
			defer cancel()
			defer endHandshake()
			serveConnection(connectionContext, connection, endHandshake)
		})
	}
}

type handshake struct {
	address string
	cancel  context.CancelFunc
}

// handshakeList is ordered by age, and safe for concurrent use.
type handshakeList struct {
	mutex      sync.Mutex
	handshakes []*handshake
}

// addHandshake cancels, beyond maxHandshakeCount, the oldest handshake of the address that has the most. To refuse
// the new one would let silent connections lock out every host.
func (l *handshakeList) addHandshake(added *handshake) (removeHandshake func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handshakes = append(l.handshakes, added)
	if len(l.handshakes) > maxHandshakeCount {
		counts, maxCount := map[string]int{}, 0
		for _, pending := range l.handshakes {
			counts[pending.address]++
			maxCount = max(maxCount, counts[pending.address])
		}
		index := slices.IndexFunc(l.handshakes, func(pending *handshake) bool {
			return counts[pending.address] == maxCount
		})
		l.handshakes[index].cancel()
		l.handshakes = slices.Delete(l.handshakes, index, index+1)
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.handshakes = slices.DeleteFunc(l.handshakes, func(pending *handshake) bool { return pending == added })
	}
}
