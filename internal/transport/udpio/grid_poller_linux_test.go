package udpio

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
)

// countWatchedDescriptors asks the kernel what conn's epoll instance holds.
func countWatchedDescriptors(t *testing.T, conn *Conn) int {
	t.Helper()
	var description []byte
	var err error
	_ = conn.poller.raw.Control(func(fd uintptr) {
		description, err = os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
	})
	if err != nil || !strings.Contains(string(description), "tfd:") {
		t.Skipf("the kernel does not describe epoll instances: %v", err)
	}
	return strings.Count(string(description), "tfd:")
}

func TestDatagramsOfABusySocketWakeNoThread(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	waitUntilWatched := func(expectedCount int, beforeRead func()) {
		for deadline := time.Now().Add(testTimeout); countWatchedDescriptors(t, server) != expectedCount; {
			beforeRead()
			if _, err := server.ReadBatch(time.Now().Add(LongWakeInterval)); err != nil || time.Now().After(deadline) {
				t.Fatalf("the epoll instance never held %d descriptors; err = %v", expectedCount, err)
			}
		}
	}
	const timerCount = 1
	waitUntilWatched(timerCount+maxSocketCount, func() {})
	waitUntilWatched(timerCount+maxSocketCount-1, func() {
		WriteDatagram(client, Path{Remote: server.GetLocalAddress()}, []byte{firstMediaByte})
		client.Flush()
	})
	waitUntilWatched(timerCount+maxSocketCount, func() {})
}

func TestUrgentDatagramPassesTheBacklogOfItsSourcesConn(t *testing.T) {
	const connCount, clientCount, backlogCount = 3, 60, 2 * defaultBatchSize
	conns, err := ListenGroup(Options{Address: netip.MustParseAddrPort("[::]:0"), ModerateWakeups: true}, connCount, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, conn := range conns {
		defer conn.Close()
	}
	for _, target := range []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()} {
		usedConns := map[*Conn]bool{}
		for range clientCount {
			client, err := Listen(Options{})
			if err != nil {
				t.Fatal(err)
			}
			path := Path{Remote: netip.AddrPortFrom(target, conns[0].GetLocalAddress().Port())}
			for range backlogCount {
				WriteDatagram(client, path, []byte{firstMediaByte})
			}
			WriteDatagram(client, path, []byte{firstMediaByte - 1})
			client.Flush()
			_ = client.Close()
			usedConns[requireUrgentDatagramFirst(t, conns, backlogCount)] = true
		}
		if len(usedConns) != connCount {
			t.Errorf("%d ports of %v reached %d Conns, expected %d", clientCount, target, len(usedConns), connCount)
		}
	}
}

// requireUrgentDatagramFirst returns the Conn whose urgent socket has a datagram, after reading that Conn's backlog.
func requireUrgentDatagramFirst(t *testing.T, conns []*Conn, backlogCount int) *Conn {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		for _, conn := range conns {
			if datagrams, _ := conn.sockets[urgentSocket].receiveBatch(nil, false); len(datagrams) > 0 {
				readDatagramCount(t, conn, backlogCount)
				return conn
			}
		}
	}
	t.Fatal("no urgent socket received the datagram")
	return nil
}
