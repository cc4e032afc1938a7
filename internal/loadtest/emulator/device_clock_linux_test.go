package emulator

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// echoClient answers each datagram, and records when it arrived.
type echoClient struct {
	testClient
	arrivalTimes []time.Time
}

func (c *echoClient) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	c.arrivalTimes = append(c.arrivalTimes, now)
	udpio.WriteDatagram(c.device, path, data)
}

// The worker never runs, so all times are virtual.
func TestOnlyDelayBeyondTheLookaheadReachesTheClientAndCountsAsLag(t *testing.T) {
	const oneWayTicks = 20
	for _, test := range []struct {
		name          string
		visitTick     int64
		expectedTicks []int64
		expectedLag   time.Duration
	}{
		{"within the lookahead", 120, []int64{100, 108, 116}, 0},
		{"beyond the lookahead", 132, []int64{112, 112, 116}, 12 * time.Millisecond},
		{"before the last delivery", 115, []int64{100, 108}, 0},
	} {
		worker, client := newLookaheadClient(t, 2*oneWayTicks*time.Millisecond)
		ticks := &worker.deliveries
		path := udpio.Path{Remote: netip.MustParseAddrPort(listenUDP(t).LocalAddr().String())}
		for _, tick := range []int64{108, 116, 100} {
			client.device.InjectPacket(ticks.start, ticks.getTime(tick), link.Downlink, path, []byte("media"))
		}

		client.device.CatchUp(ticks.getTime(test.visitTick))

		var arrivalTicks, replyTicks []int64
		for _, arrivalTime := range client.arrivalTimes {
			arrivalTicks = append(arrivalTicks, ticks.getTick(arrivalTime))
			reply := ticks.popDue(ticks.start.Add(time.Second))
			replyTicks = append(replyTicks, ticks.getLastTick(reply.deliveryTime)-oneWayTicks)
		}
		if !slices.Equal(arrivalTicks, test.expectedTicks) || !slices.Equal(replyTicks, test.expectedTicks) {
			t.Errorf("%s: arrivals at %v and replies at %v, expected both at %v",
				test.name, arrivalTicks, replyTicks, test.expectedTicks)
		}
		if lag := worker.statistics.GetLagQuantile(1) - lagBucketWidth; lag != test.expectedLag {
			t.Errorf("%s: largest lag = %v, expected %v", test.name, lag, test.expectedLag)
		}
	}
}

func TestJoinSeesExactArrivalTimesAndRepliesOnAnyTick(t *testing.T) {
	const oneWayTicks, arrivalTick = 20, 101
	worker, client := newLookaheadClient(t, 2*oneWayTicks*time.Millisecond)
	ticks := &worker.deliveries
	client.device.BeginJoin()
	client.device.runRequestedPoll(ticks.start)
	path := udpio.Path{Remote: netip.MustParseAddrPort(listenUDP(t).LocalAddr().String())}
	client.device.InjectPacket(ticks.start, ticks.getTime(arrivalTick), link.Downlink, path, []byte("flight"))

	client.device.CatchUp(ticks.getTime(arrivalTick + oneWayTicks/2))

	if tick := ticks.getTick(client.arrivalTimes[0]); tick != arrivalTick {
		t.Errorf("arrival at tick %d, expected %d", tick, arrivalTick)
	}
	const replyTick = arrivalTick + oneWayTicks
	if ticks.popDue(ticks.getTime(replyTick-1)) != nil || ticks.popDue(ticks.getTime(replyTick)) == nil {
		t.Errorf("the reply does not leave the uplink at tick %d", replyTick)
	}
}

func newLookaheadClient(t *testing.T, rtt time.Duration) (*Worker, *echoClient) {
	worker, err := NewWorker()
	requireNoError(t, err)
	t.Cleanup(worker.close)
	client := &echoClient{}
	client.device = worker.NewDevice(client)
	client.device.EnableLookahead()
	client.device.AddInterface(worker.deliveries.start, link.Parameters{RTT: rtt}, 1, netip.Addr{})
	return worker, client
}
