package emulator

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const testTimeout = 20 * time.Second

// testClient reports the datagrams that enter and leave its downlink.
type testClient struct {
	t                   *testing.T
	worker              *Worker
	device              *Device
	attachment          *Interface
	captured, delivered chan string
	// tcpDeliveries receives the datagrams of CaptureTCPDelivery.
	tcpDeliveries chan string
}

func (c *testClient) CaptureTCPDelivery(data []byte) { c.tcpDeliveries <- string(data) }

func (c *testClient) HandleDatagram(_ time.Time, _ udpio.Path, data []byte) {
	c.delivered <- string(data)
}
func (*testClient) Poll(time.Time, udpio.Output) time.Time         { return time.Time{} }
func (*testClient) GetRoute(link.Direction, udpio.Path) link.Route { return link.Route{} }
func (c *testClient) CapturePacket(_ time.Time, direction link.Direction, _ udpio.Path, data []byte, _ time.Time) {
	if direction == link.Downlink {
		c.captured <- string(data)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startWorker(t *testing.T) *Worker { return startWorkerWith(t, Options{}) }

func startWorkerWith(t *testing.T, options Options) *Worker {
	worker, err := options.NewWorker()
	requireNoError(t, err)
	finished := make(chan error)
	go func() { finished <- worker.Run(t.Context()) }()
	t.Cleanup(func() { requireNoError(t, <-finished) })
	return worker
}

func runOnWorker(worker *Worker, function func(now time.Time)) {
	done := make(chan struct{})
	worker.Post(func(now time.Time) {
		function(now)
		close(done)
	})
	<-done
}

func startClient(t *testing.T, worker *Worker, parameters link.Parameters, carrierAddress netip.Addr) *testClient {
	c := &testClient{t: t, worker: worker, captured: make(chan string, 16), delivered: make(chan string, 16), tcpDeliveries: make(chan string, 16)}
	runOnWorker(worker, func(now time.Time) {
		c.device = worker.NewDevice(c)
		c.attachment, _ = c.device.AddInterface(now, parameters, 1, carrierAddress)
	})
	return c
}

func listenUDP(t *testing.T) *net.UDPConn {
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	requireNoError(t, server.SetDeadline(time.Now().Add(testTimeout)))
	return server
}

// findSource sends a datagram and returns the address from which server receives it.
func (c *testClient) findSource(server *net.UDPConn) netip.AddrPort {
	runOnWorker(c.worker, func(time.Time) {
		udpio.WriteDatagram(c.device, udpio.Path{Remote: server.LocalAddr().(*net.UDPAddr).AddrPort()}, []byte("request"))
	})
	_, source, err := server.ReadFromUDPAddrPort(make([]byte, 16))
	requireNoError(c.t, err)
	return source
}

// sendReply returns once the datagram has entered the client's link.
func (c *testClient) sendReply(server *net.UDPConn, address netip.AddrPort, text string) {
	_, err := server.WriteToUDPAddrPort([]byte(text), address)
	requireNoError(c.t, err)
	requireNext(c.t, c.captured, text)
}

func requireNext(t *testing.T, datagrams <-chan string, expected string) {
	t.Helper()
	select {
	case text := <-datagrams:
		if text != expected {
			t.Fatalf("datagram = %q, expected %q", text, expected)
		}
	case <-time.After(testTimeout):
		t.Fatalf("no datagram, expected %q", expected)
	}
}

func TestRoundTripTakesTheRTTAndDuplicatesAreCapturedOnce(t *testing.T) {
	const rtt = 80 * time.Millisecond
	server, client := listenUDP(t), startClient(t, startWorker(t), link.Parameters{RTT: rtt, DuplicatePercent: 100}, netip.Addr{})
	start := time.Now()
	client.sendReply(server, client.findSource(server), "reply")
	requireNext(t, client.delivered, "reply")
	requireNext(t, client.delivered, "reply")
	if elapsed := time.Since(start); elapsed < rtt || len(client.captured) > 0 {
		t.Errorf("elapsed = %v with %d extra captures, expected at least %v and none", elapsed, len(client.captured), rtt)
	}
}

func TestCarrierNATSharesOneAddressWithDistinctPorts(t *testing.T) {
	worker, server, sources := startWorker(t), listenUDP(t), map[netip.AddrPort]*testClient{}
	for index := range 20 {
		carrierAddress := [...]netip.Addr{{}, GetCarrierAddress(1)}[index%2]
		client := startClient(t, worker, link.Parameters{}, carrierAddress)
		source := client.findSource(server)
		if sources[source] != nil || (source.Addr() == GetCarrierAddress(1)) != carrierAddress.IsValid() {
			t.Fatalf("client %d has the source %v", index, source)
		}
		sources[source] = client
	}
	for source, client := range sources {
		client.sendReply(server, source, source.String())
		requireNext(t, client.delivered, source.String())
	}
}

func TestPacketsToAnOldMappingAreCapturedAndDropped(t *testing.T) {
	worker, server := startWorker(t), listenUDP(t)
	for name, change := range map[string]func(*Interface, time.Time){
		"rebind":       func(i *Interface, _ time.Time) { i.Rebind() },
		"new address":  func(i *Interface, _ time.Time) { i.ChangeAddress(netip.Addr{}) },
		"idle timeout": func(i *Interface, now time.Time) { i.mappings[0].idleDeadline = now },
	} {
		client := startClient(t, worker, link.Parameters{}, GetCarrierAddress(1))
		oldSource := client.findSource(server)
		runOnWorker(worker, func(now time.Time) { change(client.attachment, now) })
		newSource := client.findSource(server)
		if newSource == oldSource {
			t.Fatalf("%s kept the source %v", name, oldSource)
		}
		client.sendReply(server, oldSource, "old")
		client.sendReply(server, newSource, "new")
		requireNext(t, client.delivered, "new")
	}
}

func TestBlockDropsOneDirectionUntilUnblocked(t *testing.T) {
	worker, server := startWorker(t), listenUDP(t)
	client := startClient(t, worker, link.Parameters{}, netip.Addr{})
	var unblock func()
	runOnWorker(worker, func(time.Time) { unblock = client.device.Block(link.Downlink) })
	source := client.findSource(server)
	client.sendReply(server, source, "blocked")
	runOnWorker(worker, func(time.Time) { unblock() })
	client.sendReply(server, source, "open")
	requireNext(t, client.delivered, "open")
}

func TestStalledWorkerReportsLagAndKernelDrops(t *testing.T) {
	const stallTime, datagramCount = 100 * time.Millisecond, 30_000
	worker, server := startWorker(t), listenUDP(t)
	client := startClient(t, worker, link.Parameters{}, netip.Addr{})
	source := client.findSource(server)
	runOnWorker(worker, func(now time.Time) {
		client.device.Close()
		worker.Schedule(now, func(time.Time) {})
		for range datagramCount {
			_, _ = server.WriteToUDPAddrPort(make([]byte, 1200), source)
		}
		time.Sleep(stallTime)
	})
	statistics := worker.GetStatistics()
	for deadline := time.Now().Add(testTimeout); statistics.PacketCount+statistics.DropCount <= datagramCount && time.Now().Before(deadline); statistics = worker.GetStatistics() {
		time.Sleep(statisticsInterval)
	}
	if statistics.DropCount == 0 || statistics.PacketCount+statistics.DropCount != datagramCount+1 || statistics.GetLagQuantile(1) < stallTime {
		t.Errorf("%d packets, %d drops and a lag of %v, expected %d in all, with drops and at least %v",
			statistics.PacketCount, statistics.DropCount, statistics.GetLagQuantile(1), datagramCount+1, stallTime)
	}
}

func TestFramedDatagramCrossesATCPOnlyLinkInTwoRoundTrips(t *testing.T) {
	const rtt = 50 * time.Millisecond
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			conn.Close()
		}
	}()
	client, start := startClient(t, startWorker(t), link.Parameters{RTT: rtt, BlockUDP: true}, netip.Addr{}), time.Now()
	runOnWorker(client.worker, func(time.Time) {
		udpio.WriteDatagram(client.device, udpio.Path{Remote: listener.Addr().(*net.TCPAddr).AddrPort(), TCP: true}, []byte("echo"))
	})
	requireNext(t, client.captured, "echo")
	requireNext(t, client.delivered, "echo")
	if elapsed := time.Since(start); elapsed < 2*rtt {
		t.Errorf("elapsed = %v, expected at least %v", elapsed, 2*rtt)
	}
}

func TestHTTPSRequestTakesThreeRoundTrips(t *testing.T) {
	const rtt = 50 * time.Millisecond
	expected := strings.Repeat("0123456789", 30_000)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, expected) }))
	defer server.Close()
	client, httpClient := startClient(t, startWorker(t), link.Parameters{RTT: rtt, LossPercent: 2}, netip.Addr{}), server.Client()
	httpClient.Transport.(*http.Transport).DialContext, httpClient.Timeout = client.attachment.DialContext, testTimeout
	start := time.Now()
	response, err := httpClient.Get(server.URL)
	requireNoError(t, err)
	defer response.Body.Close()
	elapsed := time.Since(start)
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected || elapsed < 3*rtt {
		t.Errorf("%d bytes, header after %v, err = %v; expected %d bytes and at least %v", len(body), elapsed, err, len(expected), 3*rtt)
	}
	if _, err := client.attachment.DialContext(context.Background(), "tcp", "no port"); err == nil {
		t.Error("an address without a port was accepted")
	}
}

func TestSegmentedSendArrivesAsSeparateDatagramsWithAndWithoutGRO(t *testing.T) {
	for _, usesGRO := range []bool{false, true} {
		client := startClient(t, startWorkerWith(t, Options{GRO: usesGRO}), link.Parameters{}, netip.Addr{})
		servers, err := udpio.ListenGroup(udpio.Options{Address: netip.MustParseAddrPort("127.0.0.1:0")}, 1, nil)
		requireNoError(t, err)
		server := servers[0]
		t.Cleanup(func() { server.Close() })
		runOnWorker(client.worker, func(time.Time) {
			udpio.WriteDatagram(client.device, udpio.Path{Remote: server.GetLocalAddress()}, []byte("request"))
		})
		requests, err := server.ReadBatch(time.Now().Add(testTimeout))
		requireNoError(t, err)
		// The first three share one send.
		texts := []string{"first", "again", "end", "a send of its own"}
		for _, text := range texts {
			udpio.WriteDatagram(server, requests[0].Path, []byte(text))
		}
		server.Flush()
		for _, text := range texts {
			requireNext(t, client.captured, text)
			requireNext(t, client.delivered, text)
		}
	}
}
