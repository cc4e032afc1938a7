package cascade

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// The backend hears only from the side of a partition that has most voters.

const (
	// lossTimeout covers an election, the expiry of a session and the delivery of its event.
	lossTimeout = 10 * time.Second
	// unreachableTimeout is how long the show of a silent region or machine stays host_reconnecting.
	unreachableTimeout = 10 * time.Minute
)

// split is a kind of partition. Its inner side has the first relay.
type split struct {
	name string
	layout
	isInner processFilter
	// endReason is that of a show whose only publisher is on the inner side, or "" if that side has most voters.
	endReason string
}

func matchRegionsBelow(limit int) processFilter {
	return func(p *process) bool { return p.regionIndex < limit }
}

var (
	machineSplit   = split{"machine", oneRegion, func(p *process) bool { return p.machineIndex == 0 }, state.ReasonHostAbsent}
	primarySplit   = split{"primary region", layout{regionCount: 2}, matchRegionsBelow(1), ""}
	secondarySplit = split{"secondary region", layout{regionCount: 2, voterRegion: 1}, matchRegionsBelow(1), state.ReasonRegionUnreachable}

	machineSplits = []split{machineSplit}
	regionSplits  = []split{primarySplit, secondarySplit}
	allSplits     = []split{machineSplit, primarySplit, secondarySplit}
)

// partition is a deployment whose encoder first has played for 10 s on the inner side.
type partition struct {
	*deployment
	kind           split
	first, standby *encoder
	// lossTime is since when the outer side has not heard from the inner one, and exitTime when its own publisher left.
	lossTime, exitTime time.Time
}

func runSplits(t *testing.T, splits []split, test func(p *partition)) {
	t.Parallel()
	for _, kind := range splits {
		t.Run(kind.name, func(t *testing.T) {
			runDeployment(t, kind.layout, withEncoder(func(d *deployment, _ *process, first *encoder) {
				test(&partition{deployment: d, kind: kind, first: first})
			}))
		})
	}
}

// withStandby returns a test that starts 20 s into a partition, with a standby on the outer side.
func withStandby(test func(p *partition)) func(*partition) {
	return func(p *partition) {
		p.standby = p.startEncoder(p.getOuterRelay(), true)
		time.Sleep(5 * time.Second)
		p.cutLinks()
		time.Sleep(20 * time.Second)
		test(p)
	}
}

func (p *partition) getOuterRelay() *process { return p.getRelay(p.regionCount-1, 1) }
func (p *partition) hasInnerMajority() bool  { return p.kind.endReason == "" }

func (p *partition) cutLinks() {
	p.cutOffProcesses(p.kind.isInner)
	p.lossTime = time.Now()
}

func (p *partition) stopOuterEncoder(outer *encoder) {
	outer.stop()
	p.exitTime = time.Now()
}

// restoreLinksBriefly models a return of the link that the gateways on the inner side miss.
func (p *partition) restoreLinksBriefly() {
	p.isLinkCut.Store(new(func(a, b *process) bool { return isGateway(a) && p.kind.isInner(a) && !p.kind.isInner(b) }))
	time.Sleep(6 * time.Second)
	p.cutLinks()
}

// stopInnerSide crashes inner, and kills the processes of its side.
func (p *partition) stopInnerSide(inner *encoder) (restart func()) {
	inner.crash()
	return p.stopProcesses(p.kind.isInner)
}

func (p *partition) computeEndTime() time.Time {
	if endTime := p.exitTime.Add(time.Minute); endTime.After(p.lossTime.Add(unreachableTimeout)) {
		return endTime
	}
	return p.lossTime.Add(unreachableTimeout)
}

// watchBackend requires the state of a show without a publisher on the outer side, once a second for duration. A session
// expires from its last heartbeat, which may precede lossTime by a second.
func (p *partition) watchBackend(duration time.Duration) {
	repeatFor(duration, func() {
		switch untilEnd := time.Until(p.computeEndTime()); {
		case p.hasInnerMajority():
			p.requireBackend("with most voters", stateLive)
		case min(time.Since(p.lossTime), time.Since(p.exitTime)) < lossTimeout:
			p.requireBackend("right after the loss", stateLive, stateReconnecting)
		case untilEnd > time.Second:
			p.requireBackend("before the timeout", stateReconnecting)
		case untilEnd > -lossTimeout:
			p.requireBackend("at the timeout", stateReconnecting, stateEnded)
		default:
			p.requireEnd(p.kind.endReason)
		}
	})
}

// requireEndOfDeadSide requires the end of a show whose inner side has died, and that it stays after restart. The end
// waits for restart if that side has most voters.
func (p *partition) requireEndOfDeadSide(restart func()) {
	p.t.Helper()
	if p.watchBackend(max(endTimeout, time.Until(p.computeEndTime())+lossTimeout+time.Second)); !p.hasInnerMajority() {
		p.requireEnd(p.kind.endReason)
	}
	restart()
	p.healNetwork()
	time.Sleep(endTimeout)
	p.requireState("after the side's return", stateEnded, nil)
}

// requireRecovery heals the network. Within timeout all must agree on source, and no event may follow.
func (p *partition) requireRecovery(timeout time.Duration, source *encoder) {
	p.t.Helper()
	p.healNetwork()
	time.Sleep(timeout)
	events := p.backend.listEvents()
	p.startViewers()
	time.Sleep(2 * time.Second)
	p.requireStateFor(40*time.Second, "after the partition", stateLive, source)
	if later := p.backend.listEvents(); len(later) > len(events) || later[len(later)-1].Subject != source.name {
		p.t.Errorf("events = %v, expected only the first %d, and the last of %s", later, len(events), source.name)
	}
}

func TestBackendFollowsTheMajorityAndEachSideKeepsItsMedia(t *testing.T) {
	runSplits(t, append([]split{
		{"two of 4 regions with most voters", layout{regionCount: 4}, matchRegionsBelow(2), ""},
		{"two of 4 regions", layout{regionCount: 4, voterRegion: 2}, matchRegionsBelow(2), state.ReasonRegionUnreachable},
	}, allSplits...), func(p *partition) {
		p.startViewers()
		for range 2 {
			p.cutLinks()
			p.watchBackend(20*time.Second + endTimeout)
			p.requireViewers("during the partition", p.kind.isInner, stateLive, p.first)
			p.healNetwork()
			time.Sleep(15 * time.Second)
			p.requireState("after the partition", stateLive, p.first)
		}
	})
}

func TestPartitionSendsNoEndOfALiveShow(t *testing.T) {
	runSplits(t, allSplits, func(p *partition) {
		p.startViewers()
		p.cutLinks()
		p.requireNoAbsence(endTimeout+time.Second, isAny)
	})
}

func TestSideThatDiesGetsItsEnd(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		splits []split
		// prepare precedes the death, and returns the encoder that is then on air. after follows it, unless nil.
		prepare func(p *partition) *encoder
		after   func(p *partition)
	}{
		"without a partition": {splits: regionSplits, prepare: func(p *partition) *encoder {
			p.lossTime = time.Now()
			return p.first
		}},
		"a minute into a partition":  {splits: allSplits, prepare: cutLinksFor(time.Minute)},
		"5 minutes into a partition": {splits: machineSplits, prepare: cutLinksFor(5 * time.Minute)},
		"before all others restart": {allSplits, cutLinksFor(endTimeout), func(p *partition) {
			p.stopProcesses(func(other *process) bool { return isGateway(other) || isRelay(other) && p.regionCount > 1 })()
		}},
		"before gossip forgets it": {machineSplits, cutLinksFor(endTimeout), func(p *partition) {
			for _, gateway := range p.listProcesses(isGateway) {
				gateway.departures.Clear() // As after an hour.
			}
		}},
		"after a brief return": {splits: regionSplits, prepare: func(p *partition) *encoder {
			cutLinksFor(15 * time.Second)(p)
			p.restoreLinksBriefly()
			return p.first
		}},
		"with a publisher that started in the partition": {splits: regionSplits, prepare: func(p *partition) *encoder {
			cutLinksFor(20 * time.Second)(p)
			next := p.startEncoder(p.getRelay(0, 0), false)
			time.Sleep(20 * time.Second)
			p.first.crash()
			return next
		}},
		"after its peers died and its publisher stalled": {splits: regionSplits, prepare: func(p *partition) *encoder {
			p.first.stop()
			next := p.startEncoder(p.startProcess(0, machineCount, membership.RoleRelay), false)
			time.Sleep(2 * time.Second)
			p.stopProcesses(func(other *process) bool {
				return isRelay(other) && p.kind.isInner(other) && other.machineIndex < machineCount
			})
			time.Sleep(30 * time.Second)
			next.isMuted.Store(true)
			time.Sleep(30 * time.Second)
			next.isMuted.Store(false)
			time.Sleep(40 * time.Second)
			p.lossTime = time.Now()
			return next
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSplits(t, test.splits, func(p *partition) {
				restart := p.stopInnerSide(test.prepare(p))
				if test.after != nil {
					test.after(p)
				}
				p.requireEndOfDeadSide(restart)
			})
		})
	}
}

func cutLinksFor(duration time.Duration) func(p *partition) *encoder {
	return func(p *partition) *encoder {
		p.cutLinks()
		p.watchBackend(duration)
		return p.first
	}
}

func TestRestartedGatewaysChangeNoStateDuringAPartition(t *testing.T) {
	runSplits(t, machineSplits, func(p *partition) {
		cutLinksFor(20 * time.Second)(p)
		for range 4 {
			p.watchBackend(endTimeout)
			p.stopProcesses(matchBoth(isGateway, matchNot(p.kind.isInner)))()
		}
		p.watchBackend(time.Until(p.computeEndTime()) + endTimeout)
		p.requireEvents(stateLive, stateReconnecting, stateEnded)
		p.requireRecovery(lossTimeout, p.first)
	})
}

func TestBriefReturnOfTheLinkRestartsTheTimeout(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		splits                              []split
		returnTime, duration                time.Duration
		hasLaterPublisher, restartsGateways bool
	}{
		"late":              {splits: machineSplits, returnTime: 3 * time.Minute, duration: 16 * time.Minute},
		"early":             {splits: regionSplits, returnTime: 15 * time.Second, duration: 5 * time.Minute},
		"later publisher":   {splits: regionSplits, returnTime: 20 * time.Second, duration: endTimeout, hasLaterPublisher: true},
		"gateways' restart": {splits: allSplits, returnTime: 3 * time.Minute, duration: 5 * time.Minute, restartsGateways: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSplits(t, test.splits, func(p *partition) {
				source := cutLinksFor(test.returnTime)(p)
				if test.hasLaterPublisher {
					source = p.startEncoder(p.getRelay(0, 0), false)
					time.Sleep(5 * time.Second)
				}
				p.restoreLinksBriefly()
				if test.restartsGateways {
					p.watchBackend(20 * time.Second)
					p.stopProcesses(matchBoth(isGateway, matchNot(p.kind.isInner)))()
				}
				if p.watchBackend(test.duration); test.restartsGateways && p.regionCount == 1 {
					p.requireEndOfDeadSide(p.stopInnerSide(source))
				} else {
					p.requireRecovery(lossTimeout, source)
				}
			})
		})
	}
}

func TestPublisherThatStopsInAPartitionGetsItsEnd(t *testing.T) {
	oneOfThree := split{"one of 3 regions", layout{regionCount: 3}, matchRegionsBelow(1), state.ReasonRegionUnreachable}
	runSplits(t, []split{machineSplit, oneOfThree}, func(p *partition) {
		cutLinksFor(time.Second)(p)
		p.first.stop()
		p.watchBackend(endTimeout)
		p.healNetwork()
		time.Sleep(20 * time.Second) // The relays of a region that returns have 10 s to report.
		p.requireEvents(stateLive, stateReconnecting, stateEnded)
	})
}

func TestPublisherExceedsTheGenerationOfAStandbyThatCrashedBeyondAPartition(t *testing.T) {
	runSplits(t, regionSplits, func(p *partition) {
		standby := p.startEncoder(p.getRelay(1, 0), true)
		time.Sleep(5 * time.Second)
		p.cutLinks()
		time.Sleep(10 * time.Second)
		standby.crash()
		p.stopProcesses(matchBoth(isRelay, matchNot(p.kind.isInner)))()
		p.requireRecovery(lossTimeout, p.first)
	})
}

func TestStandbyThatStopsBeyondAPartition(t *testing.T) {
	runSplits(t, allSplits, withStandby(func(p *partition) {
		p.stopOuterEncoder(p.standby)
		p.watchBackend(3 * time.Minute)
		p.requireRecovery(3*time.Second, p.first)
	}))
}

// requireOuterPublisher requires for duration the state of a show whose inner side has lost its only publisher at exitTime.
func (p *partition) requireOuterPublisher(duration time.Duration) {
	if !p.hasInnerMajority() {
		p.requireBackendFor(duration, "with a publisher beside most voters", stateLive)
		return
	}
	p.requireNoAbsence(duration, isAny)
}

func TestPublisherThatStopsBeyondAPartitionDoesNotEndItsStandbysShow(t *testing.T) {
	runSplits(t, allSplits, withStandby(func(p *partition) {
		p.stopProcesses(isGateway)()
		time.Sleep(90 * time.Second)
		p.first.stop()
		p.requireOuterPublisher(20*time.Second + endTimeout)
		p.requireRecovery(lossTimeout, p.standby)
	}))
}

func TestReplacedPublisherThatStopsBeyondAPartitionEndsNoShow(t *testing.T) {
	runSplits(t, allSplits, withStandby(func(p *partition) {
		next := p.startEncoder(p.getOuterRelay(), false)
		time.Sleep(90 * time.Second)
		p.first.stop()
		p.requireOuterPublisher(80 * time.Second)
		p.requireRecovery(lossTimeout, next)
	}))
}

func TestShowEndsOnceItsPublishersOnBothSidesHaveStopped(t *testing.T) {
	runSplits(t, allSplits, withStandby(func(p *partition) {
		p.stopOuterEncoder(p.standby)
		time.Sleep(30 * time.Second)
		p.first.crash()
		time.Sleep(65 * time.Second)
		p.requireBackend("while the other side is unreachable", stateReconnecting)
		p.healNetwork()
		time.Sleep(15 * time.Second)
		p.requireStateFor(30*time.Second, "after the partition", stateEnded, nil)
	}))
}

func TestOneOfTwoPublishersStopsInAPartition(t *testing.T) {
	t.Parallel()
	for _, stopped := range []string{"first", "second"} {
		t.Run(stopped, func(t *testing.T) {
			runSplits(t, []split{machineSplit, secondarySplit}, func(p *partition) {
				cutLinksFor(20 * time.Second)(p)
				second := p.startEncoder(p.getOuterRelay(), false)
				time.Sleep(3 * time.Minute)
				if stopped == "first" {
					p.first.stop()
					p.requireOuterPublisher(endTimeout)
					p.requireRecovery(lossTimeout, second)
				} else {
					p.stopOuterEncoder(second)
					p.watchBackend(endTimeout)
					p.requireRecovery(lossTimeout, p.first)
				}
			})
		})
	}
}

func TestPublishersChangeOnBothSidesOfAPartition(t *testing.T) {
	runSplits(t, regionSplits, func(p *partition) {
		p.startEncoder(p.getRelay(1, 0), true)
		time.Sleep(5 * time.Second)
		p.cutLinks()
		time.Sleep(6 * time.Second)
		next := p.startEncoder(p.getRelay(0, 0), false)
		time.Sleep(30 * time.Second)
		p.requireRecovery(lossTimeout, next)
	})
}

func TestShowEndsAfterTheSideOfItsPublisherLostItsDisks(t *testing.T) {
	runSplits(t, machineSplits, func(p *partition) {
		standby := p.startEncoder(p.getOuterRelay(), true)
		time.Sleep(time.Second)
		p.cutLinks()
		time.Sleep(10 * time.Second)
		standby.stop()
		time.Sleep(30 * time.Second)
		restart := p.stopInnerSide(p.first)
		p.eraseDisks()
		p.healNetwork()
		restart()
		time.Sleep(time.Minute)
		p.requireState("after the machine's replacement", stateEnded, nil)
	})
}
