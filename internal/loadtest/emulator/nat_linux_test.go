package emulator

import (
	"net"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

func TestNATWithoutAFreeDescriptorDropsAndCountsTheDatagram(t *testing.T) {
	worker, server := startWorker(t), listenUDP(t)
	runOnWorker(worker, func(time.Time) { worker.sharedSocketCount, worker.natSocketSlots = 1, make(chan struct{}, 1) })
	var clients []*testClient
	for range 3 {
		clients = append(clients, startClient(t, worker, link.Parameters{}, GetCarrierAddress(1)))
	}
	firstSource := clients[0].findSource(server)
	clients[1].findSource(server)
	runOnWorker(worker, func(now time.Time) {
		m := clients[2].attachment.getMapping(now, server.LocalAddr().(*net.UDPAddr).AddrPort())
		if count := worker.statistics.PortExhaustionCount; m != nil || count != 1 || len(worker.poller.sockets) != 2 {
			t.Errorf("PortExhaustionCount = %d with %d sockets, expected 1 and 2", count, len(worker.poller.sockets))
		}
		clients[0].device.Close()
	})
	if source := clients[2].findSource(server); source != firstSource {
		t.Errorf("source = %v, expected the released %v", source, firstSource)
	}
}
