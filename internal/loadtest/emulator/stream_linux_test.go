package emulator

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func listenTCP(t *testing.T) (*net.TCPListener, udpio.Path) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	requireNoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
	return listener, udpio.Path{Remote: listener.Addr().(*net.TCPAddr).AddrPort(), TCP: true}
}

func TestTCPDeliveriesEqualWhatTheServerReads(t *testing.T) {
	const rtt = 10 * time.Millisecond
	worker := startWorker(t)
	for name, applyFault := range map[string]func(*testClient){
		"none":           func(*testClient) {},
		"outage":         func(c *testClient) { c.device.Block(link.Uplink) },
		"interface down": func(c *testClient) { c.attachment.Disconnect() },
		"NAT rebind":     func(c *testClient) { c.attachment.Rebind() },
	} {
		listener, path := listenTCP(t)
		client := startClient(t, worker, link.Parameters{RTT: rtt}, netip.Addr{})
		runOnWorker(worker, func(time.Time) { udpio.WriteDatagram(client.device, path, []byte("first")) })
		requireNext(t, client.tcpDeliveries, "first")
		runOnWorker(worker, func(now time.Time) {
			applyFault(client)
			udpio.WriteDatagram(client.device, path, []byte("second"))
			worker.Schedule(now.Add(10*rtt), func(time.Time) {
				client.device.Close()
				close(client.tcpDeliveries)
			})
		})
		conn, err := listener.Accept()
		requireNoError(t, err)
		received, err := io.ReadAll(conn)
		conn.Close()
		requireNoError(t, err)
		reported := udpio.AppendFramed(nil, []byte("first"))
		for datagram := range client.tcpDeliveries {
			reported = udpio.AppendFramed(reported, []byte(datagram))
		}
		if !bytes.Equal(reported, received) {
			t.Errorf("fault %s: deliveries = %q, but the server read %q", name, reported, received)
		}
	}
}

func TestDatagramThatTheServerDiscardsCountsAsDelivered(t *testing.T) {
	listener, path := listenTCP(t)
	client := startClient(t, startWorker(t), link.Parameters{RTT: 200 * time.Millisecond}, netip.Addr{})
	runOnWorker(client.worker, func(time.Time) { udpio.WriteDatagram(client.device, path, []byte("request")) })
	conn, err := listener.Accept()
	requireNoError(t, err)
	conn.Close()
	requireNext(t, client.tcpDeliveries, "request")
}

func TestEarlierSessionsConnectionIsCapturedAndDropped(t *testing.T) {
	listener, path := listenTCP(t)
	client := startClient(t, startWorker(t), link.Parameters{}, netip.Addr{})
	openSession := func() net.Conn {
		runOnWorker(client.worker, func(time.Time) {
			client.device.StartSession(new(*client))
			udpio.WriteDatagram(client.device, path, []byte("request"))
		})
		conn, err := listener.Accept()
		requireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	for index, conn := range []net.Conn{openSession(), openSession()} {
		text := [...]string{"old", "new"}[index]
		_, err := conn.Write(udpio.AppendFramed(nil, []byte(text)))
		requireNoError(t, err)
		requireNext(t, client.captured, text)
	}
	requireNext(t, client.delivered, "new")
}

func TestConnectionBeyondTheDescriptorLimitWaitsAndIsCounted(t *testing.T) {
	listener, path := listenTCP(t)
	worker := startWorker(t)
	runOnWorker(worker, func(time.Time) { worker.connectionSlots = make(chan struct{}, 1) })
	connect := func() *testClient {
		client := startClient(t, worker, link.Parameters{}, netip.Addr{})
		runOnWorker(worker, func(time.Time) { udpio.WriteDatagram(client.device, path, []byte("request")) })
		return client
	}
	requireConnection := func(client *testClient) {
		conn, err := listener.Accept()
		requireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		if source := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); source != client.attachment.Address() {
			t.Fatalf("source = %v, expected %v", source, client.attachment.Address())
		}
	}
	first := connect()
	requireConnection(first)
	second := connect()
	for deadline := time.Now().Add(testTimeout); worker.GetStatistics().DelayedConnectionCount != 1; {
		if time.Now().After(deadline) {
			t.Fatalf("DelayedConnectionCount = %d, expected 1", worker.GetStatistics().DelayedConnectionCount)
		}
		time.Sleep(10 * time.Millisecond)
	}
	runOnWorker(worker, func(time.Time) { first.device.Close() })
	requireConnection(second)
}
