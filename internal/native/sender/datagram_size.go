package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// probeInterval exceeds most round trips, so that a probe's result is known before the next one.
	probeInterval = 400 * time.Millisecond
	// probeRoundInterval keeps the probes of a path with a small MTU below 0.02% of a 2 Mbit/s show.
	probeRoundInterval = 2 * time.Minute
)

// probeSizes is one round of probes. 1,352 bytes is IPv6 at an MTU of 1,400, which most tunnels and mobile networks have.
var probeSizes = [...]uint16{udpio.LargeDatagramSize, udpio.LargeDatagramSize, 1352, 1352, udpio.MaxDatagramSize, udpio.MaxDatagramSize}

var probePadding [chunk.MaxBundleShardSize]byte

// datagramSizer finds the largest datagram that a path carries, as in RFC 8899.
type datagramSizer struct {
	// size is the largest datagram that has arrived since blackHoleLossCount were lost in a row. Only those of that
	// size count towards lostCount.
	size      uint16
	lostCount uint8
	// probeSizes[probeIndex] is due at probeTime.
	probeIndex uint8
	probeTime  time.Duration
}

func newDatagramSizer() datagramSizer { return datagramSizer{size: udpio.MaxDatagramSize} }

// recordPacket takes reported packets in order, except lost probes. After an outage, the next large arrival undoes a wrong verdict.
func (d *datagramSizer) recordPacket(now time.Duration, packet *sentPacket, isReceived bool) {
	switch {
	case packet.size < d.size:
	case isReceived:
		d.size, d.lostCount = packet.size, 0
	case d.size == udpio.SafeDatagramSize:
	case d.lostCount+1 < blackHoleLossCount:
		d.lostCount++
	default:
		*d = datagramSizer{size: udpio.SafeDatagramSize, probeTime: now + probeInterval}
	}
}

// takeProbe returns the size of the probe that is due, or 0.
func (d *datagramSizer) takeProbe(now time.Duration) uint16 {
	if now < d.probeTime {
		return 0
	}
	if int(d.probeIndex) == len(probeSizes) || probeSizes[d.probeIndex] <= d.size {
		d.probeIndex, d.probeTime = 0, now+probeRoundInterval
		return 0
	}
	d.probeIndex, d.probeTime = d.probeIndex+1, now+probeInterval
	return probeSizes[d.probeIndex-1]
}

func (s *Sender) getBundleDatagramSize() int {
	if s.mtu.isBlackHole() {
		return udpio.SafeDatagramSize
	}
	return int(s.sizer.size)
}

// sendProbe precedes a bundle's shards. With the first of them it forms a GSO send, which the kernel never fragments.
func (s *Sender) sendProbe(now time.Duration, writer transport.PacketWriter) {
	if s.isTCP || s.unvalidated || s.bundles.pause == 0 {
		return
	}
	if size := s.sizer.takeProbe(now); size > 0 {
		index := writer.WriteRTP(s.buildHeader(now, chunk.TypeKeepalive), probePadding[:size-chunk.PacketOverhead])
		s.recordPacket(index, sentPacket{sendTime: now, size: size, kind: kindProbe})
	}
}
