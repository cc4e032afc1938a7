package client

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// observedConn reports its first Close.
type observedConn struct {
	datagramConn
	onClose func()
}

func (c observedConn) Close() error {
	defer c.onClose()
	return c.datagramConn.Close()
}

func TestEndedPreparationClosesItsSocketUntilPlay(t *testing.T) {
	t.Parallel()
	silentRelay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer silentRelay.Close()
	bootstrap := makeBootstrap(t, silentRelay.LocalAddr().String())
	viewer, err := New(Options{Bootstrap: bootstrap, Region: "home", Show: "demo"})
	requireNoError(t, err)
	viewer.lookupHost = func(context.Context, string, string) ([]netip.Addr, error) { return nil, net.ErrClosed }
	closures := make(chan struct{}, 2)
	viewer.listen = func(options udpio.Options) (datagramConn, error) {
		conn, err := listenUDP(options)
		return observedConn{conn, sync.OnceFunc(func() { closures <- struct{}{} })}, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	viewer.Prepare()
	go func() { result <- viewer.Run(ctx) }()
	select {
	case <-closures:
	case <-time.After(time.Minute):
		t.Fatal("the socket is still open, expected it to close when the preparation ends")
	}

	// The marker separates the datagrams of the preparation from those of the join.
	const marker = "marker"
	_, err = silentRelay.WriteTo([]byte(marker), silentRelay.LocalAddr())
	requireNoError(t, err)
	viewer.Play()
	requireNoError(t, silentRelay.SetDeadline(time.Now().Add(time.Minute)))
	buffer := make([]byte, 1500)
	for previous, current := "", ""; previous != marker; {
		size, err := silentRelay.Read(buffer)
		requireNoError(t, err)
		previous, current = current, string(buffer[:size])
	}
	cancel()
	requireNoError(t, <-result)
}
