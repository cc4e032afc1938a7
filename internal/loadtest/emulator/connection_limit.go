package emulator

import (
	"net"
	"sync"
	"time"
)

// connectionSlots holds one element per TCP connection of all workers. A quarter of the descriptors
// stays free for UDP sockets, proxies and files.
var connectionSlots = make(chan struct{}, readDescriptorLimit()/4*3)

// limitedConn holds one of the connectionSlots.
type limitedConn struct {
	net.Conn
	releaseSlot func()
}

func (c limitedConn) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}

// dialWithinLimit calls dial once a descriptor is free, unless canceled closes first.
func (w *Worker) dialWithinLimit(canceled <-chan struct{}, dial func() (net.Conn, error)) (net.Conn, error) {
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
