package client

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// socketOverlap is how long the previous network's socket still receives after a change.
	socketOverlap = 2 * time.Second
	// minSocketLifetime separates a socket that the system reclaimed from one that never worked.
	minSocketLifetime = time.Second
)

// datagramConn is the part of udpio.Conn that a Viewer uses.
type datagramConn interface {
	udpio.Output
	udpio.TCPCloser
	Flush()
	ReadBatch(deadline time.Time) ([]udpio.Datagram, error)
	Deliver(udpio.Datagram)
	Wake()
	Close() error
}

func listenUDP(options udpio.Options) (datagramConn, error) { return udpio.Listen(options) }

// socket is the Viewer's socket on one network. Behind a NAT64 it translates IPv4 addresses, so that the engine
// can use them in entries, redirects and alternates alike.
type socket struct {
	datagramConn
	link     uint32
	openTime time.Time
	// lacksIPv4 is set by the first failed send to an IPv4 address.
	lacksIPv4 bool
	// nat64Prefix is the zero value unless lacksIPv4 is set and the network has a NAT64.
	nat64Prefix netip.Prefix
	// originals maps each synthesized address to its IPv4 address.
	originals map[netip.AddrPort]netip.AddrPort
}

// AppendDatagram discards a datagram for an earlier network.
func (s *socket) AppendDatagram(path udpio.Path, size int) []byte {
	if path.Link != s.link {
		return make([]byte, size)
	}
	return s.datagramConn.AppendDatagram(s.translatePath(path), size)
}

func (s *socket) CloseOtherTCPConnections(kept udpio.Path) {
	s.datagramConn.CloseOtherTCPConnections(s.translatePath(kept))
}

func (s *socket) translatePath(path udpio.Path) udpio.Path {
	if original := path.Remote; s.nat64Prefix.IsValid() && original.Addr().Is4() {
		path.Remote = netip.AddrPortFrom(embedIPv4(s.nat64Prefix, original.Addr()), original.Port())
		s.originals[path.Remote] = original
	}
	return path
}

// ReadBatch restores the addresses that AppendDatagram has translated.
func (s *socket) ReadBatch(deadline time.Time) ([]udpio.Datagram, error) {
	datagrams, err := s.datagramConn.ReadBatch(deadline)
	for index, datagram := range datagrams {
		if original, ok := s.originals[datagram.Path.Remote]; ok {
			datagrams[index].Path.Remote = original
		}
	}
	return datagrams, err
}

// handleSendError handles a datagram for path that the system did not send from source.
func (v *Viewer) handleSendError(ctx context.Context, now time.Time, source *socket, path udpio.Path) {
	v.engine.HandleSendError(now, path)
	if path.Remote.Addr().Is4() && !source.lacksIPv4 {
		source.lacksIPv4 = true
		v.startNAT64Lookup(ctx, source)
	}
}

// replaceSocket opens a socket on the present default network and moves the session to it.
func (v *Viewer) replaceSocket(ctx context.Context) error {
	next := &socket{openTime: time.Now(), originals: map[netip.AddrPort]netip.AddrPort{}}
	if v.engine != nil {
		next.link = v.socket.Load().link + 1
	}
	var err error
	next.datagramConn, err = v.listen(udpio.Options{
		Link: next.link,
		// A send can fail inside a method of the engine, which must not be entered again.
		OnSendError: func(path udpio.Path) {
			v.postTask(func(now time.Time) { v.handleSendError(ctx, now, next, path) })
		},
	})
	if err != nil {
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
