package udpio

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func openInboxConn(t testing.TB) *Conn {
	conn, err := Listen(Options{Address: netip.MustParseAddrPort("127.0.0.1:0")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestDeliveredDatagramIsValidUntilTheNextRead(t *testing.T) {
	conn, data := openInboxConn(t), []byte{0}
	conn.Deliver(Datagram{Data: data})
	for expected := range byte(100) {
		datagrams, err := conn.ReadBatch(time.Now())
		data[0]++
		conn.Deliver(Datagram{Data: data})
		if err != nil || len(datagrams) != 1 || !bytes.Equal(datagrams[0].Data, []byte{expected}) {
			t.Fatalf("ReadBatch = %v, %v, expected one datagram with the byte %d", datagrams, err, expected)
		}
	}
}

// BenchmarkDeliverFrame passes the 7 packets of a 2 Mbit/s frame through the inbox.
func BenchmarkDeliverFrame(b *testing.B) {
	conn, data := openInboxConn(b), make([]byte, 1216)
	b.ReportAllocs()
	for b.Loop() {
		for range 7 {
			conn.Deliver(Datagram{Data: data})
		}
		if _, err := conn.ReadBatch(time.Time{}); err != nil {
			b.Fatal(err)
		}
	}
}
