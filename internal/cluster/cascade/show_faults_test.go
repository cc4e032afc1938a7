package cascade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

var showSeedCount = flag.Int("show-seeds", 6, "number of seeds of TestAllViewsAgreeAfterRandomFaults")

const (
	faultsPerSeed   = 3
	maxStepDuration = 50 * time.Second
	// reportTimeout is the time in which the gateways report a host, also during a fault.
	reportTimeout = 25 * time.Second
)

// showRun is the random course of one show.
type showRun struct {
	*deployment
	random *rand.Rand
	// hosts holds the regular hosts in the order of their starts. latestHost is the last, unless the run has stopped it.
	hosts               []*encoder
	latestHost, standby *encoder
	// steadyTime is since when the relay of latestHost has been the origin of steadyGeneration, and reached a gateway.
	steadyTime       time.Time
	steadyGeneration uint64
}

func pickRandom[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (r *showRun) logStep(format string, values ...any) {
	r.t.Logf("%s: %s", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, values...))
}

// startFault affects the latest host's relay in about half of the cases.
func (r *showRun) startFault() (endFault func()) {
	target := pickRandom(r.random, r.listProcesses(func(*process) bool { return true }))
	if r.random.IntN(2) == 0 && r.latestHost != nil {
		target = r.findProcess(r.latestHost.relay.Load().member.NodeAddress)
	}
	scopes := []func(*process) bool{func(p *process) bool { return p == target }, target.sharesMachine, target.sharesRegion}
	scopeIndex := r.random.IntN(len(scopes))
	scopeName := []string{"node", "machine", "region"}[scopeIndex]
	switch r.random.IntN(3) {
	case 0:
		r.logStep("pause %s", target.member.Name)
		return target.pauseProcess()
	case 1:
		r.logStep("cut off the %s of %s", scopeName, target.member.Name)
		return r.cutOffProcesses(scopes[scopeIndex])
	default:
		r.logStep("kill the %s of %s", scopeName, target.member.Name)
		return r.stopProcesses(scopes[scopeIndex])
	}
}

// changeHosts starts, stops or crashes the latest host or the standby.
func (r *showRun) changeHosts() {
	relays := r.listProcesses((*process).isServing)
	isStandby, action := r.random.IntN(3) == 0, r.random.IntN(4)
	current := &r.latestHost
	if isStandby {
		current = &r.standby
	}
	if previous := *current; previous != nil && (action < 2 || isStandby) {
		r.logStep("stop %s, as a crash: %t", previous.name, action == 0)
		previous.hasCrashed.Store(action == 0)
		previous.stop()
		*current = nil
	} else if len(relays) > 0 {
		relay := pickRandom(r.random, relays)
		*current = r.startEncoder(relay, isStandby)
		r.logStep("start %s at %s, as a standby: %t", (*current).name, relay.member.Name, isStandby)
		if !isStandby {
			r.hosts = append(r.hosts, *current)
		}
	}
}

// findRightSource returns the latest host. Without one, an earlier host that was never replaced precedes the standby.
func (r *showRun) findRightSource() *encoder {
	for _, host := range slices.Backward(r.hosts) {
		if host == r.latestHost || !host.isStopped.Load() {
			return host
		}
	}
	return r.standby
}

// The seed fixes the faults and the hosts, but not the order of goroutines that wake at the same virtual time.
func TestAllViewsAgreeAfterRandomFaults(t *testing.T) {
	for seed := range *showSeedCount {
		regionCount := 1 + seed%3
		t.Run(fmt.Sprintf("seed %d in %d regions", seed, regionCount), func(t *testing.T) {
			runWithHost(t, regionCount, func(d *deployment, _ *process, host *encoder) {
				r := &showRun{deployment: d, random: rand.New(rand.NewPCG(uint64(seed), 0)), hosts: []*encoder{host}, latestHost: host}
				for range faultsPerSeed {
					r.runFault()
				}
			})
		})
	}
}

// watchBackend requires for duration that a steady host is not reported as absent. A later generation is exempt: its
// host may have come and gone on the other side of a partition.
func (r *showRun) watchBackend(duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		var generation uint64
		if r.latestHost != nil && r.latestHost.relay.Load().isServing() {
			relay := r.latestHost.relay.Load()
			isReporter := func(p *process) bool {
				return p.isGateway() && !p.isPaused() && p.sharesRegion(relay) && p.isConnected(relay)
			}
			if statuses := relay.ListShows(); len(statuses) > 0 && statuses[0].IsOrigin && len(r.listProcesses(isReporter)) > 0 {
				generation = uint64(statuses[0].Generation)
			}
		}
		if generation == 0 || generation != r.steadyGeneration {
			r.steadyGeneration, r.steadyTime = generation, time.Now()
		}
		events := r.backend.listEvents()
		latest := events[len(events)-1]
		if time.Since(r.steadyTime) > reportTimeout && latest.state != control.ShowStateLive && latest.sequence/1000 <= generation {
			r.t.Fatalf("generation %d has played for %s, and the events are %v", generation, reportTimeout, events)
		}
	}
}

func (r *showRun) runFault() {
	// Viewers stay through some faults, and arrive after others.
	if r.random.IntN(2) == 0 {
		r.startViewers()
	}
	sleepRandomly := func() {
		time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))).Truncate(time.Millisecond))
		r.watchBackend(2*time.Second + time.Duration(r.random.Int64N(int64(maxStepDuration))))
	}
	for range r.random.IntN(2) {
		r.changeHosts()
		sleepRandomly()
	}
	endFault := r.startFault()
	sleepRandomly()
	for range r.random.IntN(3) {
		r.changeHosts()
		sleepRandomly()
	}
	r.logStep("end the fault")
	endFault()
	time.Sleep(30 * time.Second)
	r.startViewers()
	time.Sleep(3 * time.Second)
	expected, source := control.ShowStateLive, r.findRightSource()
	if source == nil {
		expected = control.ShowStateEnded
		time.Sleep(time.Minute)
	}
	r.requireStateFor(5*time.Second, "after the fault", expected, source)
}
