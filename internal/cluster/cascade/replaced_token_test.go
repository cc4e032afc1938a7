package cascade

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// A token that was replaced waits until a minute after its last connection, whatever partition or restart lies between.

func TestTokenThatStaysConnectedBeyondAPartitionWaits(t *testing.T) {
	runRelayCases(t, 2, 3, []time.Duration{3 * time.Second, 70 * time.Second}, func(r *relayRun, delay time.Duration) {
		r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		r.cutRegions()
		second := r.startToken(1, 0, 2)
		time.Sleep(delay)
		restarted := r.startToken(0, 0, 1)
		time.Sleep(10 * time.Second)
		r.healRegions()
		checkState(r.t, "second publisher", second, origin.StateActive)
		checkState(r.t, "restarted publisher", restarted, origin.StateWaiting)
	})
}

// replaceBeyondPartition starts token 2 in region 1 during a partition, and requires it to be the source after that. If
// isRestarted, token 1 leaves 3 s later, and connects again in region 0.
func (r *relayRun) replaceBeyondPartition(duration time.Duration, isRestarted bool) *origin.Publication {
	r.cutRegions()
	primary := r.startToken(1, 0, 2)
	if time.Sleep(3 * time.Second); isRestarted {
		r.closeToken(1)
		r.startToken(0, 0, 1)
	}
	time.Sleep(duration)
	r.healRegions()
	checkState(r.t, "primary", primary, origin.StateActive)
	return primary
}

func TestReplacedEncoderWaitsAfterALongPartition(t *testing.T) {
	runRelayCases(t, 2, 3, []bool{false, true}, func(r *relayRun, isRestarted bool) {
		r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		primary := r.replaceBeyondPartition(65*time.Second, isRestarted)
		reconnected := r.startToken(0, 0, 1)
		time.Sleep(5 * time.Second)
		checkState(r.t, "primary", primary, origin.StateActive)
		checkState(r.t, "reconnected encoder", reconnected, origin.StateWaiting)
		time.Sleep(time.Minute)
		r.requireMinuteFromLastConnection(1)
	})
}

func TestPublisherBeyondAPartitionOutranksARestartedEncoder(t *testing.T) {
	preparations := map[string]func(r *relayRun){
		"reused token": func(r *relayRun) {
			r.startToken(1, 0, 2)
			time.Sleep(time.Second)
			r.startToken(0, 0, 1)
			time.Sleep(65 * time.Second)
		},
		"late start": func(r *relayRun) {
			r.startToken(0, 0, 1)
			time.Sleep(time.Second)
			r.cutRegions()
			time.Sleep(2 * route.Lifetime)
		},
		"show that starts in the partition": func(r *relayRun) {
			r.cutRegions()
			r.startToken(0, 0, 1)
			time.Sleep(10 * time.Second)
		},
		"relays that restart in the partition": func(r *relayRun) {
			r.startToken(0, 0, 1)
			time.Sleep(time.Second)
			r.cutRegions()
			r.stopProcesses(matchBoth(isRelay, matchNot(matchRegionsBelow(1))))()
			time.Sleep(5 * time.Second)
		},
	}
	runRelayCases(t, 2, 3, slices.Sorted(maps.Keys(preparations)), func(r *relayRun, name string) {
		preparations[name](r)
		primary := r.replaceBeyondPartition(10*time.Second, true)
		r.startToken(0, 0, 1)
		time.Sleep(5 * time.Second)
		checkState(r.t, "primary after the encoder's reconnection", primary, origin.StateActive)
	})
}

func TestReconnectionBeyondAPartitionDoesNotReplaceATokenThatHadLeft(t *testing.T) {
	runRelays(t, 2, 1, func(r *relayRun) {
		r.startToken(0, 0, 1)
		time.Sleep(time.Second)
		r.cutRegions()
		r.closeToken(1)
		time.Sleep(2 * route.Lifetime)
		second := makePublisher(2)
		r.connect(r.getRelay(0, 0), second)
		time.Sleep(time.Second)
		primary := r.startToken(0, 0, 1)
		time.Sleep(10 * time.Second)
		r.connect(r.getRelay(1, 0), second)
		time.Sleep(3 * time.Second)
		r.healRegions()
		checkState(r.t, "primary", primary, origin.StateActive)
	})
}

func TestTokenOfAPublisherThatHasGoneDoesNotCountAsReplaced(t *testing.T) {
	runRelayCases(t, 2, 1, []string{"has left", "has lost its relay"}, func(r *relayRun, cause string) {
		r.startToken(0, 0, 1)
		if time.Sleep(time.Second); cause == "has left" {
			r.closeToken(1)
			time.Sleep(2 * route.Lifetime)
		} else {
			r.cutOffProcesses(r.getRelay(0, 0).sharesAddress)
			time.Sleep(2 * time.Minute)
		}
		r.startToken(1, 0, 2)
		time.Sleep(time.Second)
		r.requireSettledState("token 1", r.startToken(1, 0, 1), origin.StateActive)
	})
}

// The encoder of each of regionIndexes starts or restarts, interval apart. That of region 0 is never absent for a minute.
func TestSecondEncoderWinsAfterRestartsInAPartition(t *testing.T) {
	type restarts struct {
		regionIndexes []int
		interval      time.Duration
	}
	cases := []restarts{{[]int{0, 1, 0, 1}, 10 * time.Second}, {[]int{0, 1, 0}, 65 * time.Second}, {[]int{0, 1, 0, 0}, 10 * time.Second}}
	runRelayCases(t, 2, 1, cases, func(r *relayRun, test restarts) {
		r.cutRegions()
		var publications [2]*origin.Publication
		for _, index := range test.regionIndexes {
			r.closeToken(byte(1 + index))
			publications[index] = r.startToken(index, 0, byte(1+index))
			time.Sleep(test.interval)
		}
		r.healRegions()
		checkState(r.t, "second encoder", publications[1], origin.StateActive)
	})
}

func (r *relayRun) startTokensInOrder(tokens ...byte) {
	for _, token := range tokens {
		r.startToken(0, 0, token)
		time.Sleep(time.Second)
	}
}

func TestWaitingTokenStillWaitsAfterItsRelayHasGone(t *testing.T) {
	type reconnection struct {
		isDrained    bool
		primaryDelay time.Duration
	}
	var cases []reconnection
	for _, delay := range []time.Duration{-3 * time.Second, 200 * time.Millisecond, 3 * time.Second} {
		cases = append(cases, reconnection{true, delay}, reconnection{false, delay})
	}
	runRelayCases(t, 1, 2, cases, func(r *relayRun, test reconnection) {
		r.startTokensInOrder(1, 2, 1)
		if time.Sleep(2 * time.Minute); test.isDrained {
			r.getRelay(0, 0).isDraining.Store(true)
			time.Sleep(100 * time.Second)
			r.getRelay(0, 0).kill()
		} else {
			r.getRelay(0, 0).kill()
			r.stopProcesses(isRelay)()
			time.Sleep(2 * tickInterval)
		}
		if test.primaryDelay > 0 {
			r.startToken(0, 1, 1)
			time.Sleep(test.primaryDelay)
		}
		primary := r.startToken(0, 1, 2)
		if test.primaryDelay < 0 {
			time.Sleep(-test.primaryDelay)
			r.startToken(0, 1, 1)
		}
		time.Sleep(65 * time.Second)
		if checkState(r.t, "primary", primary, origin.StateActive); test.primaryDelay < 0 {
			r.requireMinuteFromLastConnection(1)
		} else { // The primary has closed the earlier connection.
			r.requireSettledState("replaced token after a minute", r.startToken(0, 1, 1), origin.StateActive)
		}
	})
}

// The primary's token counts as replaced too once it has replaced its own earlier connection.
func TestPrimaryThatHasReplacedItsOwnConnectionPrecedesAWaitingToken(t *testing.T) {
	runRelays(t, 1, 2, func(r *relayRun) {
		r.startTokensInOrder(1, 2, 2)
		r.getRelay(0, 0).kill()
		r.startToken(0, 1, 1)
		time.Sleep(2 * time.Second)
		primary := r.startToken(0, 1, 2)
		time.Sleep(5 * time.Second)
		checkState(r.t, "primary", primary, origin.StateActive)
		r.requireSettledState("replaced token", r.startToken(0, 1, 1), origin.StateWaiting)
	})
}

// The relay drains 30 s after the replacement of token 1, and only the primary reconnects.
func TestDrainAndFurtherReplacementKeepTheMinute(t *testing.T) {
	type drain struct{ hasWaiting, isPrimaryClosed bool }
	runRelayCases(t, 1, 2, []drain{{false, true}, {false, false}, {true, true}}, func(r *relayRun, test drain) {
		r.startTokensInOrder(1, 2)
		if time.Sleep(29 * time.Second); test.hasWaiting {
			r.startToken(0, 0, 1)
		}
		r.getRelay(0, 0).isDraining.Store(true)
		if time.Sleep(10 * time.Second); test.isPrimaryClosed {
			r.closeToken(2)
			time.Sleep(tickInterval)
		}
		r.getRelay(0, 0).kill()
		r.startToken(0, 1, 2)
		if time.Sleep(25 * time.Second); test.hasWaiting {
			r.requireMinuteFromLastConnection(1) // Its last connection ended 25 s ago.
		} else {
			r.requireSettledState("token 1 after 65 s", r.startToken(0, 1, 1), origin.StateActive)
		}
	})
}

// The first connection of token 1 and its relay have died before the registry could hear of them.
func TestTokenThatTheRegistryHasNeverSeenCountsAsReplaced(t *testing.T) {
	runDeployment(t, layout{regionCount: 2, voterRegion: 1, relayCount: 1}, func(d *deployment) {
		r := &relayRun{d, map[byte][]*origin.Publication{}}
		r.cutRegions()
		r.startTokensInOrder(1)
		second := r.startToken(1, 0, 2)
		time.Sleep(3 * time.Second)
		r.stopProcesses(r.getRelay(0, 0).sharesAddress)()
		r.startTokensInOrder(1)
		r.healRegions()
		var violation error
		if state := second.State(); state != origin.StateActive {
			violation = fmt.Errorf("state of the second publisher = %d, expected %d", state, origin.StateActive)
		}
		testtool.ExpectFailure(d.t, "the restarted encoder of an unreported connection counts as a later publisher", violation)
	})
}
