package emulator

import (
	"net"
	"sync"
	"time"
)

// Across all workers, connectionSlots holds one element per TCP connection, and natSocketSlots one per UDP socket
// beyond the shared ones. A quarter of the descriptors stays free for the shared sockets, proxies and files.
var (
	connectionSlots = make(chan struct{}, readDescriptorLimit()/2)
	natSocketSlots  = make(chan struct{}, readDescriptorLimit()/4)
)

// limitedConn holds one of the connectionSlots.
type limitedConn struct {
	net.Conn
	releaseSlot func()
}

func (c limitedConn) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}

// DialWithinLimit calls dial once a descriptor is free, unless canceled closes first.
func (w *Worker) DialWithinLimit(canceled <-chan struct{}, dial func() (net.Conn, error)) (net.Conn, error) {
	select {
	case w.connectionSlots <- struct{}{}:
	default:
		w.Post(func(time.Time) { w.statistics.DelayedConnectionCount++ })
		select {
		case w.connectionSlots <- struct{}{}:
		case <-canceled:
			return nil, net.ErrClosed
		}
	}
	releaseSlot := sync.OnceFunc(func() { <-w.connectionSlots })
	conn, err := dial()
	if err != nil {
		releaseSlot()
		return nil, err
	}
	return limitedConn{conn, releaseSlot}, nil
}
