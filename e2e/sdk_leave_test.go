package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
)

// startTCPProxy forwards TCP to target, and no UDP. A connection's uplink is discarded once networkNumber has changed.
func startTCPProxy(t *testing.T, target netip.AddrPort, networkNumber *atomic.Int32) netip.AddrPort {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(downstream net.Conn, dialNumber int32) {
		defer downstream.Close()
		upstream, err := net.DialTCP("tcp4", nil, net.TCPAddrFromAddrPort(target))
		if err != nil {
			return
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(downstream, upstream) }()
		buffer := make([]byte, 2048)
		for size := 0; err == nil; {
			if size, err = downstream.Read(buffer); err == nil && networkNumber.Load() == dialNumber {
				_, err = upstream.Write(buffer[:size])
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go forwardConnection(conn, networkNumber.Load())
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestLeaveOverTCPDirectlyAfterANetworkChange(t *testing.T) {
	t.Parallel()
	var networkNumber atomic.Int32
	cluster := sdkCluster{Cluster: newMinimalCluster(t), t: t}
	requireNoError(t, cluster.Start(newContext(t)))
	relayAddress := cluster.GetNode("relay-1").Config.Relay.Listen.AddrPort
	proxyAddress := startTCPProxy(t, relayAddress, &networkNumber)
	bootstrap := bytes.ReplaceAll(cluster.fetchBootstrap(), []byte(relayAddress.String()), []byte(proxyAddress.String()))
	cluster.startClient("publish", auth.RolePublisher)
	for _, subject := range []string{"cancel", "pause"} {
		token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: subject})
		requireNoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var viewer *client.Viewer
		var shouldLeave atomic.Bool
		viewer, err = client.New(client.Options{Bootstrap: bootstrap, Show: sdkShow, Token: token, OnFrame: func(client.Frame) {
			if shouldLeave.Swap(false) { // Run cannot apply the change between two calls of one callback.
				networkNumber.Add(1)
				viewer.NotifyNetworkChange()
				map[string]func(){"cancel": cancel, "pause": viewer.Pause}[subject]()
			}
		}})
		requireNoError(t, err)
		result := make(chan error, 1)
		go func() { result <- viewer.Run(ctx) }()
		waitForSessionCount := func(expected int) {
			waitUntil(t, func() error {
				if count := len(cluster.callAdmin("GET", "/v1/sessions?state=open&subject="+subject, nil).Sessions); count != expected {
					return fmt.Errorf("%s: %d open sessions, expected %d", subject, count, expected)
				}
				return nil
			})
		}
		waitForSessionCount(1)
		shouldLeave.Store(true)
		waitForSessionCount(0)
		if reason := cluster.sumSessions(subject, "all").EndReason; reason != "left" {
			t.Errorf("%s: EndReason = %q, expected left", subject, reason)
		}
		cancel()
		requireNoError(t, <-result)
	}
}
