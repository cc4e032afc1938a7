package cascade

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func (d *deployment) requireBackendState(expected control.ShowState) {
	d.t.Helper()
	if err := compareStates(d.backend.getState(), expected); err != nil {
		d.t.Fatalf("highest sequence: %v: %v", err, d.backend.listEvents())
	}
}

// partitionedPair is a host and its standby on two sides of a partition.
type partitionedPair struct {
	host, standby *encoder
	isOnHostSide  partitionSide
	heal          func()
}

// runWithPartitionedPair calls test 20 s after the start of a partition, in one region and in two.
func runWithPartitionedPair(t *testing.T, test func(d *deployment, pair partitionedPair)) {
	for _, regionCount := range []int{1, 2} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			runWithHost(t, regionCount, func(d *deployment, relay *process, host *encoder) {
				pair := partitionedPair{host: host, isOnHostSide: relay.sharesRegion}
				if regionCount == 1 {
					pair.isOnHostSide = relay.sharesMachine
				}
				pair.standby = d.startEncoder(d.getProcess(regionCount-1, 1, membership.RoleRelay), true)
				time.Sleep(5 * time.Second)
				pair.heal = d.cutOffProcesses(pair.isOnHostSide)
				time.Sleep(20 * time.Second)
				test(d, pair)
			})
		})
	}
}

// requireEndOfRepetitions also requires that the sequence names the generation.
func (d *deployment) requireEndOfRepetitions(source *encoder) {
	d.t.Helper()
	d.requireEndOfRepetitionsWithin(time.Minute, source)
}

func (d *deployment) requireEndOfRepetitionsWithin(timeout time.Duration, source *encoder) {
	d.t.Helper()
	d.requireNoAbsence(timeout, func(p *process) bool { return p.member.Role == membership.RoleStore })
	events := d.backend.listEvents()
	d.requireStateFor(40*time.Second, "after the partition", stateLive, source)
	if later := d.backend.listEvents(); len(later) > len(events) {
		d.t.Errorf("events a minute after the partition = %v, expected none", later[len(events):])
	}
	events = d.backend.listEvents()
	generation := uint64(source.relay.Load().ListShows()[0].Generation)
	if base := events[len(events)-1].sequence / showlog.SequencesPerGeneration; base != generation {
		d.t.Errorf("sequence base = %d, expected the generation %d", base, generation)
	}
	d.requireOneTimestampPerSequence()
}

func TestStandbyThatStopsBeyondAPartitionEndsNoShow(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		pair.standby.stop()
		time.Sleep(20 * time.Second)
		var violation error
		for range 160 {
			time.Sleep(time.Second)
			violation = cmp.Or(violation, compareStates(d.backend.getState(), stateLive))
		}
		testtool.ExpectFailure(d.t, "the end of a standby beyond a partition outranks a playing host", violation)
		pair.heal()
		const correctionTimeout = 3 * time.Second // The wrong end lasts until the sides have met.
		time.Sleep(correctionTimeout)
		d.requireBackendState(stateLive)
		d.requireEndOfRepetitionsWithin(time.Minute-correctionTimeout, pair.host)
	})
}

func TestHostThatStopsBeyondAPartitionDoesNotEndItsStandbysShow(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		d.stopProcesses((*process).isGateway)()
		time.Sleep(90 * time.Second)
		pair.host.stop()
		time.Sleep(20 * time.Second)
		d.requireLiveBackend(endTimeout)
		pair.heal()
		d.requireEndOfRepetitions(pair.standby)
	})
}

func TestReplacedHostThatStopsBeyondAPartitionEndsNoShow(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		next := d.startEncoder(pair.standby.relay.Load(), false)
		time.Sleep(90 * time.Second)
		pair.host.stop()
		time.Sleep(20 * time.Second)
		d.requireLiveBackend(time.Minute)
		pair.heal()
		d.requireEndOfRepetitions(next)
	})
}

func TestShowEndsOnceItsHostsOnBothSidesHaveStopped(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		pair.standby.stop()
		time.Sleep(30 * time.Second)
		pair.host.crash()
		time.Sleep(65 * time.Second)
		d.requireBackendState(stateEnded)
		pair.heal()
		time.Sleep(15 * time.Second)
		d.requireStateFor(30*time.Second, "after the partition", stateEnded, nil)
	})
}

func TestOperatorsEndExceedsTheEventsOfASideThatHasDied(t *testing.T) {
	endShow := func(d *deployment, host *encoder, isOnSide partitionSide) {
		time.Sleep(20 * time.Second)
		host.crash()
		d.stopProcesses(isOnSide)
		time.Sleep(2 * time.Minute)
		d.endShowAt((*process).isGateway)
		time.Sleep(15 * time.Second)
		d.requireBackendState(stateEnded)
	}
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		pair.standby.stop()
		endShow(d, pair.host, pair.isOnHostSide)
	})
	t.Run("new host", func(t *testing.T) {
		runWithPartition(t, 2, func(d *deployment, isOnSide partitionSide, host *encoder) {
			time.Sleep(20 * time.Second)
			endShow(d, d.startEncoder(host.relay.Load(), false), isOnSide)
		})
	})
}

// runWithTwoRegularHosts calls test once a second host has played for 3 minutes beyond a partition.
func runWithTwoRegularHosts(t *testing.T, test func(d *deployment, first, second *encoder)) {
	runWithPartition(t, 1, func(d *deployment, _ partitionSide, first *encoder) {
		time.Sleep(20 * time.Second)
		second := d.startEncoder(d.getProcess(0, 1, membership.RoleRelay), false)
		time.Sleep(3 * time.Minute)
		test(d, first, second)
	})
}

func TestFirstHostThatStopsBeyondAPartitionEndsNoShow(t *testing.T) {
	runWithTwoRegularHosts(t, func(d *deployment, first, _ *encoder) {
		first.stop()
		d.requireLiveBackend(endTimeout)
	})
}

// runWithEndAtStandbysSide calls test after an operator's end that a partition keeps from hostRelay.
func runWithEndAtStandbysSide(t *testing.T, test func(d *deployment, hostRelay *process)) {
	runWithHost(t, 1, func(d *deployment, relay *process, _ *encoder) {
		d.startEncoder(d.getProcess(0, 1, membership.RoleRelay), true)
		time.Sleep(time.Second)
		d.cutOffProcesses(relay.sharesMachine)
		time.Sleep(20 * time.Second)
		d.endShowAt(func(p *process) bool { return !relay.sharesMachine(p) })
		test(d, relay)
	})
}

func TestOperatorsEndOutlastsTheRepetitionsOfTheOtherSide(t *testing.T) {
	runWithEndAtStandbysSide(t, func(d *deployment, _ *process) {
		for range 60 {
			time.Sleep(5 * time.Second)
			d.requireBackendState(stateEnded)
		}
	})
}

func TestOutageOfTheStandbysMachineDoesNotInterruptTheHost(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, _ *encoder) {
		standbyRelay := d.getProcess(0, 1, membership.RoleRelay)
		standby := d.startEncoder(standbyRelay, true)
		time.Sleep(time.Second)
		standby.crash()
		restart := d.stopProcesses(standbyRelay.sharesMachine)
		time.Sleep(40 * time.Second)
		restart()
		time.Sleep(time.Minute)
		events := d.backend.listEvents()
		if slices.ContainsFunc(events, func(event backendEvent) bool { return event.state != stateLive }) {
			d.t.Errorf("events = %v, expected only show.live", events)
		}
	})
}

func TestShowEndsAfterTheSideWithItsLatestEventsLostItsDisks(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		standby := d.startEncoder(d.getProcess(0, 1, membership.RoleRelay), true)
		time.Sleep(time.Second)
		heal := d.cutOffProcesses(relay.sharesMachine)
		time.Sleep(10 * time.Second)
		standby.stop()
		time.Sleep(30 * time.Second)
		host.crash()
		restart := d.stopProcesses(relay.sharesMachine)
		d.directory = filepath.Join(d.directory, "empty")
		heal()
		restart()
		time.Sleep(time.Minute)
		d.requireState("after the machine's replacement", stateEnded, nil)
	})
}

// endShowAt passes an operator's end to the matching gateways.
func (d *deployment) endShowAt(matches func(*process) bool) {
	for _, p := range d.listProcesses(matches) {
		p.operatorEndTime.Store(time.Now().Unix())
	}
}
