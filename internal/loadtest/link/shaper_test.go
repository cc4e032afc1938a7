package link

import (
	"math"
	"slices"
	"testing"
	"time"
)

var origin = time.Unix(1_000_000, 0)

// payloadSize makes an IPv4 packet of 1,000 bytes.
const payloadSize = 972

type sentPacket struct {
	Verdict
	delay time.Duration
}

func sendPackets(parameters Parameters, seed uint64, direction Direction, count int, interval time.Duration) []sentPacket {
	shaper, packets := NewShaper(origin, parameters, seed), make([]sentPacket, count)
	for index := range packets {
		now := origin.Add(time.Duration(index) * interval)
		verdict := shaper.SchedulePacket(now, direction, payloadSize)
		packets[index] = sentPacket{verdict, verdict.DeliveryTime.Sub(now)}
	}
	return packets
}

func measurePercent(packets []sentPacket, matches func(sentPacket) bool) float64 {
	return 100 - 100*float64(len(slices.DeleteFunc(slices.Clone(packets), matches)))/float64(len(packets))
}

func requireNear(t *testing.T, name string, value, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(value-expected) <= tolerance*expected) {
		t.Errorf("%s = %v, expected %v within %v%%", name, value, expected, 100*tolerance)
	}
}

func TestPerPacketRatesMatchTheParameters(t *testing.T) {
	parameters := Parameters{RTT: 40 * time.Millisecond, LossPercent: 3, DuplicatePercent: 2, ReorderPercent: 5}
	for _, direction := range []Direction{Downlink, Uplink} {
		packets := sendPackets(parameters, 1, direction, 200_000, time.Millisecond)
		requireNear(t, "loss", measurePercent(packets, func(p sentPacket) bool { return p.Drop == DropRandomLoss }), 3, 0.05)
		packets = slices.DeleteFunc(packets, func(p sentPacket) bool { return p.Drop != NotDropped })
		requireNear(t, "duplicates", measurePercent(packets, func(p sentPacket) bool { return p.Duplicate }), 2, 0.05)
		requireNear(t, "reordered", measurePercent(packets, func(p sentPacket) bool { return p.delay.Milliseconds() == 30 }), 5, 0.05)
		requireNear(t, "in order", measurePercent(packets, func(p sentPacket) bool { return p.delay.Milliseconds() == 20 }), 95, 0.01)
	}
}

func TestJitterIsUniformAndKeepsOrder(t *testing.T) {
	parameters := Parameters{RTT: 100 * time.Millisecond, Jitter: 20 * time.Millisecond}
	sparse := sendPackets(parameters, 1, Downlink, 50_000, time.Second)
	for limit, expected := range map[int64]float64{50: 0, 55: 25, 60: 50, 70: 100} {
		requireNear(t, "percent below the limit", measurePercent(sparse, func(p sentPacket) bool { return p.delay.Milliseconds() < limit }), expected, 0.03)
	}
	dense := sendPackets(parameters, 1, Downlink, 10_000, 100*time.Microsecond)
	if !slices.IsSortedFunc(dense, func(a, b sentPacket) int { return a.DeliveryTime.Compare(b.DeliveryTime) }) {
		t.Error("jitter reordered packets")
	}
}

func TestOverloadedLinkDeliversItsRateBehindAFullBuffer(t *testing.T) {
	parameters := Parameters{DownKbps: 4000, UpKbps: 1000, BufferBytes: 50_000}
	for direction, kbps := range map[Direction]float64{Downlink: 4000, Uplink: 1000} {
		packets := sendPackets(parameters, 1, direction, 100_000, time.Millisecond) // 8,000 kbit/s.
		requireNear(t, "overflow", measurePercent(packets, func(p sentPacket) bool { return p.Drop == DropBufferFull }), 100-kbps/80, 0.01)
		longest := slices.MaxFunc(packets, func(a, b sentPacket) int { return int(max(a.delay, 0) - max(b.delay, 0)) })
		requireNear(t, "queue delay in ms", longest.delay.Seconds()*1000, 50_000*8/kbps, 0.02)
	}
}

func TestEventsCoverTheirShareOfTime(t *testing.T) {
	events := Events{PerMinute: 30, MinDuration: 50 * time.Millisecond, MaxDuration: 200 * time.Millisecond, Factor: 0.25}
	meanSeconds := (0.2 - 0.05) / math.Log(4)
	expected := 100 * (1 - math.Exp(-meanSeconds/2))
	// A packet takes 1 ms, and 4 ms in a dip.
	for name, test := range map[string]struct {
		parameters Parameters
		isAffected func(sentPacket) bool
	}{
		"burst": {Parameters{Burst: events}, func(p sentPacket) bool { return p.Drop == DropBurst }},
		"stall": {Parameters{Stall: events}, func(p sentPacket) bool { return p.Drop == NotDropped && p.delay > time.Microsecond }},
		"dip":   {Parameters{Dip: events, DownKbps: 8000}, func(p sentPacket) bool { return p.delay > 2500*time.Microsecond && p.delay <= 4*time.Millisecond }},
	} {
		requireNear(t, name, measurePercent(sendPackets(test.parameters, 1, Downlink, 500_000, 20*time.Millisecond), test.isAffected), expected, 0.06)
	}
}

func TestBurstsHitBothDirectionsAtOnce(t *testing.T) {
	parameters := Parameters{Burst: Events{PerMinute: 60, MinDuration: 100 * time.Millisecond, MaxDuration: 100 * time.Millisecond}}
	if !slices.Equal(sendPackets(parameters, 1, Downlink, 5000, 10*time.Millisecond), sendPackets(parameters, 1, Uplink, 5000, 10*time.Millisecond)) {
		t.Error("the directions had different bursts")
	}
}

func TestStallOverflowsTheBuffer(t *testing.T) {
	parameters := Parameters{DownKbps: 80_000, BufferBytes: 10_500, Stall: Events{PerMinute: 6, MinDuration: time.Second, MaxDuration: time.Second}}
	packets := sendPackets(parameters, 1, Downlink, 100_000, time.Millisecond)
	stallIndex := slices.IndexFunc(packets, func(p sentPacket) bool { return p.delay > 100*time.Millisecond })
	dropIndex := slices.IndexFunc(packets, func(p sentPacket) bool { return p.Drop == DropBufferFull })
	requireNear(t, "packets held", float64(dropIndex-stallIndex), 10, 0.1)
}

func TestWakeDelayAppliesAfterTheIdleTimeout(t *testing.T) {
	shaper := NewShaper(origin, Parameters{WakeDelay: 200 * time.Millisecond}, 1)
	for _, test := range [][2]int64{{0, 200}, {50, 150}, {9000, 0}, {19_000, 200}} {
		now := origin.Add(time.Duration(test[0]) * time.Millisecond)
		if delay := shaper.SchedulePacket(now, Uplink, payloadSize).DeliveryTime.Sub(now); delay.Milliseconds() != test[1] {
			t.Errorf("delay at %d ms = %v, expected %d ms", test[0], delay, test[1])
		}
	}
}

func TestSizeAndProtocolLimits(t *testing.T) {
	for _, test := range []struct {
		parameters Parameters
		size       int
		expected   DropReason
	}{
		{Parameters{}, 1472, NotDropped}, {Parameters{}, 1473, DropOverMTU},
		{Parameters{MTU: 1280, IPv6: true}, 1232, NotDropped}, {Parameters{MTU: 1280, IPv6: true}, 1233, DropOverMTU},
		{Parameters{BlockUDP: true}, 1, DropUDPBlocked},
	} {
		if drop := NewShaper(origin, test.parameters, 1).SchedulePacket(origin, Downlink, test.size).Drop; drop != test.expected {
			t.Errorf("%+v: drop = %d", test, drop)
		}
	}
}

func TestSeedDecidesTheOutput(t *testing.T) {
	send := func(seed uint64) []sentPacket {
		return sendPackets(Parameters{LossPercent: 10, Jitter: time.Millisecond}, seed, Downlink, 1000, time.Millisecond)
	}
	if first := send(1); !slices.Equal(first, send(1)) || slices.Equal(first, send(2)) {
		t.Error("expected the same output for the same seed only")
	}
}

func TestPipeDeliversCopiesInOrderOfArrival(t *testing.T) {
	pipe := NewPipe[int](origin, Parameters{RTT: 20 * time.Millisecond, DuplicatePercent: 100, ReorderPercent: 50}, 1)
	buffer := make([]byte, 1)
	for index := range 100 {
		buffer[0] = byte(index)
		pipe.Send(origin, Downlink, index, buffer)
	}
	if _, ok := pipe.Receive(origin.Add(9 * time.Millisecond)); ok {
		t.Error("a packet arrived before half of the RTT")
	}
	var times []time.Time
	for next := pipe.GetNextDeliveryTime(); !next.IsZero(); next = pipe.GetNextDeliveryTime() {
		if packet, ok := pipe.Receive(next); !ok || int(packet.Data[0]) != packet.Address {
			t.Fatalf("packet = %+v, ok = %t", packet, ok)
		}
		times = append(times, next)
	}
	if len(times) != 200 || !slices.IsSortedFunc(times, time.Time.Compare) {
		t.Errorf("%d packets arrived at %v, expected 200 in order", len(times), times)
	}
}

func BenchmarkSchedulePacket(b *testing.B) {
	shaper, now := NewShaper(origin, Parameters{
		RTT: 55 * time.Millisecond, Jitter: 10 * time.Millisecond, LossPercent: 1, DownKbps: 15000, BufferBytes: 400_000,
		Stall: Events{PerMinute: 1, MinDuration: 50 * time.Millisecond, MaxDuration: 200 * time.Millisecond},
	}, 1), origin
	b.ReportAllocs()
	for b.Loop() {
		now = now.Add(time.Millisecond)
		shaper.SchedulePacket(now, Downlink, 1200)
	}
}

func TestTrailingUplinkMeetsTheSameBursts(t *testing.T) {
	parameters := Parameters{
		RTT:   100 * time.Millisecond,
		Burst: Events{PerMinute: 120, MinDuration: 20 * time.Millisecond, MaxDuration: 40 * time.Millisecond},
	}
	punctual, trailing := NewShaper(origin, parameters, 1), NewShaper(origin, parameters, 1)
	dropCount := 0
	for now := origin; now.Sub(origin) < 10*time.Second; now = now.Add(5 * time.Millisecond) {
		trailing.SchedulePacket(now.Add(parameters.RTT/2), Downlink, payloadSize)
		expected := punctual.SchedulePacket(now, Uplink, payloadSize)
		if actual := trailing.SchedulePacket(now, Uplink, payloadSize); actual != expected {
			t.Fatalf("verdict at %v = %+v, expected %+v", now.Sub(origin), actual, expected)
		}
		if expected.Drop == DropBurst {
			dropCount++
		}
	}
	if dropCount == 0 {
		t.Error("no packet met a burst")
	}
}
