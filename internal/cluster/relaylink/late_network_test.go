package relaylink

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// runWithDelay keeps meter at the pair's round trip.
func (p *pair) runWithDelay(meter *netdelay.Meter, duration time.Duration) {
	for range duration / keepaliveInterval {
		meter.RecordRoundTrip(p.Now(), p.rtt)
		p.run(keepaliveInterval)
	}
}

func TestLinkOpensAndLastsAtARoundTripAboveItsTimeouts(t *testing.T) {
	const rtt = 2 * silenceTimeout
	p, meter := newNetwork(t, 1).addPair(rtt), new(netdelay.Meter)
	p.client.options.Delay, p.server.options.Delay = meter, meter
	run := func(duration time.Duration) { p.runWithDelay(meter, duration) }
	run(time.Second)
	helloCount := 0
	p.observe = func(sender side, datagram []byte) {
		if payloadType, _ := parseHeader(datagram); sender == sideChild && payloadType == typeHandshake {
			helloCount++
		}
	}
	show := p.addShow(1).subscribe(validToken)
	run(4 * rtt)
	p.lossRatio = 1
	run(connectionTimeout + time.Second)
	p.lossRatio = 0
	run(2 * rtt)
	if helloCount != 1 || show.firstFrameTime.IsZero() || show.hasEnded || show.openSourceCount != 1 {
		t.Errorf("%d hellos, first frame at %v, hasEnded = %t and %d sources, expected one lasting subscription",
			helloCount, show.firstFrameTime, show.hasEnded, show.openSourceCount)
	}
}

func TestUnansweredRequestBacksOff(t *testing.T) {
	var timer requestTimer
	countTransmissions := func(start, end time.Duration) (count int) {
		for elapsed := start; elapsed < end; elapsed += keepaliveInterval {
			if timer.takeTransmission(startTime.Add(elapsed), nil) {
				count++
			}
		}
		return count
	}
	const quickDuration = quickTransmissionCount * keepaliveInterval
	if quick, later := countTransmissions(0, quickDuration), countTransmissions(quickDuration, silenceTimeout); quick != 6 || later != 4 {
		t.Errorf("%d and %d transmissions, expected 6 and 4", quick, later)
	}
}

func TestLateNetworkGetsTheSameFramesInFewerSends(t *testing.T) {
	const duration = 5 * time.Second
	p, meter := newNetwork(t, 1).addPair(backboneRTT), new(netdelay.Meter)
	p.client.options.Delay, p.server.options.Delay = meter, meter
	show := p.addShow(1).subscribe(validToken)
	p.runWithDelay(meter, time.Second)
	sendTimes := map[time.Time]bool{}
	p.observe = func(sender side, _ []byte) {
		if sender == sideParent {
			sendTimes[p.Now()] = true
		}
	}
	p.runWithDelay(meter, duration)
	show.requireLive(t)
	requireAtMost(t, "sends", len(sendTimes), int(duration/(keepaliveInterval-sendInterval)))
	requireAtMost(t, "gaps", show.gapCount, 0)
}
