package cascade

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// stopStandbySide kills the standby and the processes of its side.
func (d *deployment) stopStandbySide(pair partitionedPair) (restart func()) {
	pair.standby.crash()
	return d.stopProcesses(func(p *process) bool { return !pair.isOnHostSide(p) })
}

// endShow passes an operator's end to all running processes, and stops host as its origin would.
func (d *deployment) endShow(host *encoder) {
	d.endShowAt(func(*process) bool { return true })
	host.stop()
}

func (d *deployment) requireOperatorEnd(host *encoder) {
	d.t.Helper()
	d.endShow(host)
	time.Sleep(15 * time.Second)
	d.requireBackendState(stateEnded)
	d.requireOneTimestampPerSequence()
}

func TestOperatorsEndAtTheHostsSideExceedsADeadStandby(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		d.stopStandbySide(pair)
		d.requireOperatorEnd(pair.host)
	})
}

func TestOperatorsEndExceedsADeadStandbyAfterTheHostHasLeft(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		d.stopStandbySide(pair)
		pair.host.stop()
		time.Sleep(2 * endTimeout)
		d.requireOperatorEnd(pair.host)
	})
}

func TestOperatorsEndExceedsAStandbyWhoseSideHasLostItsDisks(t *testing.T) {
	runWithPartitionedPair(t, func(d *deployment, pair partitionedPair) {
		restart := d.stopStandbySide(pair)
		d.directory = filepath.Join(d.directory, "empty")
		pair.heal()
		restart()
		time.Sleep(30 * time.Second)
		d.requireOperatorEnd(pair.host)
	})
}

func TestOperatorsEndBeforeTheDetectionOfAPartitionExceedsTheStandby(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, host *encoder) {
		standbyRelay := d.getProcess(0, 1, membership.RoleRelay)
		d.startEncoder(standbyRelay, true)
		time.Sleep(5 * time.Second)
		d.cutOffProcesses(standbyRelay.sharesMachine)
		time.Sleep(4 * time.Second)
		d.endShowAt(func(p *process) bool { return !standbyRelay.sharesMachine(p) })
		host.stop()
		time.Sleep(20 * time.Second)
		d.requireBackendState(stateEnded)
	})
}

func TestOperatorsEndExceedsTheNextShowOfADeadRegion(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, _ *process, host *encoder) {
		d.endShow(host)
		time.Sleep(endTimeout)
		remoteRelay := d.getProcess(1, 0, membership.RoleRelay)
		d.cutOffProcesses(remoteRelay.sharesRegion)
		next := d.startEncoder(remoteRelay, false)
		time.Sleep(5 * time.Second)
		next.crash()
		d.stopProcesses(remoteRelay.sharesRegion)
		time.Sleep(20 * time.Second)
		d.requireEvents(stateLive, stateEnded, stateLive)
		d.requireOperatorEnd(next)
		d.requireEvents(stateLive, stateEnded, stateLive, stateEnded)
	})
}

func TestRepeatedOperatorsEndGivesOneEventWithoutAFault(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
		d.requireOperatorEnd(host)
		endTime := time.Now()
		d.requireOperatorEnd(host)
		next := d.startEncoder(relay, false)
		time.Sleep(5 * time.Second)
		next.stop()
		d.restartWithEnd(d.stopProcesses((*process).isGateway), endTime)
		d.requireEvents(stateLive, stateEnded, stateLive, stateReconnecting)
	})
}

// restartWithEnd calls restart, and gives all gateways the operator's end at endTime.
func (d *deployment) restartWithEnd(restart func(), endTime time.Time) {
	restart()
	for _, gateway := range d.listProcesses((*process).isGateway) {
		gateway.operatorEndTime.Store(endTime.Unix())
	}
	time.Sleep(15 * time.Second)
}

func TestOtherRegionReportsAnOperatorsEndRightBeforeTheNextShow(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
		restart := d.stopProcesses(func(p *process) bool { return p.isGateway() && relay.sharesRegion(p) })
		endTime := time.Now()
		d.endShow(host)
		time.Sleep(3 * time.Second)
		d.startEncoder(d.getProcess(1, 0, membership.RoleRelay), false)
		time.Sleep(15 * time.Second)
		d.requireEvents(stateLive, stateEnded, stateLive)
		d.restartWithEnd(restart, endTime)
		d.requireEvents(stateLive, stateEnded, stateLive)
	})
}

func TestGatewayReportsAnOperatorsEndFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(_ *testing.T, d *deployment) {
		restart, relay := d.stopProcesses((*process).isGateway), d.getProcess(0, 0, membership.RoleRelay)
		for range 2 {
			host := d.startEncoder(relay, false)
			time.Sleep(3 * time.Second)
			host.stop()
		}
		endTime := time.Now()
		time.Sleep(endTimeout)
		d.startEncoder(relay, false)
		for range 2 {
			d.restartWithEnd(restart, endTime)
			d.requireEvents(stateLive, stateReconnecting, stateLive, stateEnded, stateLive)
			restart = d.stopProcesses((*process).isGateway)
		}
	})
}

// A gateway of 0.3.0 takes the sequence base for the generation, and reports an absence unless an origin announces it.
func TestNextShowAtARelayWithASlowClockGetsAGenerationAboveTheEnd(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		d.requireOperatorEnd(host)
		log := d.getProcess(0, 0, membership.RoleGateway).log
		end := *log.FindLatestEvent(time.Now(), testShow)
		end.HostGeneration = end.Generation()
		end.Sequence += uint64(time.Hour.Milliseconds()) * showlog.SequencesPerGeneration
		log.PublishEntry(showlog.Entry{Show: testShow, Event: &end}.WithStage(showlog.StageDerived))
		time.Sleep(time.Second)
		next := d.startEncoder(relay, false)
		d.startViewers()
		time.Sleep(5 * time.Second)
		d.requireEndOfRepetitions(next)
	})
}

// runWithForgottenMachine calls test after a standby's takeover, the death of its machine and a restart of all gateways.
func runWithForgottenMachine(t *testing.T, test func(d *deployment, host *encoder)) {
	runWithHost(t, 1, func(d *deployment, _ *process, host *encoder) {
		standbyRelay := d.getProcess(0, 1, membership.RoleRelay)
		standby := d.startEncoder(standbyRelay, true)
		time.Sleep(5 * time.Second)
		d.cutOffProcesses(standbyRelay.sharesMachine)
		time.Sleep(4 * time.Second)
		standby.crash()
		d.stopProcesses(standbyRelay.sharesMachine)
		time.Sleep(20 * time.Second)
		d.stopProcesses((*process).isGateway)()
		time.Sleep(10 * time.Second)
		test(d, host)
	})
}

func TestOperatorsEndExceedsAForgottenMachine(t *testing.T) {
	runWithForgottenMachine(t, (*deployment).requireOperatorEnd)
}

func TestOperatorsEndOfAnEndedShowExceedsAForgottenMachine(t *testing.T) {
	runWithForgottenMachine(t, func(d *deployment, host *encoder) {
		host.stop()
		time.Sleep(2 * endTimeout)
		d.requireOperatorEnd(host)
	})
}

func TestOperatorsEndOfAnEndedShowExceedsAMachineWithoutASavedDeparture(t *testing.T) {
	runWithForgottenMachine(t, func(d *deployment, host *encoder) {
		host.stop()
		time.Sleep(2 * endTimeout)
		restart := d.stopProcesses((*process).isGateway)
		d.directory = filepath.Join(d.directory, "empty")
		restart()
		time.Sleep(10 * time.Second)
		d.endShow(host)
		time.Sleep(15 * time.Second)
		testtool.ExpectFailure(d.t, "gateways with empty disks do not know of the dead machine",
			compareStates(d.backend.getState(), stateEnded))
	})
}

func TestRestoredDepartureDoesNotRaiseAnEndAboveTheNextShow(t *testing.T) {
	runWithForgottenMachine(t, func(d *deployment, host *encoder) {
		endTime := time.Now()
		d.endShow(host)
		time.Sleep(3 * time.Second)
		d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
		d.restartWithEnd(d.stopProcesses((*process).isGateway), endTime)
		d.requireBackendState(stateLive)
		d.requireOneTimestampPerSequence()
	})
}

func TestEndsOnBothSidesOfANewPartitionHaveOneTimestamp(t *testing.T) {
	runWithPartition(t, 1, func(d *deployment, isOnSide partitionSide, _ *encoder) {
		d.endShowAt(isOnSide)
		time.Sleep(2 * time.Second)
		d.endShowAt(func(p *process) bool { return !isOnSide(p) })
		time.Sleep(3 * time.Second)
		d.requireOneTimestampPerSequence()
	})
}

func TestOriginsExitDoesNotRepeatAnOperatorsEnd(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		d.requireOperatorEnd(host)
		d.stopProcesses(func(p *process) bool { return p == relay })
		time.Sleep(20 * time.Second)
		d.requireEvents(stateLive, stateEnded)
	})
}

// checkTwoOperatorEnds ends two shows and starts a third while the processes that match isStopped are down.
func checkTwoOperatorEnds(t *testing.T, isStopped func(*process) bool) (err error) {
	runDeployment(t, 1, func(_ *testing.T, d *deployment) {
		restart, relay := d.stopProcesses(isStopped), d.getProcess(0, 0, membership.RoleRelay)
		var endTime time.Time
		for range 2 {
			host := d.startEncoder(relay, false)
			time.Sleep(10 * time.Second)
			endTime = time.Now()
			d.endShow(host)
			time.Sleep(10 * time.Second)
		}
		d.startEncoder(relay, false)
		d.restartWithEnd(restart, endTime)
		d.requireBackendState(stateLive)
		events := d.backend.listEvents()
		ends := slices.DeleteFunc(slices.Clone(events), func(event backendEvent) bool { return event.state != stateEnded })
		if len(ends) != 2 {
			err = fmt.Errorf("events = %v, expected 2 ends", events)
		}
	})
	return err
}

func TestGatewayReportsEachOperatorsEndFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	if err := checkTwoOperatorEnds(t, func(*process) bool { return false }); err != nil {
		t.Fatalf("with running gateways: %v", err)
	}
	if err := checkTwoOperatorEnds(t, (*process).isGateway); err != nil {
		t.Errorf("without gateways: %v", err)
	}
}

func TestGatewayReportsEachOperatorsEndAfterALoggedStart(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		restart := d.stopProcesses((*process).isGateway)
		var endTime time.Time
		for range 2 {
			time.Sleep(5 * time.Second)
			endTime = time.Now()
			d.endShow(host)
			time.Sleep(5 * time.Second)
			host = d.startEncoder(relay, false)
		}
		for range 2 {
			d.restartWithEnd(restart, endTime)
			d.requireEvents(stateLive, stateEnded, stateLive, stateEnded, stateLive)
			d.requireOneTimestampPerSequence()
			restart = d.stopProcesses((*process).isGateway)
		}
	})
}
