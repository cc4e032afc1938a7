package browser

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	udpIPv4HeaderSize = 28
	// maxQueuedCount exceeds the smallest packets that the queue of a slow link holds.
	maxQueuedCount = 4096
)

type queuedDatagram struct {
	socket      *net.UDPConn
	destination netip.AddrPort
	data        []byte
	sendTime    time.Time
}

func (d queuedDatagram) send() {
	_, _ = d.socket.WriteToUDPAddrPort(d.data, d.destination) // A failure is a lost packet.
}

// bottleneck is a drop-tail queue.
type bottleneck struct {
	kbps          int
	maxQueueDelay time.Duration
	idleTime      time.Time
	queue         chan queuedDatagram
}

// ShareDownlink passes the UDP packets to all sockets through one queue, as the sessions of one page would.
func (b *Bridge) ShareDownlink(kbps int, maxQueueDelay time.Duration) {
	shared := &bottleneck{kbps: kbps, maxQueueDelay: maxQueueDelay, queue: make(chan queuedDatagram, maxQueuedCount)}
	b.callWorker(func(time.Time) { b.bottleneck = shared })
	go func() {
		for {
			select {
			case datagram := <-shared.queue:
				periodic.Sleep(b.ctx, time.Until(datagram.sendTime))
				datagram.send()
			case <-b.ctx.Done():
				return
			}
		}
	}()
}

func (b *bottleneck) enqueueDatagram(now time.Time, datagram queuedDatagram) {
	queueDelay := max(b.idleTime.Sub(now), 0)
	if queueDelay > b.maxQueueDelay || len(b.queue) == maxQueuedCount {
		return
	}
	b.idleTime = now.Add(queueDelay + time.Duration(8*(len(datagram.data)+udpIPv4HeaderSize))*time.Millisecond/time.Duration(b.kbps))
	datagram.data, datagram.sendTime = bytes.Clone(datagram.data), b.idleTime
	b.queue <- datagram
}
