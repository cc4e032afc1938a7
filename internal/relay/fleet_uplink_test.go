package relay

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

var uplinkSeedCount = flag.Uint64("uplink-seeds", 1, "number of seeds of TestFleetFitsAFullUplink")

// startCellularAudience adds viewers of one new show on the links of scenarios/cellular.toml, without shared cells.
func (f *fleet) startCellularAudience(viewerCount int, renditionKbps []float64) {
	f.shows = nil
	f.startShow("cellular", renditionKbps...)
	f.runFor(3 * time.Second)
	f.shows = append(f.shows, f.shows[0]) // addViewer draws from the first two.
	for _, class := range must(scenario.Load("../../scenarios/cellular.toml")).Links {
		for range int(class.Share * float64(viewerCount)) {
			f.ScheduleEvent(f.drawDuration(0, 2*time.Second), func() {
				pipe := link.NewPipe[udpio.Path](f.Now(), class.DrawParameters(f.random), f.random.Uint64())
				f.addViewer(f.regions[0]).pipe = pipe
			})
		}
	}
}

// limitUplink passes the relay's datagrams for viewers through the queue of the fault relay_egress_limit.
func (r *fleetRelay) limitUplink(kbps float64) *link.Bottleneck {
	const ipOverhead, queueMs = 28, 50
	uplink, socket := link.NewBottleneck(r.Now(), kbps, int(kbps*queueMs/8)), &r.process.shardSocket
	send := socket.send
	socket.send = func(datagrams []udpio.Datagram) {
		for _, datagram := range datagrams {
			if !isViewerAddress(datagram.Path.Remote) {
				send([]udpio.Datagram{datagram})
			} else if sendTime, ok := uplink.SchedulePacket(r.Now(), len(datagram.Data)+ipOverhead); ok {
				datagram.Data = slices.Clone(datagram.Data)
				r.ScheduleEvent(sendTime.Sub(r.Now()), func() { send([]udpio.Datagram{datagram}) })
			}
		}
	}
	return uplink
}

// As in scenarios/cellular.toml, only one second may exceed maxLoadRatio.
func TestFleetFitsAFullUplink(t *testing.T) {
	t.Parallel()
	const viewersPerRelay, duration, minLoadRatio, maxLoadRatio = 60, 12 * time.Second, 0.45, 1.2
	ladder := []float64{2000, 800, 250}
	for _, test := range []struct {
		// uplinkShare is the uplink's rate over that of the top rendition for all viewers.
		uplinkShare   float64
		renditionKbps []float64
	}{{0.7, ladder}, {0.4, ladder}, {0.9, ladder[:1]}} {
		for seed := *firstSeed; seed < *firstSeed+*uplinkSeedCount; seed++ {
			t.Run(fmt.Sprintf("share=%v/seed=%d", test.uplinkShare, seed), func(t *testing.T) {
				t.Parallel()
				runFleet(t, seed, fleetSize{relayCounts: [2]int{1}}, func(t *testing.T, f *fleet) {
					relay := f.relays[0]
					relay.cpu.speed, relay.cpu.quota = viewerScale, viewerScale
					f.startCellularAudience(viewersPerRelay, test.renditionKbps)
					f.runFor(f.drawDuration(13*time.Second, 15*time.Second))
					start := f.Now()
					uplink := relay.limitUplink(test.uplinkShare * test.renditionKbps[0] * viewersPerRelay)
					f.runFor(duration)
					for _, v := range f.viewers {
						v.leave()
					}
					loads := uplink.LoadRatios()[:duration/time.Second]
					t.Logf("loads %.2f; %s", loads, f.describeExperience(start, duration))
					if slices.Sort(loads); loads[len(loads)/2] < minLoadRatio || loads[len(loads)-2] > maxLoadRatio {
						t.Errorf("expected a median load of at least %v, and at most one second above %v",
							minLoadRatio, maxLoadRatio)
					}
				})
			})
		}
	}
}
