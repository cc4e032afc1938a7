package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// endEventTimeout is the time from an operator's end, or from the return of most voters, to its event.
const endEventTimeout = 15 * time.Second

func (d *deployment) requireOperatorEnd() {
	d.t.Helper()
	d.endShow()
	time.Sleep(endEventTimeout)
	d.requireEnd(state.ReasonOperator)
}

// requireEndBesideDeadSide ends the show. Viewers learn that at once, and the backend once most voters run.
func (p *partition) requireEndBesideDeadSide(restart func()) {
	p.t.Helper()
	p.startViewers()
	p.endShow()
	time.Sleep(endEventTimeout)
	p.requireViewers("after the end", isAny, stateEnded, nil)
	if p.listProcesses(isGateway)[0].reachesMajority() {
		p.requireEnd(state.ReasonOperator)
	}
	p.healNetwork()
	restart()
	time.Sleep(endEventTimeout)
	p.requireEnd(state.ReasonOperator)
	p.requireStateFor(10*time.Second, "after the side's return", stateEnded, nil)
}

func (p *partition) stopOuterSide(outer *encoder) (restart func()) {
	outer.crash()
	return p.stopProcesses(matchNot(p.kind.isInner))
}

func TestOperatorsEndExceedsADeadStandby(t *testing.T) {
	t.Parallel()
	for _, hasPublisherLeft := range []bool{false, true} {
		t.Run(fmt.Sprint("publisher has left ", hasPublisherLeft), func(t *testing.T) {
			runSplits(t, allSplits, withStandby(func(p *partition) {
				restart := p.stopOuterSide(p.standby)
				if hasPublisherLeft {
					p.first.stop()
					time.Sleep(2 * endTimeout)
				}
				p.requireEndBesideDeadSide(restart)
			}))
		})
	}
}

func TestOperatorsEndExceedsAStandbyWhoseSideHasLostItsDisks(t *testing.T) {
	runSplits(t, allSplits, withStandby(func(p *partition) {
		restart := p.stopOuterSide(p.standby)
		p.eraseDisks()
		p.healNetwork()
		restart()
		time.Sleep(30 * time.Second)
		p.requireOperatorEnd()
	}))
}

func TestOperatorsEndExceedsTheEventsOfASideThatHasDied(t *testing.T) {
	endAfterDeath := func(p *partition, inner *encoder) {
		time.Sleep(20 * time.Second)
		restart := p.stopInnerSide(inner)
		time.Sleep(2 * time.Minute)
		p.requireEndBesideDeadSide(restart)
	}
	t.Parallel()
	t.Run("stopped standby", func(t *testing.T) {
		runSplits(t, allSplits, withStandby(func(p *partition) {
			p.standby.stop()
			endAfterDeath(p, p.first)
		}))
	})
	t.Run("new publisher", func(t *testing.T) {
		runSplits(t, regionSplits, func(p *partition) {
			cutLinksFor(20 * time.Second)(p)
			endAfterDeath(p, p.startEncoder(p.getRelay(0, 0), false))
		})
	})
}

func TestOperatorsEndBeforeTheDetectionOfAPartitionExceedsTheStandby(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, _ *encoder) {
		standbyRelay := d.getRelay(0, 1)
		d.startEncoder(standbyRelay, true)
		time.Sleep(5 * time.Second)
		d.cutOffProcesses(standbyRelay.sharesMachine)
		time.Sleep(4 * time.Second)
		d.endShowAt(matchNot(standbyRelay.sharesMachine), time.Now().Unix())
		time.Sleep(20 * time.Second)
		d.requireEnd(state.ReasonOperator)
	}))
}

func TestOperatorsEndExceedsTheNextShowOfADeadRegion(t *testing.T) {
	runSplits(t, regionSplits, func(p *partition) {
		p.endShow()
		time.Sleep(endTimeout)
		p.cutLinks()
		next := p.startEncoder(p.getRelay(1, 0), false)
		time.Sleep(5 * time.Second)
		restart := p.stopOuterSide(next)
		time.Sleep(20 * time.Second)
		if p.hasInnerMajority() { // The backend never hears of the next show.
			p.requireEndBesideDeadSide(restart)
			p.requireEvents(stateLive, stateEnded)
			return
		}
		p.requireEvents(stateLive, stateEnded, stateLive)
		p.requireEndBesideDeadSide(restart)
		p.requireEvents(stateLive, stateEnded, stateLive, stateEnded)
	})
}

func TestRepeatedOperatorsEndGivesOneEventWithoutAFault(t *testing.T) {
	runLayouts(t, 2, withEncoder(func(d *deployment, _ *process, _ *encoder) {
		d.requireOperatorEnd()
		d.requireOperatorEnd()
		d.runEncoder(5 * time.Second)
		d.stopProcesses(isGateway)()
		time.Sleep(endEventTimeout)
		d.requireEvents(stateLive, stateEnded, stateLive, stateReconnecting)
	}))
}

func TestOtherRegionReportsAnOperatorsEndRightBeforeTheNextShow(t *testing.T) {
	runLayouts(t, 2, withEncoder(func(d *deployment, relay *process, _ *encoder) {
		restart := d.stopProcesses(matchBoth(isGateway, relay.sharesRegion))
		d.endShow()
		time.Sleep(3 * time.Second)
		d.startEncoder(d.getRelay(1, 0), false)
		time.Sleep(endEventTimeout)
		d.requireEvents(stateLive, stateEnded, stateLive)
		restart()
		time.Sleep(endEventTimeout)
		d.requireEvents(stateLive, stateEnded, stateLive)
	}))
}

func TestGatewayReportsEachOperatorsEndFromBeforeItsStart(t *testing.T) {
	twoEnds := []control.ShowState{stateLive, stateEnded, stateLive, stateEnded, stateLive}
	endTwoShows := func(d *deployment, interval time.Duration) {
		for range 2 {
			time.Sleep(interval)
			d.endShow()
			time.Sleep(interval)
			d.startEncoder(d.getRelay(0, 0), false)
		}
	}
	t.Parallel()
	for name, test := range map[string]struct {
		// run calls stopGateways unless they keep running.
		run      func(d *deployment, stopGateways func())
		expected []control.ShowState
	}{
		"one end": {func(d *deployment, stopGateways func()) {
			stopGateways()
			d.runEncoder(3 * time.Second)
			d.runEncoder(3 * time.Second)
			d.endShow()
			time.Sleep(endTimeout)
			d.startEncoder(d.getRelay(0, 0), false)
		}, []control.ShowState{stateLive, stateReconnecting, stateLive, stateEnded, stateLive}},
		"two ends with gateways": {func(d *deployment, _ func()) {
			d.startEncoder(d.getRelay(0, 0), false)
			endTwoShows(d, 10*time.Second)
		}, twoEnds},
		"two ends": {func(d *deployment, stopGateways func()) {
			stopGateways()
			d.startEncoder(d.getRelay(0, 0), false)
			endTwoShows(d, 10*time.Second)
		}, twoEnds},
		"two ends after a delivered start": {func(d *deployment, stopGateways func()) {
			d.startEncoder(d.getRelay(0, 0), false)
			time.Sleep(10 * time.Second)
			stopGateways()
			endTwoShows(d, 5*time.Second)
		}, twoEnds},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				restart := func() {}
				test.run(d, func() { restart = d.stopProcesses(isGateway) })
				for range 2 {
					restart()
					time.Sleep(endEventTimeout)
					d.requireEvents(test.expected...)
					restart = d.stopProcesses(isGateway)
				}
			})
		})
	}
}

func TestNextShowExceedsTheEndAfterTheClocksAreSetBack(t *testing.T) {
	runSplits(t, machineSplits, func(p *partition) {
		p.requireOperatorEnd()
		p.clockOffset.Store(int64(-time.Hour))
		p.stopProcesses(isAny)()
		time.Sleep(lossTimeout)
		p.requireRecovery(5*time.Second, p.startEncoder(p.getRelay(0, 0), false))
		p.requireEvents(stateLive, stateEnded, stateLive)
	})
}

// A standby has taken over on a machine that was cut off and has died, and all gateways have restarted since.
func TestOperatorsEndExceedsAForgottenMachine(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(d *deployment, first *encoder){
		"live show": func(d *deployment, _ *encoder) { d.requireOperatorEnd() },
		"ended show": func(d *deployment, first *encoder) {
			first.stop()
			time.Sleep(2 * endTimeout)
			d.requireOperatorEnd()
		},
		"ended show and new gateways": func(d *deployment, first *encoder) {
			first.stop()
			time.Sleep(2 * endTimeout)
			d.stopProcesses(isGateway)()
			time.Sleep(10 * time.Second)
			d.requireOperatorEnd()
		},
		"but not the next show": func(d *deployment, _ *encoder) {
			d.endShow()
			time.Sleep(3 * time.Second)
			d.startEncoder(d.getRelay(0, 0), false)
			d.stopProcesses(isGateway)()
			time.Sleep(endEventTimeout)
			d.requireEvents(stateLive, stateEnded, stateLive)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, oneRegion, withEncoder(func(d *deployment, _ *process, first *encoder) {
				standbyRelay := d.getRelay(0, 1)
				standby := d.startEncoder(standbyRelay, true)
				time.Sleep(5 * time.Second)
				d.cutOffProcesses(standbyRelay.sharesMachine)
				time.Sleep(4 * time.Second)
				standby.crash()
				d.stopProcesses(standbyRelay.sharesMachine)
				time.Sleep(20 * time.Second)
				d.stopProcesses(isGateway)()
				time.Sleep(10 * time.Second)
				test(d, first)
			}))
		})
	}
}

func TestEndsOnBothSidesOfANewPartitionGiveOneEvent(t *testing.T) {
	runSplits(t, machineSplits, func(p *partition) {
		p.cutLinks()
		p.endShowAt(p.kind.isInner, time.Now().Unix())
		time.Sleep(2 * time.Second)
		p.endShowAt(matchNot(p.kind.isInner), time.Now().Unix())
		time.Sleep(3 * time.Second)
		p.healNetwork()
		time.Sleep(endEventTimeout)
		p.requireEvents(stateLive, stateEnded)
	})
}

func TestOriginsExitDoesNotRepeatAnOperatorsEnd(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, relay *process, _ *encoder) {
		d.requireOperatorEnd()
		d.stopProcesses(relay.sharesAddress)
		time.Sleep(20 * time.Second)
		d.requireEvents(stateLive, stateEnded)
	}))
}

func TestOperatorsEndOnTheStandbysSide(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(p *partition){
		"outlasts the publisher": func(p *partition) {
			p.requireBackendFor(5*time.Minute, "after the end", stateEnded)
			p.healNetwork()
			time.Sleep(lossTimeout)
			p.requireState("after the partition", stateEnded, nil)
		},
		"hides no later show": func(p *partition) {
			next := p.startEncoder(p.getRelay(0, 0), false)
			time.Sleep(20 * time.Second)
			p.requireRecovery(lossTimeout, next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSplits(t, machineSplits, func(p *partition) {
				p.startEncoder(p.getOuterRelay(), true)
				time.Sleep(time.Second)
				p.cutLinks()
				time.Sleep(20 * time.Second)
				p.endShowAt(matchNot(p.kind.isInner), time.Now().Unix())
				time.Sleep(2 * time.Second)
				test(p)
			})
		})
	}
}

func TestEndedPublisherBeyondAPartitionDoesNotStopTheNextShow(t *testing.T) {
	t.Parallel()
	for _, reconnects := range []bool{false, true} {
		t.Run(fmt.Sprint("reconnects ", reconnects), func(t *testing.T) {
			runRelays(t, 2, 3, func(r *relayRun) {
				r.cutRegions()
				for _, p := range r.listProcesses(matchRegionsBelow(1)) {
					p.ignoresEnds.Store(true)
				}
				r.endShowAt(matchNot(matchRegionsBelow(1)), 1)
				time.Sleep(time.Second)
				relay, nextPublisher := r.getRelay(1, 0), makePublisher(2)
				next := r.connect(relay, nextPublisher)
				time.Sleep(3 * time.Second)
				ended := r.startToken(0, 0, 1)
				time.Sleep(10 * time.Second)
				if reconnects {
					next.Close()
				}
				r.healRegions()
				if reconnects {
					relay = r.getRelay(1, 1)
					next = r.connect(relay, nextPublisher)
				}
				time.Sleep(time.Second)
				r.requireSettledState("next show's publisher", next, origin.StateActive)
				generation := relay.ListShows()[0].Generation
				time.Sleep(healTimeout)
				r.requireSettledState("ended publisher", ended, origin.StateEnded)
				if later := relay.ListShows()[0]; later.Generation != generation || !later.IsOrigin {
					r.t.Errorf("feed = %+v, expected it to stay the origin of generation %d", later, generation)
				}
			})
		})
	}
}
