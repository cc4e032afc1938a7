package relaylink

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

// repairCopyCounts is how often a path with random loss gets a packet, by the lossCount of its fragments. Each repair
// takes a round trip. At 20% loss, they cost 45% more packets, and 1 fragment in 2 million needs a third repair.
var repairCopyCounts = [...]int{1, 2, 6}

type sentPacket struct {
	sendTime            time.Time
	size, fragmentCount uint16
	isAcknowledged      bool
	// isRepeated means that the next packet has the same payload. Only the last copy has a fragmentCount.
	isRepeated bool
}

type sentFragment struct {
	fragment
	queue *fragmentQueue
}

// packetSender fills a parent's packets, and returns the fragments of lost packets to their queues. A packet is lost
// only once a later one is acknowledged. Keepalives ensure that, so there is no retransmission timer.
type packetSender struct {
	channel    *channel
	metrics    *Metrics
	congestion congestionController
	pacer      pacer
	reordering reorderWindow

	// These are the times of the connection's start, of the present poll, and of the latest packet.
	startTime, pollTime, sendTime time.Time
	// inFlight ends before nextIndex. fragments holds their fragments in order, and then those of the next packet.
	inFlight          deque.Deque[sentPacket]
	nextIndex         uint64
	fragments         deque.Deque[sentFragment]
	nextFragmentCount uint16
	// nextLossCount is the highest lossCount in the next packet.
	nextLossCount int
	// isCopyAcknowledged means that an earlier copy of the oldest packet in flight has arrived.
	isCopyAcknowledged bool

	// acknowledgedEnd is the index after the highest acknowledged packet, and latestRTT that packet's round trip.
	acknowledgedEnd uint64
	latestRTT       time.Duration
}

func (p *packetSender) firstIndex() uint64 { return p.nextIndex - uint64(p.inFlight.Len()) }

func (p *packetSender) handleAcknowledgement(receiveTime time.Time, received *acknowledgement) {
	p.reordering.detectSpuriousLoss(received)
	firstIndex := p.firstIndex()
	if received.end <= firstIndex || received.end > p.nextIndex {
		return
	}
	if received.end > p.acknowledgedEnd {
		p.acknowledgedEnd = received.end
		sendTime := p.inFlight.At(int(received.end - 1 - firstIndex)).sendTime
		p.latestRTT = max(receiveTime.Sub(sendTime)-received.delay, 0)
		p.congestion.detector.recordTransit(received.arrivalTime - sendTime.Sub(p.startTime))
	}
	for indexes := range received.spans {
		for index := max(indexes.start, firstIndex); index < indexes.end; index++ {
			p.inFlight.At(int(index - firstIndex)).isAcknowledged = true
		}
		if indexes.start <= firstIndex {
			break
		}
	}
}

// startPoll resolves the oldest packets as delivered or lost, and updates the congestion controller.
func (p *packetSender) startPoll(now time.Time) {
	p.pollTime = now
	lossTimeout := p.latestRTT + p.reordering.duration(p.latestRTT)
	for p.firstIndex() < p.acknowledgedEnd {
		if oldest := p.inFlight.At(0); !oldest.isAcknowledged && now.Sub(oldest.sendTime) < lossTimeout {
			break
		}
		p.resolvePacket(p.inFlight.PopFront())
	}
	p.congestion.advance(now)
}

func (p *packetSender) resolvePacket(packet sentPacket) {
	p.congestion.detector.recordPacket(int(packet.size), packet.isAcknowledged)
	if !packet.isAcknowledged {
		p.metrics.lostPackets.Add(1)
		p.reordering.recordLoss(p.firstIndex() - 1)
	}
	isDelivered := packet.isAcknowledged || p.isCopyAcknowledged
	p.isCopyAcknowledged = isDelivered && packet.isRepeated
	for range packet.fragmentCount {
		if sent := p.fragments.PopFront(); !isDelivered {
			sent.lossCount++
			sent.queue.lost.PushBack(sent.fragment)
		}
	}
}

func (p *packetSender) canSend() bool {
	return p.pacer.budget > 0 && p.inFlight.Len() < maxPacketsInFlight
}

// reserveSpace sends the present packet unless it has size bytes free.
func (p *packetSender) reserveSpace(size int) {
	if p.channel.freeSize() < size {
		p.channel.padPacket()
		p.sendPacket()
	}
}

// writeNotice writes a record that is not retransmitted. The pacer does not delay it.
func (p *packetSender) writeNotice(kind recordKind, id subscriptionID, body ...byte) {
	p.reserveSpace(recordHeaderSize + len(body))
	p.channel.payload = append(appendRecordHeader(p.channel.payload, kind, id, len(body)), body...)
}

// writeFragment writes as much of the next fragment of queue as one packet takes.
func (p *packetSender) writeFragment(id subscriptionID, queue *fragmentQueue) {
	overhead := queue.peekFragment().overhead()
	p.reserveSpace(overhead + 1)
	taken := queue.takeFragment(p.channel.freeSize() - overhead)
	p.channel.payload = taken.appendRecord(p.channel.payload, id)
	p.fragments.PushBack(sentFragment{taken, queue})
	p.nextFragmentCount++
	p.nextLossCount = max(p.nextLossCount, taken.lossCount)
}

// finishPoll sends the last packet, even if it is empty and needsKeepalive.
func (p *packetSender) finishPoll(needsKeepalive bool) {
	if needsKeepalive || len(p.channel.payload) > 0 {
		p.sendPacket()
	}
}

func (p *packetSender) sendPacket() {
	if p.congestion.detector.hasRandomLoss() && !p.congestion.mayBeFull(p.pollTime) {
		for range repairCopyCounts[min(p.nextLossCount, len(repairCopyCounts)-1)] - 1 {
			p.sendCopy(sentPacket{isRepeated: true})
		}
	}
	p.sendCopy(sentPacket{fragmentCount: p.nextFragmentCount})
	p.channel.payload = p.channel.payload[:0]
	p.nextFragmentCount, p.nextLossCount = 0, 0
	p.sendTime = p.pollTime
}

func (p *packetSender) sendCopy(packet sentPacket) {
	packet.sendTime, packet.size = p.pollTime, uint16(len(p.channel.payload))
	p.inFlight.PushBack(packet)
	p.nextIndex = uint64(p.channel.sendCopy()) + 1
	p.pacer.budget -= float64(packet.size)
	p.metrics.sentPackets.Add(1)
	if p.nextLossCount > 0 {
		p.metrics.repairPackets.Add(1)
	}
}
