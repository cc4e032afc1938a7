package relaylink

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
)

func TestLinkOpensAndLastsAtARoundTripAboveItsTimeouts(t *testing.T) {
	const rtt = 2 * silenceTimeout
	p, meter := newNetwork(t, 1).addPair(rtt), new(netdelay.Meter)
	p.client.options.Delay, p.server.options.Delay = meter, meter
	run := func(duration time.Duration) {
		for range duration / keepaliveInterval {
			meter.RecordRoundTrip(p.Now(), rtt)
			p.run(keepaliveInterval)
		}
	}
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
