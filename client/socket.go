package client

import (
	"context"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// socketOverlap is how long the previous network's socket still receives after a change.
	socketOverlap = 2 * time.Second
	// minSocketLifetime separates a socket that the system reclaimed from one that never worked.
	minSocketLifetime = time.Second
)

// socket is the Viewer's socket on one network.
type socket struct {
	*udpio.Conn
	link     uint32
	openTime time.Time
}

// AppendDatagram discards a datagram for an earlier network.
func (s *socket) AppendDatagram(path udpio.Path, size int) []byte {
	if path.Link != s.link {
		return make([]byte, size)
	}
	return s.Conn.AppendDatagram(path, size)
}

// replaceSocket opens a socket on the present default network and moves the session to it.
func (v *Viewer) replaceSocket(ctx context.Context) error {
	next := &socket{openTime: time.Now()}
	if v.engine != nil {
		next.link = v.socket.Load().link + 1
	}
	var err error
	if next.Conn, err = udpio.Listen(udpio.Options{Link: next.link}); err != nil {
		return fmt.Errorf("open a UDP socket: %w", err)
	}
	if previous := v.socket.Swap(next); previous != nil {
		v.goroutines.Go(func() { v.drainSocket(ctx, previous) })
	}
	if v.engine != nil {
		v.engine.NotifyNetworkChange(next.openTime, next.link)
	}
	return nil
}

// drainSocket forwards what previous receives during socketOverlap, and closes it.
func (v *Viewer) drainSocket(ctx context.Context, previous *socket) {
	defer previous.Close()
	ctx, cancel := context.WithTimeout(ctx, socketOverlap)
	defer cancel()
	context.AfterFunc(ctx, previous.Wake)
	for ctx.Err() == nil {
		datagrams, err := previous.ReadBatch(time.Time{})
		if err != nil {
			return
		}
		for _, datagram := range datagrams {
			v.socket.Load().Deliver(datagram)
		}
	}
}

// readDatagrams passes the datagrams that arrive by deadline to the engine.
func (v *Viewer) readDatagrams(deadline time.Time) error {
	socket := v.socket.Load()
	datagrams, err := socket.ReadBatch(deadline)
	now := time.Now()
	if err != nil {
		if now.Sub(socket.openTime) < minSocketLifetime {
			return fmt.Errorf("read from the UDP socket: %w", err)
		}
		v.isNetworkChanged.Store(true) // iOS closes the sockets of a suspended app.
	}
	if v.engine != nil {
		for _, datagram := range datagrams {
			v.engine.HandleDatagram(now, datagram.Path, datagram.Data)
		}
	}
	return nil
}
