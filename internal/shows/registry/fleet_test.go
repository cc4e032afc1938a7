package registry_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/succession"
)

var fiveVoterAddresses = []string{"a-voter:1", "b-voter:1", "c-voter:1", "d-voter:1", "e-voter:1"}

// requestRecorder is the transport of a testNode.
type requestRecorder struct {
	*deployment
	transport http.RoundTripper
}

func (r requestRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if request.Header.Get("Upgrade") == "" {
		r.callCount.Add(1)
	} else if err == nil {
		r.openedStreamCount.Add(1)
	}
	return response, err
}

func TestLargeFleetOpensAboutTwoStreamsPerNodeAfterAnElection(t *testing.T) {
	t.Parallel()
	runVoters(t, fiveVoterAddresses, func(d *deployment) {
		const nodeCount = 850
		var nodes []*testNode
		for index := range nodeCount {
			nodes = append(nodes, d.createNode(fmt.Sprint("x-relay", index)))
		}
		time.Sleep(4 * time.Second)
		d.openedStreamCount.Store(0)
		d.Kill(d.findLeader())
		d.findLeader()
		time.Sleep(4900 * time.Millisecond) // The new leader expires sessions after 5 s.
		if index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.MeasureSilence(time.Now()) > time.Second }); index >= 0 {
			t.Errorf("node %d has no answer from the new leader", index)
		}
		// Streams to all four voters would make 4, and an election with a second round about 3.
		if count := float64(d.openedStreamCount.Load()) / nodeCount; count > 3.5 {
			t.Errorf("each node has opened %.2f streams, expected about 2", count)
		} else {
			t.Logf("%.2f streams per node", count)
		}
	}, useLargeSegments)
}

func TestClientKeepsItsStreamsWhileThereIsNoLeader(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		d.startNode("x-relay")
		d.Kill(0)
		d.Kill(1)
		time.Sleep(15 * time.Second)
		d.openedStreamCount.Store(0)
		if time.Sleep(40 * time.Second); d.openedStreamCount.Load() != 0 {
			t.Errorf("%d new streams in 40 s, expected none", d.openedStreamCount.Load())
		}
	})
}

func TestSlowVotersGetOneCallPerQuery(t *testing.T) {
	t.Parallel()
	runVoters(t, fiveVoterAddresses, func(d *deployment) {
		const queryCount = 20
		relay := d.startNode("x-relay")
		d.clientDelay.Store(int64(140 * time.Millisecond))
		for index := range 1 + queryCount {
			if _, err := relay.FetchStates(d.ctx, []string{testShow}); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Second); index == 0 {
				d.callCount.Store(0)
			}
		}
		if count := d.callCount.Load(); count != queryCount {
			t.Errorf("%d calls for %d queries of 360 ms, expected one each", count, queryCount)
		}
	})
}

func TestStartWaitsForItsCuesOnlyWhileAVoterIsAlive(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		origin := d.startNode("y-relay")
		if status := getStatus(origin.postCue(makeCue("sale", "", 1))); status != 204 {
			t.Fatalf("status = %d, expected 204", status)
		}
		requireCue := func(phase string) {
			t.Helper()
			if input, err := origin.FetchBackendInput(d.ctx, testShow); err != nil || len(input.Cues) != 1 {
				t.Fatalf("%s: FetchBackendInput = %+v, %v, expected the cue", phase, input, err)
			}
		}
		d.clientDelay.Store(int64(400 * time.Millisecond))
		time.Sleep(5 * time.Second)
		requireCue("slow leader")
		d.Kill(0)
		d.Kill(1)
		time.Sleep(15 * time.Second)
		requireCue("one slow voter")
		d.Kill(2)
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		if _, err := origin.FetchBackendInput(d.ctx, testShow); err == nil || time.Since(startTime) != succession.InputTimeout {
			t.Fatalf("without a voter: error %v after %v, expected one after %v", err, time.Since(startTime), succession.InputTimeout)
		}
	})
}

var latencySeedCount = flag.Int("post-latency-seeds", 0, "networks in TestPostLatencyOfALargeFleet, which 0 skips")

// TestPostLatencyOfALargeFleet has the gateways, origins, posts and backbone of scenarios/big-night.toml at the scale fleet,
// and infinitely fast machines. It only prints.
func TestPostLatencyOfALargeFleet(t *testing.T) {
	const regionNames, rate, duration, lossRate = "aaaaaaaaabbbbbbccccdddeeffghij", 5000, 8 * time.Second, 0.001
	if *latencySeedCount == 0 {
		t.Skip("needs -post-latency-seeds")
	}
	for seed := range uint64(*latencySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runVoters(t, fiveVoterAddresses, func(d *deployment) {
				d.getDelay.Store(new(func(from, to string) time.Duration {
					if from[0] == to[0] {
						return time.Millisecond / 2
					}
					pair := uint64(min(from[0], to[0]))<<8 | uint64(max(from[0], to[0]))
					roundTripTime := time.Duration(40+rand.New(rand.NewPCG(seed, pair)).IntN(111)) * time.Millisecond
					if rand.Float64() < lossRate { // The later messages of the connection wait for the retransmission too.
						return roundTripTime/2 + roundTripTime + 200*time.Millisecond
					}
					return roundTripTime / 2
				}))
				var gateways []*testNode
				const nodeCount = 127
				for index := range nodeCount {
					region := regionNames[index%len(regionNames)]
					gateways = append(gateways, d.createNode(fmt.Sprintf("%c-gateway%d", region, index)))
					origin := d.createNode(fmt.Sprintf("%c-relay%d", region, index))
					for show := range 10 {
						origin.publish(fmt.Sprint(10*index+show), false)
					}
				}
				time.Sleep(3 * time.Second)
				var posts sync.WaitGroup
				var startCount int64
				leader, durations := d.GetVoter(d.findLeader()).Node, make([]time.Duration, rate*int(duration.Seconds()))
				for index := range durations {
					posts.Go(func() {
						ctx, cancel := context.WithTimeout(d.ctx, callTimeout)
						defer cancel()
						startTime := time.Now()
						_, _ = gateways[rand.N(nodeCount)].PostCue(ctx, fmt.Sprint(rand.N(10*nodeCount)), makeCue(fmt.Sprint(index), "bid", index))
						durations[index] = time.Since(startTime)
					})
					if time.Sleep(time.Second / rate); index == 2*rate { // The warm-up ends.
						startCount = leader.SentMessageCount.Load()
					}
				}
				writeRate := float64(leader.SentMessageCount.Load()-startCount) / (duration.Seconds() - 2)
				posts.Wait()
				sorted := slices.Sorted(slices.Values(durations[2*rate:]))
				t.Logf("leader %d: p50 %v, p99 %v, %.0f writes a second", d.findLeader(), sorted[len(sorted)/2], sorted[len(sorted)*99/100], writeRate)
			}, useLargeSegments)
		})
	}
}
