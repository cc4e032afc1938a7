package udpio

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// The client has unread input, so an abrupt close would reset the connection.
func TestCloseDeliversTheLastTCPDatagram(t *testing.T) {
	for range 20 {
		server, client := openPair(t, "127.0.0.1:0")
		path := Path{Remote: server.GetLocalAddress(), TCP: true}
		WriteDatagram(client, path, []byte("request"))
		client.Flush()
		request := readDatagramCount(t, server, 1)[0]
		for range 500 {
			WriteDatagram(server, request.Path, make([]byte, 200))
		}
		server.Flush()
		WriteDatagram(client, path, []byte("leave"))
		client.Flush()
		if err := client.Close(); err != nil {
			t.Fatal(err)
		}
		if last := readDatagramCount(t, server, 1)[0]; string(last.Data) != "leave" {
			t.Fatalf("the last datagram is %q, expected leave", last.Data)
		}
	}
}

func TestCloseFinishesTheDialOfTheLastTCPDatagram(t *testing.T) {
	for range 20 {
		server, client := openPair(t, "127.0.0.1:0")
		WriteDatagram(client, Path{Remote: server.GetLocalAddress(), TCP: true}, []byte("leave"))
		client.Flush()
		if err := client.Close(); err != nil {
			t.Fatal(err)
		}
		readDatagramCount(t, server, 1)
	}
}

func TestCloseOtherTCPConnectionsKeepsOnlyOnePath(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	path := Path{Remote: server.GetLocalAddress(), TCP: true}
	findConnectionNumber := func() uint32 {
		WriteDatagram(client, path, []byte("probe"))
		client.Flush()
		return readDatagramCount(t, server, 1)[0].Path.Link
	}
	first := findConnectionNumber()
	client.CloseOtherTCPConnections(path)
	second := findConnectionNumber()
	client.CloseOtherTCPConnections(Path{})
	if third := findConnectionNumber(); second != first || third == first {
		t.Errorf("the datagrams took connections %d, %d and %d, expected a new one only for the last", first, second, third)
	}
}

func TestReplacedTCPConnectionDeliversALateAnswer(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	WriteDatagram(client, Path{Remote: server.GetLocalAddress(), TCP: true}, []byte("probe"))
	client.Flush()
	path := readDatagramCount(t, server, 1)[0].Path
	client.CloseOtherTCPConnections(Path{})
	time.Sleep(tcpCloseTimeout + tcpRetryInterval)
	WriteDatagram(server, path, []byte("answer"))
	server.Flush()
	readDatagramCount(t, client, 1)
}

func TestReplacedTCPConnectionWithInputTakesOverFromASlowDial(t *testing.T) {
	server, client := openPair(t, "127.0.0.1:0")
	sendDatagram := func(conn *Conn, path Path, text string) {
		WriteDatagram(conn, path, []byte(text))
		conn.Flush()
	}
	var isDialBlocked atomic.Bool
	client.tcp.dialer.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if isDialBlocked.Load() {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	path := Path{Remote: server.GetLocalAddress(), TCP: true}
	sendDatagram(client, path, "probe")
	firstPath := readDatagramCount(t, server, 1)[0].Path
	for _, isBlocked := range []bool{true, false} {
		isDialBlocked.Store(isBlocked)
		client.CloseOtherTCPConnections(Path{})
		sendDatagram(client, path, "probe")
		pendingCount := 2
		if !isBlocked {
			pendingCount -= len(readDatagramCount(t, server, 1))
		}
		sendDatagram(server, firstPath, "answer")
		readDatagramCount(t, client, 1)
		sendDatagram(client, path, "resume")
		for _, datagram := range readDatagramCount(t, server, pendingCount) {
			if isFirst := datagram.Path == firstPath; isFirst != isBlocked {
				t.Errorf("isBlocked = %t: %q took the first connection: %t", isBlocked, datagram.Data, isFirst)
			}
		}
	}
}
