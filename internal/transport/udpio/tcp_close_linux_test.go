package udpio

import "testing"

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
