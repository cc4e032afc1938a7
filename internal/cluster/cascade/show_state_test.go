package cascade

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/state"
)

var oneRegion = layout{regionCount: 1}

func TestTransitFeedDoesNotEndItsRelaysShow(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{2, 2}, func(t *testing.T, f *fleet) {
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

func TestShowsStartMoveAndPlayWithEveryStoreDead(t *testing.T) {
	runDeployment(t, layout{regionCount: 3}, func(d *deployment) {
		restartStores := d.stopProcesses(isStore)
		first, standby := d.startEncoder(d.getRelay(0, 0), false), d.startEncoder(d.getRelay(1, 0), true)
		requirePlayback := func(phase string, timeout time.Duration, source *encoder) {
			time.Sleep(timeout)
			repeatFor(20*time.Second, func() { d.requireViewers(phase, isAny, stateLive, source) })
		}
		time.Sleep(5 * time.Second)
		d.startViewers()
		requirePlayback("after a join", time.Second, first)
		d.stopProcesses(d.getRelay(0, 0).sharesAddress)
		requirePlayback("after the origin's death", encoderTimeout+3*time.Second, first)
		d.stopProcesses(d.getRelay(0, 0).sharesRegion)
		requirePlayback("after the region's death", encoderTimeout+3*time.Second, first)
		first.crash()
		requirePlayback("after the publisher's crash", 4*time.Second, standby)
		next := d.startEncoder(d.getRelay(2, 1), false)
		requirePlayback("after the next start", 2*time.Second, next)
		d.stopProcesses(d.getRelay(1, 2).sharesAddress)()
		d.startViewers()
		requirePlayback("at a restarted relay", 2*time.Second, next)
		d.requireEvents()
		restartStores()
		time.Sleep(15 * time.Second)
		d.requireState("after the stores' return", stateLive, next)
	})
}

func TestMachineThatIsCutOffReportsNoAbsence(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, first *encoder) {
		d.startViewers()
		isOnMachine := d.getRelay(0, 1).sharesMachine
		d.cutOffProcesses(isOnMachine)
		d.requireNoAbsence(endTimeout, isOnMachine)
		d.stopProcesses(isOnMachine)()
		d.startViewers()
		d.requireNoAbsence(endTimeout, isOnMachine)
		d.healNetwork()
		time.Sleep(10 * time.Second)
		d.requireState("after the partition", stateLive, first)
		d.requireEvents(stateLive)
	}))
}

func TestGatewayThatReachesOnlyTheStoresReportsNoAbsence(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, _ *encoder) {
		d.stopProcesses(matchBoth(isGateway, matchNot(relay.sharesMachine)))
		d.stopProcesses(isGateway)()
		time.Sleep(10 * time.Second)
		d.isLinkCut.Store(new(func(a, b *process) bool { return isGateway(a) && isRelay(b) }))
		d.requireNoAbsence(endTimeout, isGateway)
		d.requireEvents(stateLive)
	}))
}

func TestIsolatedRelayStaysIsolatedDuringThePartition(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, _ *encoder) {
		isIsolated := d.getRelay(0, 1).sharesAddress
		requireIsolation := func(phase string, duration time.Duration, expected bool) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(tickInterval) {
				if actual := d.getRelay(0, 1).isMarkedIsolated.Load(); actual != expected {
					d.t.Fatalf("%s: isolated = %t, expected %t", phase, actual, expected)
				}
			}
		}
		d.isLinkCut.Store(new(func(a, b *process) bool { return isIsolated(a) && !isIsolated(b) && !isStore(b) }))
		time.Sleep(30 * time.Second)
		time.AfterFunc(3*time.Second, relay.pauseProcess())
		requireIsolation("another relay pauses", 30*time.Second, true)
		d.stopProcesses(isIsolated)()
		time.Sleep(2 * time.Second)
		requireIsolation("after its restart", 30*time.Second, true)
		d.stopProcesses(matchBoth(isRelay, matchNot(isIsolated)))
		time.Sleep(15 * time.Second)
		requireIsolation("as the last relay", 30*time.Second, false)
	}))
}

func TestAddedRegionLearnsOfALiveShow(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, first *encoder) {
		d.regionCount = 2
		d.startRegion(1)
		time.Sleep(time.Second)
		d.requireStateFor(endTimeout, "without viewers", stateLive, first)
		d.startViewers()
		time.Sleep(2 * time.Second)
		d.requireStateFor(endTimeout, "with viewers", stateLive, first)
		d.requireEvents(stateLive)
	}))
}

func TestRegionWithDeadPeersKeepsPlaying(t *testing.T) {
	runDeployment(t, layout{regionCount: 2}, withEncoder(func(d *deployment, _ *process, first *encoder) {
		for machineIndex := range 4 {
			d.startProcess(1, machineCount+machineIndex, membership.RoleRelay)
		}
		time.Sleep(time.Second)
		d.stopProcesses(func(p *process) bool { return p.regionIndex == 1 && isRelay(p) && p.machineIndex < machineCount })
		time.Sleep(endTimeout)
		d.startViewers()
		time.Sleep(2 * time.Second)
		d.requireStateFor(30*time.Second, "without peers", stateLive, first)
	}))
}

func TestRestartedGatewaysDoNotRepeatTheEndOfACrashedRelaysShow(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, first *encoder) {
		first.crash()
		d.stopProcesses(relay.sharesAddress)
		time.Sleep(endTimeout)
		d.stopProcesses(isGateway)()
		time.Sleep(4 * time.Minute)
		d.requireEvents(stateLive, stateReconnecting, stateEnded)
	}))
}

func TestOtherRegionReportsForARegionWithoutGateways(t *testing.T) {
	runLayouts(t, 2, withEncoder(func(d *deployment, relay *process, first *encoder) {
		standby := d.startEncoder(d.getRelay(0, 1), true)
		d.stopProcesses(matchBoth(isGateway, relay.sharesRegion))
		first.crash()
		time.Sleep(30 * time.Second)
		d.requireEvents(stateLive, stateReconnecting, stateLive)
		standby.stop()
		time.Sleep(endTimeout)
		d.runEncoder(3 * time.Second)
		time.Sleep(endTimeout)
		d.requireEvents(stateLive, stateReconnecting, stateLive, stateReconnecting, stateEnded, stateLive, stateReconnecting, stateEnded)
	}))
}

func TestGatewayReportsEachPublisherFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	for _, absences := range [][]time.Duration{{endTimeout}, {endTimeout, 5 * time.Second, endTimeout}} {
		t.Run(fmt.Sprint(absences), func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				restart := d.stopProcesses(isGateway)
				var expected []control.ShowState
				for _, absence := range absences {
					d.runEncoder(3 * time.Second)
					time.Sleep(absence)
					if expected = append(expected, stateLive, stateReconnecting); absence == endTimeout {
						expected = append(expected, stateEnded)
					}
				}
				for range 2 {
					restart()
					time.Sleep(15 * time.Second)
					d.requireEvents(expected...)
					restart = d.stopProcesses(isGateway)
				}
			})
		})
	}
}

func TestStateSurvivesNewAndRestartedRelays(t *testing.T) {
	runDeployment(t, layout{regionCount: 2}, withEncoder(func(d *deployment, _ *process, first *encoder) {
		restartRelays := func(regionIndex int, expected control.ShowState, source *encoder) {
			for _, relay := range d.listProcesses(func(p *process) bool { return isRelay(p) && p.regionIndex == regionIndex }) {
				d.stopProcesses(relay.sharesAddress)()
				time.Sleep(time.Second)
				d.requireState("after a restart", expected, source)
			}
		}
		restartRelays(1, stateLive, first)
		first.stop()
		time.Sleep(endTimeout)
		d.stopProcesses(d.getRelay(1, 0).sharesRegion)
		d.regionCount = 1
		d.stopProcesses(isGateway)()
		for machineIndex := range 9 {
			d.startProcess(0, machineCount+machineIndex, membership.RoleRelay)
		}
		time.Sleep(time.Second)
		d.requireStateFor(10*time.Second, "after a scale-out", stateEnded, nil)
		restartRelays(0, stateEnded, nil)
		d.stopProcesses(isRelay)()
		time.Sleep(time.Second)
		d.startViewers()
		time.Sleep(time.Second)
		d.requireState("after a restart of all relays", stateEnded, nil)
	}))
}

func TestCrashedPublishersShowEndsAfterAMinute(t *testing.T) {
	runLayouts(t, 2, withEncoder(func(d *deployment, _ *process, first *encoder) {
		d.startViewers()
		first.crash()
		time.Sleep(8 * time.Second)
		d.requireStateFor(48*time.Second, "after the crash", stateReconnecting, nil)
		time.Sleep(6 * time.Second)
		d.requireState("a minute after the crash", stateEnded, nil)
	}))
}

func TestSilentPublisherThatStaysConnectedDoesNotEndItsShow(t *testing.T) {
	runLayouts(t, 2, withEncoder(func(d *deployment, _ *process, first *encoder) {
		d.startViewers()
		first.isMuted.Store(true)
		time.Sleep(8 * time.Second)
		d.requireStateFor(endTimeout, "during the silence", stateReconnecting, nil)
		d.stopProcesses(d.getRelay(1, 1).sharesAddress)()
		time.Sleep(time.Second)
		d.startViewers()
		time.Sleep(3 * time.Second) // Its cached frames have played.
		d.requireState("for a later viewer", stateReconnecting, nil)
		first.isMuted.Store(false)
		time.Sleep(2 * time.Second)
		d.requireState("after the silence", stateLive, first)
	}))
}

func TestPausedNodeDoesNotReviveAShow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		machineIndex int
		role         membership.Role
	}{"origin": {0, membership.RoleRelay}, "other relay": {1, membership.RoleRelay}, "gateway": {1, membership.RoleGateway}} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, first *encoder) {
				d.startViewers()
				paused := d.getProcess(0, test.machineIndex, test.role)
				resume := paused.pauseProcess()
				time.Sleep(2500 * time.Millisecond)
				first.crash()
				d.stopProcesses(matchBoth(relay.sharesAddress, matchNot(paused.sharesAddress)))
				time.Sleep(endTimeout)
				resume()
				time.Sleep(time.Second)
				d.requireStateFor(sessionTimeout+10*time.Second, "after the pause", stateEnded, nil)
				d.requireEvents(stateLive, stateReconnecting, stateEnded)
			}))
		})
	}
}

func TestResumedOriginDoesNotReviveTheShowOfItsFormerPublisher(t *testing.T) {
	t.Parallel()
	for _, reason := range []string{state.ReasonHostAbsent, state.ReasonOperator} {
		t.Run(reason, func(t *testing.T) {
			runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, first *encoder) {
				resume := relay.pauseProcess()
				d.cutOffProcesses(relay.sharesAddress) // As in a suspended machine, no data waits.
				time.Sleep(10 * time.Second)
				d.requireState("after the move", stateLive, first)
				expected := []control.ShowState{stateLive, stateReconnecting, stateEnded}
				if reason == state.ReasonOperator {
					d.endShowAt(matchNot(relay.sharesAddress), time.Now().Unix())
					expected = slices.Delete(expected, 1, 2)
				} else {
					first.stop()
				}
				time.Sleep(endTimeout)
				d.healNetwork()
				resume()
				time.Sleep(time.Second)
				d.requireStateFor(sessionTimeout+10*time.Second, "after the pause", stateEnded, nil)
				d.requireEvents(expected...)
				d.requireEnd(reason)
			}))
		})
	}
}

func TestOriginThatResumesRightAfterTheEndDoesNotReviveItsShow(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(phase.String(), func(t *testing.T) {
			runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, first *encoder) {
				time.Sleep(phase)
				resume := relay.pauseProcess()
				first.crash()
				time.Sleep(55 * time.Second)
				gateway := d.getProcess(0, 1, membership.RoleGateway)
				for range 100 {
					if time.Sleep(100 * time.Millisecond); gateway.fetchAudienceState() == stateEnded {
						break
					}
				}
				resume()
				for range 30 {
					time.Sleep(100 * time.Millisecond)
					d.requireAudienceState("after the pause", stateEnded)
				}
			}))
		})
	}
}

func (d *deployment) requireAudienceState(phase string, expected control.ShowState) {
	d.t.Helper()
	if actual := d.getProcess(0, 1, membership.RoleGateway).fetchAudienceState(); actual != expected {
		d.t.Fatalf("%s: /audience is %s, expected %s", phase, actual, expected)
	}
}

func TestViewersWaitForThePublisherAfterAllRelaysRestart(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, first *encoder) {
		first.crash()
		d.stopProcesses(isRelay)()
		d.startViewers()
		time.Sleep(2 * time.Second)
		repeatFor(53*time.Second, func() { d.requireViewers("after the restart", isAny, stateReconnecting, nil) })
		time.Sleep(30 * time.Second)
		d.requireState("without the publisher's return", stateEnded, nil)
	}))
}

func TestRelayThatStartsLateLearnsTheShowState(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, first *encoder) {
		first.crash()
		d.stopProcesses(relay.sharesAddress)
		deathTime := time.Now()
		for index, test := range []struct {
			absence  time.Duration
			expected control.ShowState
		}{{0, stateLive}, {58 * time.Second, stateReconnecting}, {time.Minute, stateEnded}} {
			time.Sleep(time.Until(deathTime.Add(test.absence)))
			late := d.startProcess(0, machineCount+index, membership.RoleRelay)
			time.Sleep(500 * time.Millisecond)
			d.startViewers()
			time.Sleep(500 * time.Millisecond)
			if actual := late.viewer.Load().ShowState(); actual != test.expected {
				d.t.Errorf("state after %s = %s, expected %s", test.absence, actual, test.expected)
			}
		}
	}))
}

func TestViewersWaitForThePublisherWhileTheStoresStartLast(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, first *encoder) {
		first.crash()
		restartRelays, restartOthers := d.stopProcesses(isRelay), d.stopProcesses(isAny)
		restartRelays()
		d.startViewers()
		d.requireNoAbsence(3*time.Second, isRelay)
		restartOthers()
		d.requireNoAbsence(time.Second, isRelay)
		d.requireViewers("1 s after the start of the stores", isAny, stateReconnecting, nil)
	}))
}

func TestNewRelayReportsAShowAsNotStartedOnlyIfAVoterSaysSo(t *testing.T) {
	runDeployment(t, oneRegion, func(d *deployment) {
		d.stopProcesses(isRelay)()
		d.startViewers()
		time.Sleep(3 * tickInterval)
		d.requireViewers("with voters", isAny, stateNotStarted, nil)
		d.stopProcesses(isStore)
		d.stopProcesses(isRelay)()
		d.startViewers()
		repeatFor(31*time.Second, func() { d.requireViewers("without voters", isAny, stateUnknown, nil) })
	})
}

func TestLastMachineOfARegionEndsAShowOnceTheOthersReturn(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, first *encoder) {
		first.crash()
		restart := d.stopProcesses(matchNot(d.getRelay(0, 1).sharesMachine))
		time.Sleep(endTimeout)
		d.requireEvents(stateLive)
		d.requireAudienceState("without a majority", stateUnknown)
		restart()
		time.Sleep(endTimeout)
		d.requireEvents(stateLive, stateReconnecting, stateEnded)
	}))
}

func TestStandbyDoesNotAlternateWithAPublisherWhoseMediaCannotReachIt(t *testing.T) {
	runLayouts(t, 2, withEncoder(func(d *deployment, _ *process, _ *encoder) {
		d.startEncoder(d.getRelay(1, 0), true)
		time.Sleep(5 * time.Second)
		d.isBackboneMediaCut.Store(true)
		time.Sleep(45 * time.Second)
		d.requireEvents(stateLive)
	}))
}

func TestStandbyWithoutThePublishersMediaStillTakesOver(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"publisher stops", "publisher crashes", "origin dies"} {
		t.Run(fault, func(t *testing.T) {
			runLayouts(t, 2, withEncoder(func(d *deployment, relay *process, first *encoder) {
				d.startEncoder(d.getRelay(1, 0), true)
				d.isBackboneMediaCut.Store(true)
				time.Sleep(10 * time.Second)
				first.hasCrashed.Store(fault != "publisher stops")
				if first.stop(); fault == "origin dies" {
					d.stopProcesses(relay.sharesAddress)
				}
				time.Sleep(7500 * time.Millisecond)
				if statuses := d.getRelay(1, 0).ListShows(); !statuses[0].IsOrigin {
					d.t.Errorf("feeds of the standby's relay = %+v, expected the origin", statuses)
				}
			}))
		})
	}
}

func TestOutageOfTheStandbysMachineDoesNotInterruptThePublisher(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, _ *encoder) {
		standby := d.startEncoder(d.getRelay(0, 1), true)
		time.Sleep(time.Second)
		standby.crash()
		restart := d.stopProcesses(d.getRelay(0, 1).sharesMachine)
		time.Sleep(40 * time.Second)
		restart()
		time.Sleep(time.Minute)
		d.requireEvents(stateLive)
	}))
}

// endShowByAbsence runs a show for 3 s, and returns after its end.
func (d *deployment) endShowByAbsence() {
	d.runEncoder(3 * time.Second)
	time.Sleep(endTimeout)
}

func TestStateIsUnknownWithoutTheStores(t *testing.T) {
	runDeployment(t, oneRegion, func(d *deployment) {
		requireAudienceState := func(phase string, expected control.ShowState) {
			time.Sleep(5 * time.Second)
			d.requireAudienceState(phase, expected)
		}
		requireAudienceState("before the first publisher", stateNotStarted)
		d.endShowByAbsence()
		d.stopProcesses(isRelay)()
		requireAudienceState("after the relays' restart", stateEnded)
		restartStores := d.stopProcesses(isStore)
		requireAudienceState("without stores", stateUnknown)
		restartStores()
		requireAudienceState("after the stores' restart", stateEnded)
	})
}

func TestEndedShowOutlastsRestarts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasGateways bool
		isRestarted processFilter
	}{"relays, without webhooks": {true, isRelay}, "relays": {false, isRelay}, "relays and stores": {false, isAny}} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				if restart := d.stopProcesses(isGateway); test.hasGateways {
					d.areWebhooksDisabled = true
					restart()
				}
				d.endShowByAbsence()
				d.stopProcesses(isGateway)
				for _, isRestarted := range []processFilter{isRelay, test.isRestarted} {
					d.stopProcesses(isRestarted)()
					d.startViewers()
					time.Sleep(5 * time.Second)
					d.requireViewers("after the restart", isAny, stateEnded, nil)
				}
				d.requireEvents()
			})
		})
	}
}

func TestOnlyRunningStoreStatesNothingFromAnEmptyOrStaleDisk(t *testing.T) {
	t.Parallel()
	for _, isErased := range []bool{true, false} {
		t.Run(fmt.Sprint("erased ", isErased), func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				d.endShowByAbsence()
				restartStore := d.stopProcesses(matchBoth(isStore, d.getRelay(0, 0).sharesMachine))
				if !isErased {
					defer d.startEncoder(d.getRelay(0, 0), false).stop()
					time.Sleep(3 * time.Second)
				}
				if d.stopProcesses(matchNot(isRelay)); isErased {
					d.eraseDisks()
				}
				d.stopProcesses(isRelay)()
				restartStore()
				repeatFor(5*time.Second, func() {
					ctx, cancel := context.WithTimeout(d.ctx, adminTimeout)
					defer cancel()
					if states, err := d.getRelay(0, 0).client.FetchStates(ctx, []string{testShow}); err == nil {
						d.t.Fatalf("states = %v, expected an error", states)
					}
				})
			})
		})
	}
}

func TestLaggingStoreDoesNotDenyAnEndedShow(t *testing.T) {
	t.Parallel()
	for machineIndex := range machineCount {
		t.Run(fmt.Sprint("store ", machineIndex), func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				isLagging := d.getProcess(0, machineIndex, membership.RoleStore).sharesAddress
				d.isLinkCut.Store(new(func(a, b *process) bool { return isLagging(a) && isStore(b) && !isLagging(b) }))
				d.endShowByAbsence()
				d.stopProcesses(isRelay)()
				d.startViewers()
				time.Sleep(time.Second)
				d.requireStateFor(20*time.Second, "beside the lagging store", stateEnded, nil)
			})
		})
	}
}
