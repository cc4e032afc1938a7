package runner

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audience"
	"github.com/liverelay/liverelay/internal/loadtest/host"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	// The publishers' first frames are spread over at least minStartSpread, so that their keyframes do not coincide,
	// and start at no more than a marketplace's peak of startsPerSecond.
	minStartSpread  = 2 * time.Second
	startsPerSecond = 1000
	// hostsPerWorker use a quarter of a core at 64 kbit/s, and under half at 2 Mbit/s.
	hostsPerWorker = 150
)

// showPlan places one show's publisher.
type showPlan struct {
	name string
	// machine is an index into the host list.
	region, machine int
}

// planShows draws each show's region and ends. Across machines, a region's shows take its origins in turn.
func (e *execution) planShows() {
	e.showRanks = map[string]int{}
	showCounts := make([]int, len(e.scale.Relays))
	for rank := 1; rank <= e.scale.Shows; rank++ {
		random := e.newRandom(streamShow, rank)
		plan := showPlan{name: fmt.Sprintf("show-%d", rank), region: e.pickHostRegion(random.Float64())}
		if e.HostPlan != nil {
			e.placeShow(&plan, showCounts[plan.region-1])
		}
		showCounts[plan.region-1]++
		e.shows, e.showRanks[plan.name] = append(e.shows, plan), rank
		e.showEnds = append(e.showEnds, e.Scenario.DrawEndTimes(rank, random))
		if plan.machine == e.result.HostIndex {
			e.ownShowCount++
		}
	}
}

// pickHostRegion maps a uniform draw from 0 to 1 to a region with a host share.
func (e *execution) pickHostRegion(draw float64) (picked int) {
	for region := 1; region <= len(e.scale.Relays) && draw >= 0; region++ {
		if share := e.scale.GetHostShare(region); share > 0 {
			picked, draw = region, draw-share
		}
	}
	return picked
}

// placeShow gives the show with index in its region a machine, and a name for which the gateways pick an origin there.
func (e *execution) placeShow(plan *showPlan, index int) {
	origins := e.origins[plan.region-1]
	if len(origins) == 0 {
		relays := e.service.Relays[plan.region-1]
		plan.machine = relays[index%len(relays)].Host
		return
	}
	origin, prefix := origins[index%len(origins)], plan.name
	plan.machine = origin.Host
	for suffix := 1; audience.FindFirstRelay(origins, plan.name) != origin; suffix++ {
		plan.name = fmt.Sprintf("%s-%d", prefix, suffix)
	}
}

func (e *execution) countHostWorkers() int {
	return max((e.ownShowCount+hostsPerWorker-1)/hostsPerWorker, 1)
}

// startHosts fixes time 0. Hosts have workers of their own, so that a busy audience does not delay them.
func (e *execution) startHosts() error {
	workers, err := e.startWorkers(e.countHostWorkers())
	if err != nil {
		return err
	}
	liveTime := cmp.Or(e.connectTime, time.Now()).Add(host.ConnectTime)
	spread := max(minStartSpread, time.Duration(len(e.shows))*time.Second/startsPerSecond)
	e.startTime = liveTime.Add(spread + e.WarmUp)
	e.endTime = e.startTime.Add(scenario.FromSeconds(e.Scenario.DurationS))
	e.clock.StartTime = e.startTime
	e.tasks.Go(e.sampleWallClock)
	ownCount := 0
	for index, plan := range e.shows {
		options := host.Options{SharedClock: e.clock, EndTime: e.endTime}
		options.Show, options.Encoder, options.Random = plan.name, e.Scenario.FindEncoder(index+1), e.newRandom(streamHost, index)
		options.LiveTime = liveTime.Add(time.Duration(options.Random.Int64N(int64(spread))))
		if plan.machine == e.result.HostIndex {
			options.Worker, options.URLs = workers[ownCount%len(workers)], e.listWHIPURLs(index+1)
			options.HTTPClient = e.newHostHTTPClient(plan.region, options.Worker.DialWithinLimit)
			options.SignToken = func() (string, error) { return e.signPublisherToken(index + 1) }
			options.FindOrigin = func(address netip.AddrPort) host.Origin { return e.findOrigin(plan.region, address) }
			if e.External != nil {
				options.SilenceTimeout = externalSilenceTimeout
			}
			ownCount++
		}
		if err := e.startHost(index, options); err != nil {
			return err
		}
	}
	return nil
}

// startHost also starts the show's standby.
func (e *execution) startHost(index int, options host.Options) error {
	started, err := host.Start(e.ctx, options)
	if err != nil {
		return err
	}
	if options.Encoder.Standby && options.Worker != nil {
		options.URLs, options.Random = slices.Clone(options.URLs), e.newRandom(streamStandby, index)
		for urlIndex := range options.URLs {
			options.URLs[urlIndex] += "?standby=true"
		}
		if e.standbys[index], err = host.Start(e.ctx, options); err != nil {
			return err
		}
	}
	e.hosts = append(e.hosts, started)
	return nil
}

// findOrigin describes the relay at address, for a publisher in region.
func (e *execution) findOrigin(region int, address netip.AddrPort) host.Origin {
	for _, n := range e.nodes {
		if n.relay != nil && n.relay.Address == address {
			return host.Origin{Node: n.index, BackboneDelay: e.service.GetBackboneRTT(region, n.record.Region) / 2}
		}
	}
	return host.Origin{Node: record.UnknownNode}
}

// checkPublishers records those that have not connected by time 0. If none has, the setup is wrong and the run ends,
// unless other machines depend on this one.
func (e *execution) checkPublishers() {
	var firstErr error
	for index, started := range e.hosts {
		if err := started.CheckStarted(); err != nil {
			firstErr, e.lateShows = cmp.Or(firstErr, err), append(e.lateShows, index)
		}
	}
	if len(e.lateShows) == len(e.hosts) && e.HostPlan == nil {
		e.check(firstErr)
	} else if firstErr != nil {
		e.printProgress("%d publishers have not connected: %v", len(e.lateShows), firstErr)
	}
}

// recordShows requires that the workers have stopped.
func (e *execution) recordShows() {
	for index, finished := range e.hosts {
		show := finished.GetRecord()
		show.Region, show.Host = e.shows[index].region, e.shows[index].machine
		show.Cues, show.Ends = e.showCalls[index].cues, e.showCalls[index].ends
		e.result.Shows = append(e.result.Shows, show)
	}
	for _, index := range e.lateShows {
		e.result.Shows[index].IsLate = true
	}
}
