package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// decisionTimeout covers a report, its commit and the decision between regions.
	decisionTimeout = 500 * time.Millisecond
	healTimeout     = 10 * time.Second
)

// relayRun is a deployment of only relays and voters, whose publishers connect where the test says.
type relayRun struct {
	*deployment
	// connections holds all that each token has had.
	connections map[byte][]*origin.Publication
}

// runRelays runs test in each of listLayouts.
func runRelays(t *testing.T, regionCount, relayCount int, test func(r *relayRun)) {
	t.Parallel()
	for _, shape := range listLayouts(regionCount) {
		shape.relayCount = relayCount
		t.Run(shape.String(), func(t *testing.T) {
			runDeployment(t, shape, func(d *deployment) { test(&relayRun{d, map[byte][]*origin.Publication{}}) })
		})
	}
}

// runRelayCases is runRelays for each of cases.
func runRelayCases[Case any](t *testing.T, regionCount, relayCount int, cases []Case, test func(r *relayRun, value Case)) {
	t.Parallel()
	for _, value := range cases {
		t.Run(fmt.Sprintf("%+v", value), func(t *testing.T) {
			runRelays(t, regionCount, relayCount, func(r *relayRun) { test(r, value) })
		})
	}
}

// makePublisher returns one whose first offer was just now. Each of its connections has that ID.
func makePublisher(token byte) origin.Host {
	publisher := makeHost(token)
	publisher.PreviousID = time.Now().Add(-time.Millisecond).UnixMicro() + int64(token)
	return publisher
}

func makeStandby(token byte) origin.Host {
	standby := makePublisher(token)
	standby.IsStandby = true
	return standby
}

func (r *relayRun) connect(relay *process, publisher origin.Host) *origin.Publication {
	token, publication := publisher.Identity.TokenHash[0], relay.startHostAs(testShow, publisher)
	r.connections[token] = append(r.connections[token], publication)
	return publication
}

// connectSilently adds a connection that sends only what the caller appends.
func (p *process) connectSilently(publisher origin.Host) *origin.Publication {
	publisher.OfferTime = p.NewOfferTime()
	return p.AddHost(testShow, publisher)
}

// startToken connects a new publisher, as an encoder without the parameter reconnect is each time.
func (r *relayRun) startToken(regionIndex, machineIndex int, token byte) *origin.Publication {
	return r.connect(r.getRelay(regionIndex, machineIndex), makePublisher(token))
}

func (r *relayRun) closeToken(token byte) {
	for _, publication := range r.connections[token] {
		publication.Close()
	}
}

func (r *relayRun) cutRegions() { r.cutOffProcesses(matchRegionsBelow(1)) }

func (r *relayRun) healRegions() {
	r.healNetwork()
	time.Sleep(healTimeout)
}

func (r *relayRun) requireSettledState(name string, publication *origin.Publication, expected origin.State) {
	r.t.Helper()
	time.Sleep(decisionTimeout)
	checkState(r.t, name, publication, expected)
}

// requireMinuteFromLastConnection requires that token waits while it is connected, and takes over a minute after it left.
func (r *relayRun) requireMinuteFromLastConnection(token byte) {
	r.t.Helper()
	r.requireSettledState("replaced token beside its waiting connection", r.startToken(0, 1, token), origin.StateWaiting)
	r.closeToken(token)
	time.Sleep(time.Minute + time.Second)
	r.requireSettledState("replaced token a minute after its last connection", r.startToken(0, 1, token), origin.StateActive)
}

func TestOffersAreOrderedWithoutTheRelaysClocks(t *testing.T) {
	type order struct {
		offset, clockOffset time.Duration
	}
	cases := []order{{-time.Second, 0}, {time.Second, 0}, {-time.Second, time.Hour}, {time.Second, -time.Hour}}
	runRelayCases(t, 2, 3, cases, func(r *relayRun, test order) {
		r.clockOffset.Store(int64(test.clockOffset))
		r.stopProcesses(r.getRelay(1, 0).sharesAddress)()
		time.Sleep(2 * time.Second)
		offers := map[time.Duration]origin.Host{}
		for index, offset := range []time.Duration{-time.Second, 0, time.Second} {
			offer := makeHost(byte(1 + index))
			offer.PreviousID = r.getRelay(index%2^1, 0).NewOfferTime().UnixMicro()
			if offers[offset] = offer; offset == 0 {
				r.connect(r.getRelay(0, 0), offer)
			}
			time.Sleep(time.Second)
		}
		later, earlier := r.connect(r.getRelay(1, 0), offers[test.offset]), r.connections[2][0]
		if test.offset < 0 {
			later, earlier = earlier, later
		}
		time.Sleep(time.Second)
		checkState(r.t, "earlier offer", earlier, origin.StateReplaced)
		time.Sleep(9 * time.Second)
		checkState(r.t, "later offer", later, origin.StateActive)
	})
}

func TestOneOfTwoConnectionsWithOneIDMustReconnect(t *testing.T) {
	runRelays(t, 1, 2, func(r *relayRun) {
		standby, regular := makeStandby(1), makePublisher(2)
		standby.OfferTime, regular.OfferTime = time.Now(), time.Now()
		first := &reconnectingPublisher{host: standby, relay: r.getRelay(0, 0), publication: r.getRelay(0, 0).AddHost(testShow, standby)}
		time.Sleep(tickInterval)
		r.requireSettledState("second connection", r.getRelay(0, 1).AddHost(testShow, regular), origin.StateInterrupted)
		first.sendFor(2 * time.Second)
		checkState(r.t, "first connection", first.publication, origin.StateActive)
		r.requireSettledState("reconnection", r.connect(r.getRelay(0, 1), regular), origin.StateActive)
	})
}

// Routes still pass between the regions. Region 1 has lost the voters, or both have.
func TestPublishersDoNotAlternateWithoutMediaAndTheRegistry(t *testing.T) {
	type fault struct{ isStandby, areVotersDead bool }
	runRelayCases(t, 2, 2, []fault{{false, false}, {false, true}, {true, false}, {true, true}}, func(r *relayRun, test fault) {
		r.startTokensInOrder(1, 2)
		other := makePublisher(1)
		other.IsStandby = test.isStandby
		r.connect(r.getRelay(1, 0), other)
		time.Sleep(5 * time.Second)
		r.isBackboneMediaCut.Store(true)
		r.isLinkCut.Store(new(func(a, b *process) bool {
			return isStore(a) && isRelay(b) && (b.regionIndex == 1 || test.areVotersDead)
		}))
		time.Sleep(5 * time.Second)
		settled := r.getRelay(0, 0).routes.Find(testShow)
		time.Sleep(40 * time.Second)
		if later := r.getRelay(0, 0).routes.Find(testShow); later.Generation != settled.Generation {
			r.t.Errorf("generation = %d, expected it to stay %d", later.Generation, settled.Generation)
		}
		r.stopProcesses(func(p *process) bool { return p.member.Name == settled.Origin.Name })
		time.Sleep(7500 * time.Millisecond)
		if next := r.getRelay(0, 1).routes.Find(testShow); next.Origin.Name == settled.Origin.Name {
			r.t.Errorf("origin after the death of %s is the same, expected the other publisher's", next.Origin.Name)
		}
	})
}

func TestReconnectionIsNotALaterPublisher(t *testing.T) {
	type absence struct {
		duration    time.Duration
		secondToken byte
	}
	cases := []absence{{5 * time.Second, 1}, {5 * time.Second, 2}, {5 * time.Minute, 1}, {5 * time.Minute, 2}}
	runRelayCases(t, 2, 4, cases, func(r *relayRun, test absence) {
		viewers, first := startObservers(r.getRelay(0, 3).node), makePublisher(1)
		r.getRelay(0, 0).connectSilently(first) // It is cut off.
		time.Sleep(4 * time.Second)
		second := r.startToken(0, 1, test.secondToken)
		time.Sleep(test.duration)
		viewers.checkPlayback("second publisher", r.getRelay(0, 1).node, 5*time.Second)
		returned := r.connect(r.getRelay(1, 2), first)
		time.Sleep(5 * time.Second)
		checkState(r.t, "first publisher", returned, origin.StateReplaced)
		checkState(r.t, "second publisher", second, origin.StateActive)
		viewers.checkPlayback("first publisher returned", r.getRelay(0, 1).node, 100*time.Millisecond)
	})
}

func TestTokenThatWasReplacedWhileSilentWaits(t *testing.T) {
	runRelays(t, 1, 3, func(r *relayRun) {
		r.getRelay(0, 0).connectSilently(makePublisher(1))
		time.Sleep(4 * time.Second)
		r.startToken(0, 1, 2)
		time.Sleep(5 * time.Second)
		r.requireSettledState("first token", r.startToken(0, 0, 1), origin.StateWaiting)
	})
}

func TestReplacedTokenWaitsForOneMinuteAcrossReconnections(t *testing.T) {
	expected := map[time.Duration]origin.State{5 * time.Second: origin.StateWaiting, 30 * time.Second: origin.StateActive}
	runRelayCases(t, 1, 3, []time.Duration{5 * time.Second, 30 * time.Second}, func(r *relayRun, delay time.Duration) {
		r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		second := makePublisher(2)
		r.connect(r.getRelay(0, 1), second)
		time.Sleep(40 * time.Second)
		r.closeToken(2)
		time.Sleep(200 * time.Millisecond)
		r.connect(r.getRelay(0, 2), second)
		time.Sleep(delay)
		r.requireSettledState("first token", r.startToken(0, 0, 1), expected[delay])
	})
}

func TestPrimaryTakesTheShowBackFromAWaitingPublisher(t *testing.T) {
	runRelayCases(t, 1, 4, []byte{1, 2}, func(r *relayRun, secondToken byte) {
		r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		primary := makePublisher(secondToken)
		second := r.connect(r.getRelay(0, 1), primary)
		time.Sleep(time.Second)
		third := makePublisher(1)
		waiting := r.connect(r.getRelay(0, 0), third)
		time.Sleep(2 * time.Minute)
		waiting.Close()
		waiting = r.connect(r.getRelay(0, 2), third)
		time.Sleep(5 * time.Second)
		checkState(r.t, "waiting publisher after its reconnection", waiting, origin.StateWaiting)
		second.Close()
		time.Sleep(time.Second)
		checkState(r.t, "waiting publisher without the primary", waiting, origin.StateActive)
		second = r.connect(r.getRelay(0, 3), primary)
		time.Sleep(5 * time.Second)
		checkState(r.t, "primary", second, origin.StateActive)
		checkState(r.t, "waiting publisher", waiting, origin.StateWaiting)
	})
}

func TestStandbyYieldsToAPublisherThatNeverStopped(t *testing.T) {
	runRelays(t, 2, 3, func(r *relayRun) {
		viewers := startObservers(r.getRelay(0, 1).node, r.getRelay(1, 1).node)
		first := r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		standby := r.connect(r.getRelay(1, 0), makeStandby(2))
		time.Sleep(5 * time.Second)
		r.cutRegions()
		time.Sleep(3 * time.Second)
		checkState(r.t, "standby during the partition", standby, origin.StateActive)
		r.healRegions()
		checkState(r.t, "publisher", first, origin.StateActive)
		checkState(r.t, "standby", standby, origin.StateWaiting)
		viewers.checkPlayback("partition ended", r.getRelay(0, 0).node, 2500*time.Millisecond)
	})
}

func TestDelayedRouteWithAHigherGenerationDoesNotReorderPublishers(t *testing.T) {
	runRelays(t, 2, 2, func(r *relayRun) {
		r.cutRegions()
		r.getRelay(1, 0).publishRouteWithFastClock()
		earlier := r.startToken(1, 0, 1)
		time.Sleep(2 * time.Second)
		later := r.startToken(0, 0, 2)
		time.Sleep(6 * time.Second)
		r.healRegions()
		checkState(r.t, "later publisher", later, origin.StateActive)
		checkState(r.t, "earlier publisher", earlier, origin.StateReplaced)
	})
}

// The registry has not heard of the first publisher when the second starts.
func TestTokenThatWasReplacedBeforeItsFirstReportWaits(t *testing.T) {
	type origins struct {
		isCutOff    bool
		regionIndex int
	}
	runRelayCases(t, 2, 4, []origins{{false, 0}, {false, 1}, {true, 0}, {true, 1}}, func(r *relayRun, test origins) {
		firstPublisher, firstRelay := makePublisher(1), r.getRelay(test.regionIndex, 0)
		r.cutOffProcesses(func(p *process) bool { return test.isCutOff && p == firstRelay })
		time.Sleep(time.Second)
		primary := makePublisher(2)
		second := r.connect(r.getRelay(0, 1), primary)
		time.Sleep(time.Second)
		first := r.connect(firstRelay, firstPublisher)
		r.healRegions()
		checkState(r.t, "first publisher", first, origin.StateReplaced)
		for regionIndex := range 2 {
			restarted := r.startToken(regionIndex, 2, 1)
			time.Sleep(2 * time.Second)
			checkState(r.t, "restarted first publisher", restarted, origin.StateWaiting)
			checkState(r.t, "second publisher", second, origin.StateActive)
			restarted.Close()
			second.Close()
			second = r.connect(r.getRelay(0, 3), primary)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		r.requireSettledState("first token after a minute", r.startToken(test.regionIndex, 0, 1), origin.StateActive)
	})
}

// sendFor models a publisher that never reconnects.
func (h *reconnectingPublisher) sendFor(duration time.Duration) {
	for range duration / frameInterval {
		if !h.publication.State().IsFinal() {
			h.advance(nil)
		}
		time.Sleep(frameInterval)
	}
}

func TestPublisherReturnsFromAnOutageOnItsConnection(t *testing.T) {
	type outage struct {
		// other connects during the outage.
		other        string
		standbyIndex int
	}
	expected := map[string]origin.State{"": origin.StateActive, "later": origin.StateReplaced, "itself": origin.StateInterrupted}
	cases := []outage{{"", 0}, {"", 1}, {"later", 0}, {"later", 1}, {"itself", 0}, {"itself", 1}}
	runRelayCases(t, 1, 4, cases, func(r *relayRun, test outage) {
		viewers, first := startObservers(r.getRelay(0, 3).node), r.getRelay(0, 0).startReconnectingPublisher(makePublisher(1))
		standby := r.connect(r.getRelay(0, test.standbyIndex), makeStandby(2))
		first.sendFor(3 * time.Second)
		time.Sleep(4 * time.Second)
		checkState(r.t, "standby during the outage", standby, origin.StateActive)
		expectedOrigin := r.getRelay(0, 0)
		if other, found := map[string]origin.Host{"later": makePublisher(3), "itself": first.host}[test.other]; found {
			expectedOrigin = r.getRelay(0, 2)
			r.connect(expectedOrigin, other)
		}
		time.Sleep(time.Second)
		first.sendFor(3 * time.Second)
		checkState(r.t, "publisher", first.publication, expected[test.other])
		checkState(r.t, "standby", standby, origin.StateWaiting)
		viewers.checkPlayback("after the outage", expectedOrigin.node, 4*time.Second)
	})
}

func TestWaitingPublisherDoesNotDisconnectAStalledPrimary(t *testing.T) {
	runRelays(t, 1, 3, func(r *relayRun) {
		r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		primary := r.getRelay(0, 0).startReconnectingPublisher(makePublisher(2))
		primary.sendFor(time.Second)
		waiting := r.startToken(0, 0, 1)
		primary.sendFor(time.Second)
		time.Sleep(2 * time.Second)
		checkState(r.t, "waiting publisher during the stall", waiting, origin.StateActive)
		primary.sendFor(2 * time.Second)
		checkState(r.t, "primary", primary.publication, origin.StateActive)
	})
}

func TestDisplacedPublisherReturnsAtItsKeyframe(t *testing.T) {
	runRelayCases(t, 1, 2, []bool{true, false}, func(r *relayRun, sendsKeyframe bool) {
		first := r.getRelay(0, 0).connectSilently(makePublisher(1))
		r.connect(r.getRelay(0, 1), makeStandby(2))
		sendVideo := func(duration time.Duration, isKeyframe bool) {
			for range duration / frameInterval {
				first.AppendFrame(&media.Frame{Track: media.FirstVideoTrack, Keyframe: isKeyframe, CaptureTime: time.Now().UnixMicro(), Data: []byte{1}})
				time.Sleep(frameInterval)
			}
		}
		sendVideo(3*time.Second, true)
		time.Sleep(4 * time.Second)
		sendVideo(8*time.Second, false)
		checkState(r.t, "publisher without a keyframe", first, origin.StateWaiting)
		if sendsKeyframe {
			sendVideo(200*time.Millisecond, true)
		} else {
			sendVideo(8*time.Second, false)
		}
		checkState(r.t, "publisher after a keyframe or the timeout", first, origin.StateActive)
	})
}

// Token 2 replaces token 1, which may connect again and wait. After all relays restart, both reconnect.
func TestPublishersKeepTheirOrderAfterAllRelaysRestart(t *testing.T) {
	type restart struct {
		hasWaiting bool
		// primaryDelay is the time from the other's reconnection to the primary's, at the relay primaryIndex.
		primaryDelay time.Duration
		primaryIndex int
		// staleStoreCount stores miss token 2. stores is what all do: "run", "restart", or stay "dead" until the reconnections.
		staleStoreCount int
		stores          string
	}
	cases := []restart{{false, -time.Second, 1, 0, "run"}, {true, -time.Second, 1, 0, "dead"}, {false, -time.Second, 1, 2, "dead"}}
	for index := range 3 {
		delay := time.Duration(index-1) * time.Second
		cases = append(cases, restart{true, delay, 0, 0, "run"}, restart{true, delay, 1, 0, "run"}, restart{false, -time.Second, 1, index, "restart"})
	}
	runRelayCases(t, 1, 3, cases, func(r *relayRun, test restart) {
		other := makePublisher(1)
		r.connect(r.getRelay(0, 0), other)
		time.Sleep(time.Second)
		restartStale := r.stopProcesses(func(p *process) bool { return isStore(p) && p.machineIndex < test.staleStoreCount })
		primary := makePublisher(2)
		r.connect(r.getRelay(0, 0), primary)
		if time.Sleep(time.Second); test.hasWaiting {
			other = makePublisher(1)
			r.connect(r.getRelay(0, 0), other)
			time.Sleep(time.Second)
		}
		restartOthers := r.stopProcesses(func(p *process) bool { return isStore(p) && test.stores != "run" })
		if r.stopProcesses(isRelay)(); test.stores != "dead" {
			restartStale()
			restartOthers()
		}
		time.Sleep(time.Second)
		var publication *origin.Publication
		if test.primaryDelay < 0 {
			publication = r.connect(r.getRelay(0, test.primaryIndex), primary)
			time.Sleep(-test.primaryDelay)
			checkState(r.t, "primary before the other's return", publication, origin.StateActive)
		}
		if r.connect(r.getRelay(0, 0), other); test.primaryDelay >= 0 {
			time.Sleep(test.primaryDelay)
			publication = r.connect(r.getRelay(0, test.primaryIndex), primary)
		}
		time.Sleep(10 * time.Second)
		if checkState(r.t, "primary", publication, origin.StateActive); test.stores == "dead" {
			restartStale()
			restartOthers()
			repeatFor(healTimeout, func() { checkState(r.t, "primary after the stores' return", publication, origin.StateActive) })
		}
	})
}
