package runner

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/nodenet"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

const (
	// packetsPerProxyWorker each second are 128 backbone flows of 2 Mbit/s.
	packetsPerProxyWorker = 33_000
	// faultQueueTime is the length of the queue of a fault that limits a rate.
	faultQueueTime = 50 * time.Millisecond
)

func (e *execution) countProxyWorkers() int {
	packetRate := 0.0
	for rank := 1; rank <= e.scale.Shows; rank++ {
		packetRate += e.Scenario.FindEncoder(rank).EstimatePacketRate()
	}
	return 1 + int(packetRate)*(len(e.scale.Relays)-1)/e.countHosts()/packetsPerProxyWorker
}

func (e *execution) startNetwork(cluster *localcluster.Cluster) (err error) {
	settings := &e.Scenario.Network
	isolatesNode := func(fault scenario.Fault) bool { return fault.Drops == scenario.DropsNodes }
	e.network, err = nodenet.Attach(cluster, nodenet.Options{
		Seed:         e.newRandom(streamProxy, e.result.HostIndex).Uint64(),
		DrawStoreRTT: settings.StoreRTTMs.DrawMilliseconds,
		CanIsolate:   e.HostPlan == nil && slices.ContainsFunc(e.Scenario.Faults, isolatesNode),
		WorkerCount:  e.countProxyWorkers(),
		Hosts:        e.reachableHosts,
	})
	if err != nil {
		return err
	}
	random := e.newRandom(streamBackbone, 0)
	for region := 1; region <= len(e.scale.Relays); region++ {
		for otherRegion := 1; otherRegion < region; otherRegion++ {
			rtt := settings.BackboneRTTMs.DrawMilliseconds(random)
			e.network.Backbone.DegradePath(region, otherRegion, rtt, settings.BackboneLossPct.Draw(random))
		}
	}
	e.result.BackboneRTTs = make([][]time.Duration, len(e.scale.Relays))
	for index := range e.result.BackboneRTTs {
		for otherIndex := range e.result.BackboneRTTs {
			rtt := 2 * e.network.Backbone.Conditions(index+1, otherIndex+1).Delay
			e.result.BackboneRTTs[index] = append(e.result.BackboneRTTs[index], rtt)
		}
	}
	return nil
}

func (e *execution) degradeBackbone(fault *activeFault) {
	backbone := e.network.Backbone
	extraRTT, lossPercent := fault.ExtraRTTMs.DrawMilliseconds(fault.random), fault.LossPct.Draw(fault.random)
	backbone.DegradeRegion(fault.region, extraRTT, lossPercent)
	e.runAtEnd(fault, func() { backbone.DegradeRegion(fault.region, -extraRTT, -lossPercent) })
	if fault.Factor == 0 {
		return
	}
	watchedKbps := 0.0
	for index, publishing := range e.hosts {
		if e.audience.IsWatched(fault.region, index+1) {
			watchedKbps += publishing.TotalKbps()
		}
	}
	e.limitRate(fault, watchedKbps, func(queue *link.Bottleneck) func() {
		return backbone.LimitIngress(fault.region, queue)
	})
}

func (e *execution) limitEgress(fault *activeFault, n *node) {
	audienceKbps := n.relay.SumViewers(func(show int) float64 { return e.hosts[show-1].TopRenditionKbps() })
	e.limitRate(fault, audienceKbps, func(queue *link.Bottleneck) func() {
		n.relay.EgressLimit.Store(queue)
		return func() { n.relay.EgressLimit.CompareAndSwap(queue, nil) }
	})
}

// limitRate installs a queue at the fault's factor times demandKbps until the fault ends, and records its load.
func (e *execution) limitRate(fault *activeFault, demandKbps float64, install func(*link.Bottleneck) (remove func())) {
	if demandKbps == 0 {
		e.addUnemulated("%s at %v s, because no viewer gave its factor a bitrate", fault.Kind, fault.AtS)
		return
	}
	kbps := fault.Factor * demandKbps
	queue := link.NewBottleneck(fault.startTime, kbps, int(kbps*1000/8*faultQueueTime.Seconds()))
	remove := install(queue)
	e.tasks.Go(func() {
		e.sleepUntil(fault.endTime)
		remove()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.result.Bottlenecks = append(e.result.Bottlenecks, record.Bottleneck{
			Kind:       fault.Kind,
			Region:     fault.region,
			Interval:   record.Interval{Start: e.getOffset(fault.startTime), End: e.getOffset(fault.endTime)},
			LoadRatios: queue.LoadRatios(),
		})
	})
}
