// Package runner executes a scenario: it starts a cluster, hosts and an audience, injects the faults,
// and writes the records.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audience"
	"github.com/liverelay/liverelay/internal/loadtest/backend"
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/host"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/nodenet"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/loadtest/system"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

const (
	// heapBytesPerViewer is reserved for each viewer at the peak.
	heapBytesPerViewer = 512 << 10
	// heapBytesPerJoin is the garbage of one join.
	heapBytesPerJoin = 64 << 10
)

// Options describes one run.
type Options struct {
	ScenarioText []byte
	Scenario     *scenario.Scenario
	ScaleName    string
	ShrinkFactor float64
	Seed         uint64
	// Client is one of the record.Client constants.
	Client string
	// UsesHTTP3 saves a new connection one round trip. It is off because a stock player learns of HTTP/3 only from its
	// first answer. Turn it on to model a gateway with an HTTPS record in DNS. See journal/whep-first-frame.md.
	UsesHTTP3 bool
	// Directory receives the records, and the cluster's keys, logs and data.
	Directory string
	// Executable is the liverelay binary, and NodeEnvironment holds NAME=value variables for its
	// processes. Neither is used with External.
	Executable      string
	NodeEnvironment []string
	External        *ExternalServer
	// HostPlan is set for a run across several hosts.
	HostPlan *multihost.Plan
	// WorkerCount of 0 selects one per core that no relay is pinned to.
	WorkerCount int
	// GRO is emulator.Options.GRO for the viewers.
	GRO bool
	// HasBackgroundViewers saves about a third of the generator's CPU time. It is off because most viewers' playback is
	// then not scored. Turn it on for a run that only has to reach a size. See journal/generator-speed.md.
	HasBackgroundViewers bool
	// WarmUp of 0 selects the scale's. Any other than that makes the run partial.
	WarmUp time.Duration
	// SaveProfiles writes CPU profiles of the relays and the generator. It is off because profiling takes CPU time from
	// the run. Turn it on to find what a run spends. See journal/where-the-time-goes.md.
	SaveProfiles bool
	// SamplesCounters reads each node's metrics every second. A run with HostPlan always does. It is off because the
	// requests cost the nodes CPU time. Turn it on to see in which order things fail. See journal/fleet-collapse.md.
	SamplesCounters bool
	// Progress receives a line every few seconds and at each fault.
	Progress io.Writer
}

// The numbers of the runner's random streams. Those of the audience start at 2^48.
const (
	streamBackbone uint64 = (iota + 1) << 32
	streamHost
	streamFault
	streamProxy
	streamStandby
	streamShow
	streamBackend
	streamCue
	streamFallback
)

// execution is the state of one run.
type execution struct {
	Options
	// ctx ends with the run, or with the first error passed to abort.
	ctx   context.Context
	abort context.CancelCauseFunc
	tasks sync.WaitGroup
	scale scenario.Scale
	// cpus are those of allCPUs that no relay is pinned to.
	allCPUs, cpus []int

	service audience.Service
	// listWHIPURLs returns the endpoints of a show's publisher, in order of preference.
	listWHIPURLs       func(rank int) []string
	signPublisherToken func(rank int) (string, error)
	nodes              []*node
	nodesByName        map[string]*node
	// origins lists the origin-only relays by region.
	origins [][]*audience.Relay
	// network is nil for an external server.
	network *nodenet.Network
	// cluster is nil until the nodes are planned, and for an external server.
	cluster *localcluster.Cluster
	// reachableHosts and clocks are set with HostPlan.
	reachableHosts emulator.Hosts
	clocks         *multihost.ClockMonitor
	workers        []*emulator.Worker
	audience       *audience.Audience

	// shows, showEnds, hosts and showCalls have an entry per show. standbys and lateShows hold indexes into them.
	shows     []showPlan
	showEnds  []scenario.EndTimes
	hosts     []*host.Host
	showCalls []showCalls
	standbys  map[int]*host.Host
	lateShows []int
	showRanks map[string]int
	// ownShowCount counts the shows that this machine publishes.
	ownShowCount int

	// webhookListener and receiver are nil without a backend.
	webhookListener net.Listener
	receiver        *backend.Receiver
	backendCalls    sync.WaitGroup

	clock record.SharedClock
	// connectTime is when the shows' hosts connect. Without HostPlan it is zero, and they connect at once.
	connectTime time.Time
	// startTime is time 0, and endTime is duration_s later.
	startTime, endTime time.Time

	// mutex guards result and Progress.
	mutex  sync.Mutex
	result record.Run
}

// Run executes the scenario once, and writes its records to options.Directory.
func Run(ctx context.Context, options Options) (err error) {
	e := &execution{Options: options, standbys: map[int]*host.Host{}, nodesByName: map[string]*node{}}
	if e.scale, err = options.Scenario.SelectScale(options.ScaleName, options.ShrinkFactor); err != nil {
		return err
	}
	if e.cpus, err = system.ListCPUs(); err != nil {
		return err
	}
	e.allCPUs = e.cpus
	defer func() { err = errors.Join(err, system.PinProcess(e.allCPUs)) }()
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return err
	}
	e.result = record.Run{
		ScenarioText: string(options.ScenarioText), ScaleName: options.ScaleName, Scale: e.scale, ShrinkFactor: options.ShrinkFactor,
		Seed: options.Seed, Client: options.Client, ExternalServer: options.External != nil,
	}
	e.result.Generator.CPUCount = len(e.allCPUs)
	e.result.Generator.GRO = options.GRO
	e.WarmUp = cmp.Or(e.WarmUp, e.scale.WarmUp())
	if e.WarmUp != e.scale.WarmUp() {
		e.addUnemulated("the warm-up lasted %v instead of %v", e.WarmUp, e.scale.WarmUp())
	}

	defer system.ReserveHeap(e.estimateHeapSize() / e.countHosts())()
	errFinished := errors.New("the run has finished")
	e.ctx, e.abort = context.WithCancelCause(ctx)
	e.check(e.execute())
	e.abort(errFinished)
	e.tasks.Wait()
	e.backendCalls.Wait()
	if e.clocks != nil {
		e.clocks.Stop()
		e.clocks.Describe(&e.result.Hosts[e.HostPlan.OwnIndex], e.startTime)
	}
	if e.cluster != nil {
		e.cluster.Close()
	}
	if e.network != nil {
		if err := e.network.Close(); err != nil {
			return fmt.Errorf("emulate the network between nodes: %w", err)
		}
	}
	if err := context.Cause(e.ctx); !errors.Is(err, errFinished) {
		return err
	}
	return e.writeRecords()
}

// estimateHeapSize counts the garbage of all joins, and the viewers at the peak: the initial ones, and the joins of one
// second or, if they are more, the arrivals that stay and fit.
func (e *execution) estimateHeapSize() int {
	joinCount, capacity := 0.0, 0
	for _, arrival := range e.Scenario.Arrivals {
		joinCount += (arrival.WindowS[1] - arrival.WindowS[0]) * arrival.Rate * e.scale.JoinsPerS
	}
	for _, relayCount := range e.scale.Relays {
		capacity += relayCount * e.scale.RelayCapacity
	}
	stayingCount := min(int(joinCount*(1-e.scale.ProbeShare)), capacity-e.scale.InitialViewers)
	peakCount := e.scale.InitialViewers + max(int(e.scale.JoinsPerS), stayingCount)
	return peakCount*heapBytesPerViewer + int(joinCount)*heapBytesPerJoin
}

func (e *execution) countHosts() int {
	if e.HostPlan == nil {
		return 1
	}
	return len(e.HostPlan.Hosts)
}

// check aborts the run if err is not nil.
func (e *execution) check(err error) {
	if err != nil {
		e.abort(err)
	}
}

func (e *execution) execute() error {
	planServer := e.planCluster
	if e.External != nil {
		planServer = e.attachExternalServer
	}
	steps := []func() error{e.checkBackgroundViewers, planServer, e.planAudience, e.startCluster, e.startHosts}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	e.audience.Start(e.clock, e.WarmUp)
	e.startBackend()
	e.tasks.Go(e.runFaults)
	if e.HasBackgroundViewers {
		e.tasks.Go(e.trackUnaffectedFeeds)
	}
	if e.External == nil && (e.SamplesCounters || e.HostPlan != nil) {
		for _, n := range e.listOwnNodes() {
			e.tasks.Go(func() { e.sampleCounters(n) })
		}
	}
	e.monitor()
	e.audience.WaitForOutcomes(e.ctx)
	if e.HostPlan != nil {
		e.sleepUntil(e.endTime.Add(e.findSharedLingerTime()))
	}
	e.waitForBackend()
	e.result.EndTime = e.getOffset(time.Now())
	return nil
}

func (e *execution) startWorkers(count int) ([]*emulator.Worker, error) {
	for range count {
		worker, err := emulator.Options{Hosts: e.reachableHosts, GRO: e.GRO, OwnsProcessor: true}.NewWorker()
		if err != nil {
			return nil, err
		}
		index := len(e.workers)
		e.workers = append(e.workers, worker)
		e.tasks.Go(func() {
			if e.pinsWorkers() && index < e.WorkerCount {
				e.check(system.PinGoroutine(e.cpus[index]))
			}
			e.check(worker.Run(e.ctx))
		})
	}
	return e.workers[len(e.workers)-count:], nil
}

func (e *execution) planAudience() error {
	e.planShows()
	if e.WorkerCount == 0 {
		e.WorkerCount = len(e.cpus)
	}
	// A sleeping worker keeps its processor, so the hosts, the proxies and the collector need their own.
	runtime.GOMAXPROCS(e.WorkerCount + e.countHostWorkers() + e.countProxyWorkers() + max(len(e.cpus)/2, 2))
	workers, err := e.startWorkers(e.WorkerCount)
	if err != nil {
		return err
	}
	var showNames []string
	for _, plan := range e.shows {
		showNames = append(showNames, plan.name)
	}
	e.audience, err = audience.New(audience.Options{
		Scenario: e.Scenario, Scale: e.scale, Seed: e.Seed, Client: e.Client, Workers: workers, ShowNames: showNames,
		ShowEnds: e.showEnds, UsesHTTP3: e.UsesHTTP3, HasBackgroundViewers: e.HasBackgroundViewers,
		HostShare: e.describeHostShare(), Service: e.service,
	})
	return err
}

func (e *execution) writeRecords() error {
	e.result.StartTime, e.result.Generator.WorkerCount = e.startTime, e.WorkerCount
	e.audience.Finish(&e.result)
	e.recordShows()
	for _, n := range e.nodes {
		e.result.Nodes = append(e.result.Nodes, n.record)
	}
	return record.Write(e.Directory, &e.result)
}

func (e *execution) newRandom(stream uint64, index int) *rand.Rand {
	return scenario.NewRandom(e.Seed, stream|uint64(index))
}

func (e *execution) getOffset(moment time.Time) time.Duration { return moment.Sub(e.startTime) }

// sleepUntil returns false if the run ends first.
func (e *execution) sleepUntil(deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
	case <-e.ctx.Done():
	}
	return e.ctx.Err() == nil
}

// sleepUntilShared sleeps until the shared clock shows offset. Its second sleep covers the drift during the first.
func (e *execution) sleepUntilShared(offset time.Duration) bool {
	return e.sleepUntil(e.clock.ConvertToLocal(offset-time.Second)) && e.sleepUntil(e.clock.ConvertToLocal(offset))
}

func (e *execution) addUnemulated(format string, arguments ...any) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.result.Unemulated = append(e.result.Unemulated, fmt.Sprintf(format, arguments...))
}

func (e *execution) printProgress(format string, arguments ...any) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fmt.Fprintf(e.Progress, format+"\n", arguments...)
}
