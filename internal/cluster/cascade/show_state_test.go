package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	stateLive         = control.ShowStateLive
	stateReconnecting = control.ShowStateHostReconnecting
	stateEnded        = control.ShowStateEnded
	// endTimeout exceeds the time in which any side of a partition ends a show.
	endTimeout = 100 * time.Second
)

// runWithHost calls test once a host has played for 10 s at the first relay.
func runWithHost(t *testing.T, regionCount int, test func(d *deployment, relay *process, host *encoder)) {
	t.Parallel()
	runDeployment(t, regionCount, func(_ *testing.T, d *deployment) {
		relay := d.getProcess(0, 0, membership.RoleRelay)
		host := d.startEncoder(relay, false)
		time.Sleep(10 * time.Second)
		test(d, relay, host)
	})
}

// requireNoAbsence checks once a second that no matching gateway or viewer takes the show for ended or not started.
func (d *deployment) requireNoAbsence(duration time.Duration, matches func(*process) bool) {
	d.t.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second) {
		for _, p := range d.listProcesses(matches) {
			state := d.backend.getState()
			if viewer := p.viewer.Load(); viewer != nil {
				state = viewer.ShowState()
			} else if p.isGateway() {
				state = p.fetchAudienceState()
			}
			if state == stateEnded || state == control.ShowStateNotStarted {
				d.t.Fatalf("state at %s = %s, while the host is sending: %v", p.member.Name, state, d.backend.listEvents())
			}
		}
	}
}

// requireLiveBackend checks once a second that the highest sequence is live.
func (d *deployment) requireLiveBackend(duration time.Duration) {
	d.t.Helper()
	for range duration / time.Second {
		if time.Sleep(time.Second); d.backend.getState() != stateLive {
			d.t.Fatalf("events = %v, expected that the last is live", d.backend.listEvents())
		}
	}
}

func TestTransitFeedDoesNotEndItsRelaysShow(t *testing.T) {
	runFleet(t, 3, []int{2, 2}, func(t *testing.T, f *fleet) {
		f.regions[0][0].startHost(testShow, false)
		viewers := startObservers(f.regions[1]...)
		time.Sleep(3 * time.Second)
		f.regions[0][0].kill()
		time.Sleep(4 * time.Second)
		secondRoot := rankNodes(f.regions[1])[1]
		if statuses := secondRoot.ListShows(); len(statuses) != 2 {
			t.Fatalf("feeds = %+v, expected a transit feed", statuses)
		}
		secondRoot.startHost(testShow, false)
		time.Sleep(time.Minute)
		viewers.checkPlayback("after the failover", secondRoot, 5*time.Second)
	})
}

func TestMachineThatIsCutOffReportsNoAbsence(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, host *encoder) {
		d.startViewers()
		isOnMachine := d.getProcess(0, 1, membership.RoleRelay).sharesMachine
		heal := d.cutOffProcesses(isOnMachine)
		d.requireNoAbsence(endTimeout, isOnMachine)
		d.stopProcesses(isOnMachine)()
		d.startViewers()
		d.requireNoAbsence(endTimeout, isOnMachine)
		heal()
		time.Sleep(10 * time.Second)
		d.requireState("after the partition", stateLive, host)
		d.requireEvents(stateLive)
	})
}

func TestGatewayThatReachesOnlyTheStoresReportsNoAbsence(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, _ *encoder) {
		d.stopProcesses(func(p *process) bool { return p.isGateway() && p.machineIndex > 0 })
		d.stopProcesses((*process).isGateway)()
		time.Sleep(10 * time.Second)
		d.isLinkCut.Store(new(func(a, b *process) bool { return a.isGateway() && b.isRelay() }))
		d.requireNoAbsence(endTimeout, (*process).isGateway)
		d.requireEvents(stateLive)
	})
}

func TestIsolatedRelayStaysIsolatedDuringThePartition(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, _ *encoder) {
		isIsolated := func(p *process) bool { return p.isRelay() && p.machineIndex == 1 }
		requireIsolation := func(phase string, duration time.Duration, expected bool) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(tickInterval) {
				if actual := d.listProcesses(isIsolated)[0].isMarkedIsolated.Load(); actual != expected {
					d.t.Fatalf("%s: isolated = %t, expected %t", phase, actual, expected)
				}
			}
		}
		d.isLinkCut.Store(new(func(a, b *process) bool {
			return isIsolated(a) && !isIsolated(b) && b.member.Role != membership.RoleStore
		}))
		time.Sleep(30 * time.Second)
		time.AfterFunc(3*time.Second, relay.pauseProcess())
		requireIsolation("another relay pauses", 30*time.Second, true)
		d.stopProcesses(isIsolated)()
		time.Sleep(2 * time.Second)
		requireIsolation("after its restart", 30*time.Second, true)
		d.stopProcesses(func(p *process) bool { return p.isRelay() && !isIsolated(p) })
		time.Sleep(15 * time.Second)
		requireIsolation("as the last relay", 30*time.Second, false)
	})
}

func TestAddedRegionLearnsOfALiveShow(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, host *encoder) {
		d.regionCount = 2
		d.startRegion(1)
		time.Sleep(time.Second)
		d.requireStateFor(endTimeout, "without viewers", stateLive, host)
		d.startViewers()
		time.Sleep(2 * time.Second)
		d.requireStateFor(endTimeout, "with viewers", stateLive, host)
		d.requireEvents(stateLive)
	})
}

func TestRegionWithDeadPeersKeepsPlaying(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, _ *process, host *encoder) {
		for machineIndex := range 4 {
			d.startProcess(1, machineCount+machineIndex, membership.RoleRelay)
		}
		time.Sleep(time.Second)
		d.stopProcesses(func(p *process) bool { return p.regionIndex == 1 && p.isRelay() && p.machineIndex < machineCount })
		time.Sleep(endTimeout)
		d.startViewers()
		time.Sleep(2 * time.Second)
		d.requireStateFor(30*time.Second, "without peers", stateLive, host)
	})
}

func TestOriginsSideOfAPartitionHasTheHighestSequence(t *testing.T) {
	for name, test := range map[string]struct {
		regionCount int
		isOnSide    func(relay, other *process) bool
	}{
		"one machine":      {1, (*process).sharesMachine},
		"one of 2 regions": {2, (*process).sharesRegion},
		"two of 4 regions": {4, func(_, other *process) bool { return other.regionIndex < 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHost(t, test.regionCount, func(d *deployment, relay *process, host *encoder) {
				for range 2 {
					heal := d.cutOffProcesses(func(p *process) bool { return test.isOnSide(relay, p) })
					time.Sleep(20 * time.Second)
					d.requireLiveBackend(endTimeout)
					heal()
					time.Sleep(15 * time.Second)
					d.requireState("after the partition", stateLive, host)
				}
				d.requireOneTimestampPerSequence()
			})
		})
	}
}

func TestDeadRegionsShowEnds(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
		host.crash()
		d.stopProcesses(relay.sharesRegion)
		time.Sleep(endTimeout)
		d.requireEvents(stateLive, stateReconnecting, stateEnded)
	})
}

func TestSideThatDiesDuringAPartitionGetsItsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		regionCount       int
		isOnSide          func(relay, other *process) bool
		lifetime, endTime time.Duration
	}{
		"machine":                    {1, (*process).sharesMachine, time.Minute, 5 * time.Minute},
		"region":                     {2, (*process).sharesRegion, time.Minute, 5 * time.Minute},
		"machine after a repetition": {1, (*process).sharesMachine, 5 * time.Minute, 13 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHost(t, test.regionCount, func(d *deployment, relay *process, host *encoder) {
				isOnSide := func(p *process) bool { return test.isOnSide(relay, p) }
				d.cutOffProcesses(isOnSide)
				time.Sleep(20 * time.Second)
				d.requireLiveBackend(test.lifetime - 20*time.Second)
				host.crash()
				d.stopProcesses(isOnSide)
				time.Sleep(test.endTime - test.lifetime)
				if d.backend.getState() != stateEnded {
					d.t.Errorf("events = %v, expected that the last is an end", d.backend.listEvents())
				}
			})
		})
	}
}

func TestEndIsRepeatedAfterTheRestartOfAllGateways(t *testing.T) {
	for regionCount, isOnSide := range map[int]func(relay, other *process) bool{
		1: (*process).sharesMachine, 2: (*process).sharesRegion,
	} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			runWithHost(t, regionCount, func(d *deployment, relay *process, host *encoder) {
				d.cutOffProcesses(func(p *process) bool { return isOnSide(relay, p) })
				time.Sleep(endTimeout)
				host.crash()
				restartSide := d.stopProcesses(func(p *process) bool { return isOnSide(relay, p) })
				if regionCount > 1 {
					d.stopProcesses((*process).isRelay)() // Their records would tell new gateways of the show for an hour.
				}
				d.stopProcesses((*process).isGateway)()
				time.Sleep(4 * time.Minute)
				if state := d.backend.getState(); state != stateEnded {
					d.t.Errorf("the highest sequence is %s, expected ended", state)
				}
				restartSide()
				d.isLinkCut.Store(nil)
				time.Sleep(endTimeout)
				d.requireState("after the side's return", stateEnded, nil)
			})
		})
	}
}

func TestEndIsRepeatedAfterGossipHasForgottenTheLostGateway(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		d.cutOffProcesses(relay.sharesMachine)
		time.Sleep(endTimeout)
		host.crash()
		d.stopProcesses(relay.sharesMachine)
		for _, gateway := range d.listProcesses((*process).isGateway) {
			gateway.departures.Clear() // As after an hour.
		}
		time.Sleep(4 * time.Minute)
		if state := d.backend.getState(); state != stateEnded {
			d.t.Errorf("the highest sequence is %s, expected ended", state)
		}
	})
}

func TestRestartedGatewaysDoNotEndTheShowOfASideThatRuns(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, _ *encoder) {
		d.cutOffProcesses(relay.sharesMachine)
		time.Sleep(20 * time.Second)
		for range 4 {
			d.requireLiveBackend(endTimeout)
			d.stopProcesses(func(p *process) bool { return p.isGateway() && !relay.sharesMachine(p) })()
		}
		d.requireLiveBackend(endTimeout)
	})
}

func TestRestartedGatewaysDoNotRepeatTheEndOfACrashedRelaysShow(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		host.crash()
		d.stopProcesses(func(p *process) bool { return p == relay })
		time.Sleep(endTimeout)
		d.stopProcesses((*process).isGateway)()
		time.Sleep(4 * time.Minute)
		d.requireEvents(stateLive, stateReconnecting, stateEnded)
	})
}

func TestLiveHostExceedsAGenerationThatOnlyTheLogKnows(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
		standby := d.startEncoder(d.getProcess(1, 0, membership.RoleRelay), true)
		time.Sleep(5 * time.Second)
		heal := d.cutOffProcesses(relay.sharesRegion)
		time.Sleep(10 * time.Second)
		standby.crash()
		d.stopProcesses(func(p *process) bool { return p.isRelay() && p.regionIndex == 1 })()
		heal()
		time.Sleep(endTimeout)
		d.requireState("after the partition", stateLive, host)
	})
}

func TestOtherRegionReportsForARegionWithoutGateways(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
		standby := d.startEncoder(d.getProcess(0, 1, membership.RoleRelay), true)
		d.stopProcesses(func(p *process) bool { return p.isGateway() && relay.sharesRegion(p) })
		host.crash()
		time.Sleep(30 * time.Second)
		d.requireEvents(stateLive, stateReconnecting, stateLive)
		standby.stop()
		time.Sleep(endTimeout)
		shortHost := d.startEncoder(relay, false)
		time.Sleep(3 * time.Second)
		shortHost.stop()
		time.Sleep(endTimeout)
		d.requireEvents(stateLive, stateReconnecting, stateLive, stateReconnecting, stateEnded,
			stateLive, stateReconnecting, stateEnded)
	})
}

func TestGatewayReportsAShowThatEndedBeforeItsStart(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(_ *testing.T, d *deployment) {
		restart := d.stopProcesses((*process).isGateway)
		host := d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
		time.Sleep(3 * time.Second)
		host.stop()
		time.Sleep(endTimeout)
		restart()
		time.Sleep(15 * time.Second)
		d.requireEvents(stateLive, stateReconnecting, stateEnded)
	})
}

func TestGatewayReportsEachHostFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(_ *testing.T, d *deployment) {
		restart := d.stopProcesses((*process).isGateway)
		for _, absence := range []time.Duration{endTimeout, 5 * time.Second, endTimeout} {
			host := d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
			time.Sleep(3 * time.Second)
			host.stop()
			time.Sleep(absence)
		}
		for range 2 {
			restart()
			time.Sleep(15 * time.Second)
			d.requireEvents(stateLive, stateReconnecting, stateEnded, stateLive, stateReconnecting,
				stateLive, stateReconnecting, stateEnded)
			restart = d.stopProcesses((*process).isGateway)
		}
	})
}

func TestRecordsSurviveNewAndRestartedRelays(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, _ *process, host *encoder) {
		restartRelays := func(regionIndex int, expected control.ShowState, source *encoder) {
			for _, relay := range d.listProcesses(func(p *process) bool { return p.isRelay() && p.regionIndex == regionIndex }) {
				d.stopProcesses(func(p *process) bool { return p == relay })()
				time.Sleep(time.Second)
				d.requireState("after a restart", expected, source)
			}
		}
		restartRelays(1, stateLive, host)
		host.stop()
		time.Sleep(endTimeout)
		d.stopProcesses(func(p *process) bool { return p.regionIndex == 1 })
		d.regionCount = 1
		d.stopProcesses((*process).isGateway)()
		for machineIndex := range 9 {
			d.startProcess(0, machineCount+machineIndex, membership.RoleRelay)
		}
		time.Sleep(time.Second)
		d.requireStateFor(10*time.Second, "after a scale-out", stateEnded, nil)
		restartRelays(0, stateEnded, nil)
		d.stopProcesses((*process).isRelay)()
		time.Sleep(time.Second)
		d.startViewers()
		time.Sleep(time.Second)
		d.requireState("after a restart of all relays", stateEnded, nil)
	})
}

func TestCrashedHostsShowEndsAfterAMinute(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, _ *process, host *encoder) {
		d.startViewers()
		host.crash()
		time.Sleep(8 * time.Second)
		d.requireStateFor(48*time.Second, "after the crash", stateReconnecting, nil)
		time.Sleep(6 * time.Second)
		d.requireState("a minute after the crash", stateEnded, nil)
	})
}

func TestSilentHostThatStaysConnectedDoesNotEndItsShow(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, _ *process, host *encoder) {
		d.startViewers()
		host.isMuted.Store(true)
		time.Sleep(8 * time.Second)
		d.requireStateFor(endTimeout, "during the silence", stateReconnecting, nil)
		host.isMuted.Store(false)
		time.Sleep(2 * time.Second)
		d.requireState("after the silence", stateLive, host)
		d.requireOneTimestampPerSequence()
	})
}

func TestEachSequenceHasOneTimestamp(t *testing.T) {
	for regionCount, isOnSide := range map[int]func(relay, other *process) bool{
		1: (*process).sharesMachine, 3: (*process).sharesRegion,
	} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			runWithHost(t, regionCount, func(d *deployment, relay *process, host *encoder) {
				d.cutOffProcesses(func(p *process) bool { return isOnSide(relay, p) })
				time.Sleep(time.Second)
				host.stop()
				time.Sleep(endTimeout)
				if d.backend.getState() != stateEnded {
					d.t.Errorf("events = %v, expected that the last is an end", d.backend.listEvents())
				}
				d.requireOneTimestampPerSequence()
			})
		})
	}
}

func TestPausedNodeDoesNotReviveAShow(t *testing.T) {
	for name, test := range map[string]struct {
		machineIndex int
		role         membership.Role
	}{"origin": {0, membership.RoleRelay}, "replica": {1, membership.RoleRelay}, "gateway": {1, membership.RoleGateway}} {
		t.Run(name, func(t *testing.T) {
			runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
				d.startViewers()
				paused := d.getProcess(0, test.machineIndex, test.role)
				resume := paused.pauseProcess()
				time.Sleep(origin.RefreshInterval + time.Second/2)
				host.crash()
				d.stopProcesses(func(p *process) bool { return p == relay && p != paused })
				time.Sleep(endTimeout)
				resume()
				time.Sleep(time.Second)
				d.requireStateFor(sessionTimeout+10*time.Second, "after the pause", stateEnded, nil)
				d.requireEvents(stateLive, stateReconnecting, stateEnded)
			})
		})
	}
}

func TestResumedOriginDoesNotExceedTheGenerationOfItsFormerHost(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		resume := relay.pauseProcess()
		heal := d.cutOffProcesses(func(p *process) bool { return p == relay }) // As in a suspended machine, no datagram waits.
		time.Sleep(10 * time.Second)
		d.requireEvents(stateLive, stateReconnecting, stateLive)
		host.stop()
		time.Sleep(endTimeout)
		heal()
		resume()
		time.Sleep(time.Second)
		d.requireStateFor(sessionTimeout+10*time.Second, "after the pause", stateEnded, nil)
		d.requireEvents(stateLive, stateReconnecting, stateLive, stateReconnecting, stateEnded)
	})
}
