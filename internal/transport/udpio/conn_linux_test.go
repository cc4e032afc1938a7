package udpio

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"go.uber.org/goleak"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openPair(t *testing.T, serverAddress string) (server, client *Conn) {
	t.Helper()
	servers, err := ListenGroup(Options{Address: netip.MustParseAddrPort(serverAddress), ModerateWakeups: true}, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	if client, err = Listen(Options{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = servers[0].Close(), client.Close() })
	return servers[0], client
}

func readDatagramCount(t *testing.T, conn *Conn, count int) (datagrams []Datagram) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); len(datagrams) < count; {
		batch, err := conn.ReadBatch(deadline)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("received %d of %d datagrams, error %v", len(datagrams), count, err)
		}
		for _, datagram := range batch {
			datagram.Data = bytes.Clone(datagram.Data)
			datagrams = append(datagrams, datagram)
		}
	}
	return datagrams
}

func requireExchange(t *testing.T, server, client *Conn, path Path) {
	t.Helper()
	WriteDatagram(client, path, []byte("request"))
	client.Flush()
	request := readDatagramCount(t, server, 1)[0]
	for index := range 70 {
		WriteDatagram(server, request.Path, bytes.Repeat([]byte{byte(index)}, 1000))
	}
	server.Flush()
	for index, reply := range readDatagramCount(t, client, 70) {
		if reply.Path != path || !bytes.Equal(reply.Data, bytes.Repeat([]byte{byte(index)}, 1000)) {
			t.Fatalf("reply %d has %d bytes on path %v, expected path %v", index, len(reply.Data), reply.Path, path)
		}
	}
}

func TestWildcardServerRepliesFromTheAddressThatReceived(t *testing.T) {
	for listenAddress, targets := range map[string][]string{"0.0.0.0:0": {"127.0.0.7"}, "[::]:0": {"127.0.0.7", "::1"}} {
		server, client := openPair(t, listenAddress)
		for _, target := range targets {
			remote := netip.AddrPortFrom(netip.MustParseAddr(target), server.GetLocalAddress().Port())
			requireExchange(t, server, client, Path{Remote: remote})
			requireExchange(t, server, client, Path{Remote: remote, TCP: true})
		}
	}
}

func TestStalledTCPPeerBlocksNoOtherPeer(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	stalled, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.GetLocalAddress().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = stalled.Close() }()
	if _, err := stalled.Write(AppendFramed(nil, []byte("request"))); err != nil {
		t.Fatal(err)
	}
	path := readDatagramCount(t, server, 1)[0].Path
	for range 20_000 {
		server.AppendDatagram(path, MaxDatagramSize)
	}
	if server.Counters.SendDrops.Load() == 0 {
		t.Fatal("24 MB were queued for a peer that does not read")
	}
	requireExchange(t, server, client, Path{Remote: server.GetLocalAddress()})
}

func TestOnlyServersUseGSO(t *testing.T) {
	const datagramCount = 3
	server, client := openPair(t, "127.0.0.1:0")
	for conn, expected := range map[*Conn]uint64{client: datagramCount, server: 1} {
		for range datagramCount {
			conn.AppendDatagram(Path{Remote: server.GetLocalAddress()}, 500)
		}
		conn.Flush()
		if count := conn.Counters.Sends.Load(); count != expected {
			t.Errorf("%d datagrams took %d sends, expected %d", datagramCount, count, expected)
		}
	}
}

func TestWakeEndsEveryRead(t *testing.T) {
	server, _ := openPair(t, "127.0.0.1:0")
	deadline := time.Now().Add(testTimeout)
	for range 1000 {
		go server.Deliver(Datagram{})
		readDatagramCount(t, server, 1)
	}
	if time.Now().After(deadline) {
		t.Fatal("a read missed its wake-up")
	}
}

func TestUDPExchangeDoesNotAllocate(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	path := Path{Remote: server.GetLocalAddress()}
	allocationCount := testing.AllocsPerRun(100, func() {
		client.AppendDatagram(path, 100)
		client.AppendDatagram(path, 100)
		client.Flush()
		_, _ = server.ReadBatch(time.Now().Add(testTimeout))
	})
	if allocationCount != 0 {
		t.Fatalf("allocation count = %v, expected 0", allocationCount)
	}
}

func TestClientReplacesSilentTCPConnection(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	paths := map[Path]bool{}
	for deadline := time.Now().Add(testTimeout); len(paths) < 2; time.Sleep(tcpRetryInterval) {
		WriteDatagram(client, Path{Remote: server.GetLocalAddress(), TCP: true}, []byte("request"))
		client.Flush()
		datagrams, err := server.ReadBatch(time.Now())
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the client used %d connections, expected 2; error %v", len(paths), err)
		}
		for _, datagram := range datagrams {
			paths[datagram.Path] = true
		}
	}
}

func TestSendErrorReportsItsPath(t *testing.T) {
	var failed []Path
	conn, err := Listen(Options{
		Address: netip.MustParseAddrPort("127.0.0.1:0"), OnSendError: func(path Path) { failed = append(failed, path) },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	otherFamily := Path{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), conn.GetLocalAddress().Port())}
	WriteDatagram(conn, Path{Remote: conn.GetLocalAddress()}, []byte("sent"))
	WriteDatagram(conn, otherFamily, []byte("refused"))
	conn.Flush()
	if len(failed) != 1 || failed[0] != otherFamily {
		t.Fatalf("failed paths = %v, expected only %v", failed, otherFamily)
	}
}

func TestGROReturnsTheSentDatagrams(t *testing.T) {
	server, _ := openPair(t, "127.0.0.1:0")
	client, err := Listen(Options{EnableGRO: true, ModerateWakeups: true})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	clientPath := Path{Remote: netip.AddrPortFrom(server.GetLocalAddress().Addr(), client.GetLocalAddress().Port())}
	server.AppendDatagram(clientPath, MaxReceiveSize+1)
	server.Flush()
	requireExchange(t, server, client, Path{Remote: server.GetLocalAddress()})
	if count := client.Counters.ReceiveDrops.Load(); count != 1 {
		t.Errorf("%d receive drops, expected 1 for the datagram above MaxReceiveSize", count)
	}
}

func TestFullBatchIsFollowedByNoWait(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		for range defaultBatchSize {
			WriteDatagram(client, Path{Remote: server.GetLocalAddress()}, []byte{firstMediaByte})
		}
		client.Flush()
		if datagrams, _ := server.ReadBatch(deadline); len(datagrams) == defaultBatchSize {
			wakeTime := server.WakeTime()
			if _, err := server.ReadBatch(deadline); err != nil || !server.WakeTime().Equal(wakeTime) {
				t.Errorf("ReadBatch waited after a full batch; err = %v", err)
			}
			return
		}
	}
	t.Fatal("no batch was full")
}
