package proxy

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/link"
)

const (
	oneWayDelay = 30 * time.Millisecond
	testTimeout = 20 * time.Second
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// exchangeByte sends request and returns the first byte that arrives within timeout.
func exchangeByte(t *testing.T, conn net.Conn, request byte, timeout time.Duration) (reply byte, elapsed time.Duration, err error) {
	start, buffer := time.Now(), []byte{request}
	requireNoError(t, conn.SetReadDeadline(start.Add(timeout)))
	_, err = conn.Write(buffer)
	requireNoError(t, err)
	_, err = conn.Read(buffer)
	return buffer[0], time.Since(start), err
}

// checkDelayAndPartition sends the bytes 1 on an open path, 2 on a blocked one, and 3 after it has reopened.
func checkDelayAndPartition(t *testing.T, network string, address netip.AddrPort, isBlocked *atomic.Bool, expectedAfterPartition byte) {
	conn, err := net.Dial(network, address.String())
	requireNoError(t, err)
	defer conn.Close()
	if reply, elapsed, err := exchangeByte(t, conn, 1, testTimeout); err != nil || reply != 1 || elapsed < 2*oneWayDelay {
		t.Fatalf("reply = %d after %v, err = %v", reply, elapsed, err)
	}
	isBlocked.Store(true)
	if _, _, err := exchangeByte(t, conn, 2, time.Second); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("err = %v on a blocked path, expected a timeout", err)
	}
	isBlocked.Store(false)
	if reply, _, err := exchangeByte(t, conn, 3, testTimeout); err != nil || reply != expectedAfterPartition {
		t.Fatalf("reply = %d, err = %v, expected %d", reply, err, expectedAfterPartition)
	}
}

func TestTCPProxyDelaysAndHoldsData(t *testing.T) {
	t.Parallel()
	server, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(anyLoopbackPort))
	requireNoError(t, err)
	defer server.Close()
	go func() {
		if conn, err := server.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			conn.Close()
		}
	}()
	var isBlocked atomic.Bool
	address, err := new(TCPGroup).Listen(t.Context(), server.Addr().(*net.TCPAddr).AddrPort(), 1, func(net.Conn) TCPPath {
		return func(*rand.Rand) Conditions { return Conditions{Delay: oneWayDelay, Blocked: isBlocked.Load()} }
	})
	requireNoError(t, err)
	checkDelayAndPartition(t, "tcp", address, &isBlocked, 2)
}

// startUDPEcho returns the address of a proxy to a server that echoes each datagram.
func startUDPEcho(t *testing.T, isBlocked *atomic.Bool) netip.AddrPort {
	server, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort))
	requireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	worker, err := emulator.NewWorker()
	requireNoError(t, err)
	runErr := make(chan error)
	go func() { runErr <- worker.Run(t.Context()) }()
	t.Cleanup(func() { requireNoError(t, <-runErr) })
	go func() {
		buffer := make([]byte, 1500)
		for {
			size, client, err := server.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_, _ = server.WriteToUDPAddrPort(buffer[:size], client)
		}
	}()
	address, err := ListenUDP(worker, server.LocalAddr().(*net.UDPAddr).AddrPort(), 1, func(netip.AddrPort) UDPPath {
		return func(link.Direction) Conditions {
			return Conditions{Delay: oneWayDelay, LossPercent: map[bool]float64{true: 100}[isBlocked.Load()]}
		}
	})
	requireNoError(t, err)
	return address
}

func TestUDPProxyDelaysAndDropsDatagrams(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	checkDelayAndPartition(t, "udp", startUDPEcho(t, &isBlocked), &isBlocked, 3)
}

func TestUDPProxyKeepsTheBoundariesAndOrderOfEachFlowsBurst(t *testing.T) {
	t.Parallel()
	address := startUDPEcho(t, new(atomic.Bool))
	sizes := append(slices.Repeat([]int{100}, 40), 60, 100, 100, 0, 0, 100, 200, 200)
	var conns []net.Conn
	for flow := range 2 {
		conn, err := net.Dial("udp", address.String())
		requireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		requireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		conns = append(conns, conn)
		for index, size := range sizes {
			_, err := conn.Write(bytes.Repeat([]byte{byte(flow), byte(index)}, size))
			requireNoError(t, err)
		}
	}
	buffer := make([]byte, 1500)
	for flow, conn := range conns {
		for index, size := range sizes {
			actualSize, err := conn.Read(buffer)
			if err != nil || !bytes.Equal(buffer[:actualSize], bytes.Repeat([]byte{byte(flow), byte(index)}, size)) {
				t.Fatalf("flow %d, datagram %d: read %x, err = %v", flow, index, buffer[:actualSize], err)
			}
		}
	}
}
