package emulator

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func (*testClient) SelectDelivery(data []byte) Delivery { return Delivery(data[0] - '0') }

func (c *testClient) HandleHeader(_ time.Time, _ udpio.Path, header []byte) {
	c.delivered <- string(header)
}

func TestDeferredHeaderArrivesInOrderWithTheNextEvent(t *testing.T) {
	server, client := listenUDP(t), startClient(t, startWorker(t), link.Parameters{}, netip.Addr{})
	runOnWorker(client.worker, func(time.Time) { client.device.SetHeaderClient(client) })
	source := client.findSource(server)
	deferred := fmt.Sprint(DeferHeader, " header and payload")
	for delivery, expectedSize := range map[Delivery]int{DeliverHeader: HeaderSize, DeliverDatagram: len(deferred)} {
		client.sendReply(server, source, deferred)
		if time.Sleep(20 * time.Millisecond); len(client.delivered) > 0 {
			t.Fatal("a deferred header was an event")
		}
		next := fmt.Sprint(delivery, " header and payload")
		client.sendReply(server, source, next)
		requireNext(t, client.delivered, deferred[:HeaderSize])
		requireNext(t, client.delivered, next[:expectedSize])
	}
}
