package cascade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var showSeedCount = flag.Int("show-seeds", 6, "number of seeds of TestAllViewsAgreeAfterRandomFaults")

const (
	faultsPerSeed   = 3
	maxStepDuration = 50 * time.Second
	// reportTimeout is the time in which the gateways report a publisher, also during a fault.
	reportTimeout = 25 * time.Second
)

// showRun is the random course of one show.
type showRun struct {
	*deployment
	random *rand.Rand
	// publishers holds the regular publishers in the order of their starts. latest is the last, unless the run has stopped it.
	publishers      []*encoder
	latest, standby *encoder
	// steadyTime is since when the relay of latest has been the origin of steadyGeneration, and reached most voters.
	steadyTime       time.Time
	steadyGeneration uint64
}

func pickRandom[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (r *showRun) logStep(format string, values ...any) {
	r.t.Logf("%s: %s", formatClock(), fmt.Sprintf(format, values...))
}

// startFault affects the latest publisher's relay in about half of the cases.
func (r *showRun) startFault() (endFault func()) {
	target := pickRandom(r.random, r.listProcesses(isAny))
	if r.random.IntN(2) == 0 && r.latest != nil {
		target = r.findProcess(r.latest.relay.Load().member.NodeAddress)
	}
	scopes := []processFilter{target.sharesAddress, target.sharesMachine, target.sharesRegion}
	scopeIndex := r.random.IntN(len(scopes))
	scopeName := []string{"node", "machine", "region"}[scopeIndex]
	switch r.random.IntN(3) {
	case 0:
		r.logStep("pause %s", target.member.Name)
		return target.pauseProcess()
	case 1:
		r.logStep("cut off the %s of %s", scopeName, target.member.Name)
		r.cutOffProcesses(scopes[scopeIndex])
		return r.healNetwork
	default:
		r.logStep("kill the %s of %s", scopeName, target.member.Name)
		return r.stopProcesses(scopes[scopeIndex])
	}
}

// changePublishers starts, stops or crashes the latest publisher or the standby.
func (r *showRun) changePublishers() {
	relays := r.listProcesses(isServing)
	isStandby, action := r.random.IntN(3) == 0, r.random.IntN(4)
	current := &r.latest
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
			r.publishers = append(r.publishers, *current)
		}
	}
}

// findExpectedSource returns the latest publisher. Without one, an earlier publisher that was never replaced precedes the standby.
func (r *showRun) findExpectedSource() *encoder {
	for _, publisher := range slices.Backward(r.publishers) {
		if publisher == r.latest || !publisher.isStopped.Load() {
			return publisher
		}
	}
	return r.standby
}

// The seed fixes the faults and the publishers, but not the order of goroutines that wake at the same virtual time.
func TestAllViewsAgreeAfterRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *showSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runLayouts(t, 1+seed%3, withEncoder(func(d *deployment, _ *process, first *encoder) {
				r := &showRun{deployment: d, random: rand.New(rand.NewPCG(uint64(seed), 0)), publishers: []*encoder{first}, latest: first}
				for range faultsPerSeed {
					r.runFault()
				}
			}))
		})
	}
}

// watchBackend requires for duration that the backend has the state live while the latest publisher is steady.
func (r *showRun) watchBackend(duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		var generation uint64
		if r.latest != nil && isServing(r.latest.relay.Load()) {
			relay := r.latest.relay.Load()
			hasGateway := len(r.listProcesses(matchBoth(isGateway, (*process).reachesMajority))) > 0
			if statuses := relay.ListShows(); len(statuses) > 0 && statuses[0].IsOrigin && relay.reachesMajority() && hasGateway {
				generation = uint64(statuses[0].Generation)
			}
		}
		if generation == 0 || generation != r.steadyGeneration {
			r.steadyGeneration, r.steadyTime = generation, time.Now()
		}
		if time.Since(r.steadyTime) > reportTimeout {
			r.requireBackend("with a steady publisher", stateLive)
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
		r.changePublishers()
		sleepRandomly()
	}
	endFault := r.startFault()
	sleepRandomly()
	for range r.random.IntN(3) {
		r.changePublishers()
		sleepRandomly()
	}
	r.logStep("end the fault")
	endFault()
	time.Sleep(30 * time.Second)
	r.startViewers()
	time.Sleep(3 * time.Second)
	expected, source := stateLive, r.findExpectedSource()
	if source == nil {
		expected = stateEnded
		time.Sleep(time.Minute)
	}
	r.requireStateFor(5*time.Second, "after the fault", expected, source)
}
