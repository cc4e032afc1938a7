package registry_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// startFleet returns nodeCount gateways. Each of as many origins has one show, whose name is its index.
func (d *deployment) startFleet(nodeCount int) (gateways, origins []*testNode) {
	for index := range nodeCount {
		gateways, origins = append(gateways, d.createNode(fmt.Sprint("x-gateway", index))), append(origins, d.createNode(fmt.Sprint("y-relay", index)))
		origins[index].publish(fmt.Sprint(index), false)
	}
	time.Sleep(2 * time.Second)
	return gateways, origins
}

// postAtRate posts rate cues a second for duration, spread over the gateways and the shows, and counts each status.
func postAtRate(gateways []*testNode, rate int, duration time.Duration) map[int]int {
	var posts sync.WaitGroup
	var mutex sync.Mutex
	statusCounts, idPrefix := map[int]int{}, time.Now().UnixMicro()
	for index := range int(float64(rate) * duration.Seconds()) {
		posts.Go(func() {
			gateway := gateways[index%len(gateways)]
			ctx, cancel := context.WithTimeout(gateway.ctx, callTimeout)
			defer cancel()
			show := fmt.Sprint((index + index/len(gateways)) % len(gateways))
			status := getStatus(gateway.PostCue(ctx, show, makeCue(fmt.Sprint(idPrefix, "-", index), "bid", index)))
			mutex.Lock()
			defer mutex.Unlock()
			statusCounts[status]++
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	posts.Wait()
	return statusCounts
}

func useLargeSegments(_ int, options *registrytest.Options) { options.SegmentSize = 8 << 20 }

func TestMessageRateIsBoundedWithManyClients(t *testing.T) {
	const nodeCount, rate, maxMessageCount = 125, 8000, 7500
	runDeployment(t, func(d *deployment) {
		gateways, origins := d.startFleet(nodeCount)
		postAtRate(gateways, 4*nodeCount, time.Second) // Cues pass every client.
		time.Sleep(time.Second)
		leader := d.GetVoter(d.findLeader()).Node
		countMessages := func() (received, sent int64) {
			for _, n := range append(gateways, origins...) {
				received += n.process.SentMessageCount.Load()
			}
			return received, leader.SentMessageCount.Load()
		}
		receivedBefore, sentBefore := countMessages()
		statusCounts := postAtRate(gateways, rate, time.Second)
		received, sent := countMessages()
		// The leader's count includes the messages to its followers.
		if received, sent = received-receivedBefore, sent-sentBefore; received > maxMessageCount || sent > maxMessageCount+1000 {
			t.Errorf("%d posts in 1 s took %d messages to the leader and %d from it, expected about %d at most", rate, received, sent, maxMessageCount)
		}
		if statusCounts[204] != rate {
			t.Errorf("statuses = %v, expected %d times 204", statusCounts, rate)
		}
	}, useLargeSegments)
}

func TestOverloadedLeaderRefusesEarlyAndKeepsItsRate(t *testing.T) {
	const capacity, duration = 500, 5 * time.Second
	runDeployment(t, func(d *deployment) {
		gateways, _ := d.startFleet(4)
		leaderIndex := d.findLeader()
		statusCounts := postAtRate(gateways, 3*capacity/2, duration)
		storedCount, minCount := statusCounts[204]+statusCounts[202], int(0.9*capacity*duration.Seconds())
		if storedCount < minCount || statusCounts[429] == 0 || statusCounts[503] != 0 {
			t.Errorf("statuses = %v, expected at least %d stored cues, and 429 for all others", statusCounts, minCount)
		}
		if index := d.findLeader(); index != leaderIndex {
			t.Errorf("voter %d leads, expected %d", index, leaderIndex)
		}
		if statusCounts := postAtRate(gateways, capacity/2, time.Second); statusCounts[204] != capacity/2 {
			t.Errorf("statuses after the overload = %v, expected only 204", statusCounts)
		}
	}, useLargeSegments, func(_ int, options *registrytest.Options) { options.ApplyDuration = time.Second / capacity })
}

func TestClientRefusesEarlyOnlyWhileItsCallsExpireAtALiveLeader(t *testing.T) {
	const rate = 400
	runDeployment(t, func(d *deployment) {
		gateways, _ := d.startFleet(2)
		d.clientDelay.Store(int64(450 * time.Millisecond))
		postAtRate(gateways, rate, 12*time.Second)
		if statusCounts := postAtRate(gateways, rate, time.Second); statusCounts[429] < 9*rate/10 {
			t.Errorf("statuses behind a queue = %v, expected 429 for 90%%", statusCounts)
		}
		d.clientDelay.Store(0)
		postAtRate(gateways, rate, 10*time.Second)
		if statusCounts := postAtRate(gateways, rate, time.Second); statusCounts[204] != rate {
			t.Errorf("statuses after the queue = %v, expected only 204", statusCounts)
		}
		d.Kill(d.findLeader())
		if statusCounts := postAtRate(gateways, rate, 5*time.Second); statusCounts[429] != 0 || statusCounts[503] == 0 {
			t.Errorf("statuses after the leader's death = %v, expected 503 and no 429", statusCounts)
		}
	}, useLargeSegments)
}

// startLargeFleet returns idle relays and origins, which all know the fleet's size.
func (d *deployment) startLargeFleet() []*testNode {
	idleNodes, origins := d.startFleet(105)
	time.Sleep(3 * time.Second)
	return append(idleNodes, origins...)
}

func TestLargeFleetKeepsItsStreamsToASlowLeader(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		nodes := d.startLargeFleet()
		for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1100 * time.Millisecond} {
			d.clientDelay.Store(int64(delay))
			for range 60 {
				time.Sleep(100 * time.Millisecond)
				if index := slices.IndexFunc(nodes, func(n *testNode) bool { return !n.IsConnected() }); index >= 0 {
					t.Fatalf("node %d has left the leader at an added delay of %v", index, delay)
				}
			}
		}
	}, useLargeSegments)
}

// The new leader expires sessions 5 s after its election, which is at least 1 s after the death.
func TestLargeFleetFindsTheNextLeaderBeforeItsSessionsExpire(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		nodes := d.startLargeFleet()
		d.Kill(d.findLeader())
		d.findLeader()
		time.Sleep(state.SessionTimeout - 100*time.Millisecond)
		for index, n := range nodes {
			if silence := n.MeasureSilence(time.Now()); !n.IsConnected() || silence > time.Second {
				t.Errorf("node %d: connected = %v, silence = %v, expected a stream to the new leader", index, n.IsConnected(), silence)
			}
		}
	}, useLargeSegments)
}
