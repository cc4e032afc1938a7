package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Neither host of this file has a reconnect value, as with OBS or a gateway of 0.3.0.

// startLeaderAndWaitingHost returns once token 1 has waited at relay for token 2 for over a minute.
func startLeaderAndWaitingHost(relay *node) {
	for _, token := range []byte{1, 2, 1} {
		relay.startHostAs(testShow, makeHost(token))
		time.Sleep(time.Second)
	}
	time.Sleep(2 * time.Minute)
}

// runHostReconnections reconnects both hosts after stopOrigin, in each order.
func runHostReconnections(t *testing.T, stopOrigin func(f *fleet, relay *node)) {
	for _, leaderDelay := range []time.Duration{-3 * time.Second, 200 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint("leader after ", leaderDelay), func(t *testing.T) {
			runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
				startLeaderAndWaitingHost(f.regions[0][0])
				stopOrigin(f, f.regions[0][0])
				relay := f.regions[0][1]
				if leaderDelay > 0 {
					relay.startHostAs(testShow, makeHost(1))
					time.Sleep(leaderDelay)
				}
				leader := relay.startHostAs(testShow, makeHost(2))
				if leaderDelay < 0 {
					time.Sleep(-leaderDelay)
					relay.startHostAs(testShow, makeHost(1))
				}
				time.Sleep(65 * time.Second)
				checkState(t, "leader", leader, origin.StateActive)
				checkState(t, "replaced token after a minute", relay.startHostAs(testShow, makeHost(1)), origin.StateActive)
			})
		})
	}
}

func TestWaitingHostStillWaitsAfterItsRelaysDrain(t *testing.T) {
	runHostReconnections(t, func(_ *fleet, relay *node) {
		relay.isDraining.Store(true)
		time.Sleep(100 * time.Second)
		relay.kill()
	})
}

func TestWaitingHostStillWaitsAfterAnUpgradeOfItsRelay(t *testing.T) {
	runHostReconnections(t, func(f *fleet, relay *node) {
		record := relay.directory.FindRecord(time.Now(), testShow)
		record.Host = new(*record.Host)
		record.Host.Order = origin.HostOrder{} // 0.3.0 has no such field.
		other := f.regions[0][1]
		relay.kill()
		other.kill()
		time.Sleep(tickInterval)
		f.regions[0][1] = f.startNode(other.member, other.GetSnapshot())
		f.regions[0][1].directory.Announce(record)
		time.Sleep(tickInterval)
	})
}

// The leader's token is listed too once it has replaced its own earlier connection.
func TestLeaderThatHasReplacedItsOwnConnectionPrecedesAWaitingHost(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		for _, token := range []byte{1, 2, 2} {
			f.regions[0][0].startHostAs(testShow, makeHost(token))
			time.Sleep(time.Second)
		}
		f.regions[0][0].kill()
		f.regions[0][1].startHostAs(testShow, makeHost(1))
		time.Sleep(2 * time.Second)
		leader := f.regions[0][1].startHostAs(testShow, makeHost(2))
		time.Sleep(5 * time.Second)
		checkState(t, "leader", leader, origin.StateActive)
		checkState(t, "replaced token", f.regions[0][1].startHostAs(testShow, makeHost(1)), origin.StateWaiting)
	})
}

// checkTakeoverAfterDrain replaces token 1, and drains the relay 30 s later. Only the leader reconnects. Token 1 must
// then take over 65 s after its replacement.
func checkTakeoverAfterDrain(f *fleet, hasWaitingHost, isLeaderClosed bool) error {
	drained, other := f.regions[0][0], f.regions[0][1]
	drained.startHostAs(testShow, makeHost(1))
	time.Sleep(time.Second)
	leader := drained.startHostAs(testShow, makeHost(2))
	time.Sleep(30 * time.Second)
	if hasWaitingHost {
		drained.startHostAs(testShow, makeHost(1))
	}
	drained.isDraining.Store(true)
	time.Sleep(10 * time.Second)
	if isLeaderClosed {
		leader.Close()
		time.Sleep(tickInterval)
	}
	drained.kill()
	other.startHostAs(testShow, makeHost(2))
	time.Sleep(25 * time.Second)
	return checkActive(other.startHostAs(testShow, makeHost(1)))
}

func TestPlainDrainKeepsTheReconnectWindow(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		if err := checkTakeoverAfterDrain(f, false, true); err != nil {
			t.Error(err)
		}
	})
}

func TestDrainWithAWaitingHostKeepsTheReconnectWindow(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		testtool.ExpectFailure(t, "the drain of a waiting host's relay restarts the minute", checkTakeoverAfterDrain(f, true, true))
	})
}

func TestFurtherReplacementKeepsTheReconnectWindow(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		testtool.ExpectFailure(t, "all replaced tokens share one age", checkTakeoverAfterDrain(f, false, false))
	})
}
