package cascade

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
)

// makeReconnection returns the next connection of the host whose first was first.
func makeReconnection(first origin.Host) origin.Host {
	next := first
	next.OfferTime, next.PreviousID = time.Now(), first.OfferTime.UnixMicro()
	return next
}

func makeStandby(token byte) origin.Host {
	standby := makeHost(token)
	standby.IsStandby = true
	return standby
}

func TestReconnectionIsNotALaterHost(t *testing.T) {
	for _, absence := range []time.Duration{5 * time.Second, 5 * time.Minute} {
		for _, secondToken := range []byte{1, 2} {
			runFleet(t, 3, []int{4, 4}, func(t *testing.T, f *fleet) {
				viewers := startObservers(f.regions[0][3])
				firstHost := makeHost(1)
				f.regions[0][0].AddHost(testShow, firstHost) // It is cut off, and so sends nothing.
				time.Sleep(4 * time.Second)
				second := f.regions[0][1].startHostAs(testShow, makeHost(secondToken))
				time.Sleep(absence)
				viewers.checkPlayback("second host", f.regions[0][1], 5*time.Second)
				returned := f.regions[1][2].startHostAs(testShow, makeReconnection(firstHost))
				time.Sleep(5 * time.Second)
				checkState(t, "first host", returned, origin.StateReplaced)
				checkState(t, "second host", second, origin.StateActive)
				viewers.checkPlayback("first host returned", f.regions[0][1], 100*time.Millisecond)
			})
		}
	}
}

func TestTokenThatWasReplacedWhileSilentWaits(t *testing.T) {
	runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
		f.regions[0][0].AddHost(testShow, makeHost(1))
		time.Sleep(4 * time.Second)
		f.regions[0][1].startHostAs(testShow, makeHost(2))
		time.Sleep(5 * time.Second)
		checkState(t, "first token", f.regions[0][0].startHostAs(testShow, makeHost(1)), origin.StateWaiting)
	})
}

func TestReplacedTokenWaitsForOneMinuteAcrossReconnections(t *testing.T) {
	for delay, expected := range map[time.Duration]origin.State{
		5 * time.Second: origin.StateWaiting, 30 * time.Second: origin.StateActive,
	} {
		runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
			f.regions[0][0].startHostAs(testShow, makeHost(1))
			time.Sleep(time.Second)
			secondHost := makeHost(2)
			second := f.regions[0][1].startHostAs(testShow, secondHost)
			time.Sleep(40 * time.Second)
			second.Close()
			time.Sleep(200 * time.Millisecond)
			f.regions[0][2].startHostAs(testShow, makeReconnection(secondHost))
			time.Sleep(delay)
			checkState(t, "first token", f.regions[0][0].startHostAs(testShow, makeHost(1)), expected)
		})
	}
}

func TestReplacedTokenBeyondAPartitionWinsOnlyAfterAMinute(t *testing.T) {
	for delay, expected := range map[time.Duration]origin.State{
		3 * time.Second: origin.StateActive, 70 * time.Second: origin.StateReplaced,
	} {
		runFleet(t, 3, []int{3, 3}, func(t *testing.T, f *fleet) {
			f.regions[0][0].startHostAs(testShow, makeHost(1))
			time.Sleep(time.Second)
			f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
			second := f.regions[1][0].startHostAs(testShow, makeHost(2))
			time.Sleep(delay)
			restarted := f.regions[0][0].startHostAs(testShow, makeHost(1))
			time.Sleep(10 * time.Second)
			f.isBlocked.Store(nil)
			time.Sleep(2 * origin.RemoteRefreshInterval)
			checkState(t, "second host", second, expected)
			if expected == origin.StateActive {
				checkState(t, "restarted host", restarted, origin.StateReplaced)
			}
		})
	}
}

func TestLeaderTakesTheShowBackFromAWaitingHost(t *testing.T) {
	for _, secondToken := range []byte{1, 2} {
		runFleet(t, 3, []int{4}, func(t *testing.T, f *fleet) {
			relays := f.regions[0]
			relays[0].startHostAs(testShow, makeHost(1))
			time.Sleep(time.Second)
			secondHost := makeHost(secondToken)
			second := relays[1].startHostAs(testShow, secondHost)
			time.Sleep(time.Second)
			waitingHost := makeHost(1)
			waiting := relays[0].startHostAs(testShow, waitingHost)
			time.Sleep(2 * time.Minute)
			waiting.Close()
			waiting = relays[2].startHostAs(testShow, makeReconnection(waitingHost))
			time.Sleep(5 * time.Second)
			checkState(t, "waiting host after its reconnection", waiting, origin.StateWaiting)
			second.Close()
			time.Sleep(time.Second)
			checkState(t, "waiting host without the leader", waiting, origin.StateActive)
			second = relays[3].startHostAs(testShow, makeReconnection(secondHost))
			time.Sleep(5 * time.Second)
			checkState(t, "leader", second, origin.StateActive)
			checkState(t, "waiting host", waiting, origin.StateReplaced)
		})
	}
}

func TestStandbyYieldsToAHostThatNeverStopped(t *testing.T) {
	runFleet(t, 3, []int{3, 3}, func(t *testing.T, f *fleet) {
		viewers := startObservers(f.regions[0][1], f.regions[1][1])
		host := f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		standby := f.regions[1][0].startHostAs(testShow, makeStandby(2))
		time.Sleep(5 * time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
		time.Sleep(3 * time.Second)
		checkState(t, "standby during the partition", standby, origin.StateActive)
		f.isBlocked.Store(nil)
		time.Sleep(2 * origin.RemoteRefreshInterval)
		checkState(t, "host", host, origin.StateActive)
		checkState(t, "standby", standby, origin.StateWaiting)
		viewers.checkPlayback("partition ended", f.regions[0][0], 2500*time.Millisecond)
	})
}

// An earlier host's announcement that has waited in a queue states an age at which that host would be the later one.
func TestDelayedAnnouncementDoesNotReorderHosts(t *testing.T) {
	runFleet(t, 3, []int{2, 1}, func(t *testing.T, f *fleet) {
		f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
		earlierOrigin, laterOrigin := f.regions[1][0], f.regions[0][0]
		earlierOrigin.startHostAs(testShow, makeHost(1))
		time.Sleep(2 * time.Second)
		later := laterOrigin.startHostAs(testShow, makeHost(2))
		// A dead record of a fast clock makes the earlier host raise its generation above the later one's.
		dead := earlierOrigin.directory.FindRecord(time.Now(), testShow)
		dead.Generation, dead.PositionLimit, dead.Ended = dead.Generation+60_000, dead.PositionLimit+60_000, true
		earlierOrigin.directory.Announce(dead)
		time.Sleep(time.Second)
		message, err := json.Marshal(earlierOrigin.directory.FindRecord(time.Now(), testShow))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		laterOrigin.handlers[membership.KindOriginAnswer](message)
		f.isBlocked.Store(nil)
		time.Sleep(2 * origin.RemoteRefreshInterval)
		checkState(t, "later host", later, origin.StateActive)
	})
}

// A new fleet has no record, like one whose relays have all restarted.
func TestTokenThatWasReplacedWithoutItsRecordWaits(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		for regionIndex := range 2 {
			runFleet(t, 3, []int{4, 4}, func(t *testing.T, f *fleet) {
				firstHost, firstRelay := makeHost(1), f.regions[regionIndex][0]
				f.isBlocked.Store(new(func(a, b *node) bool { return isPartitioned && a == firstRelay && b != firstRelay }))
				time.Sleep(time.Second)
				secondHost := makeHost(2)
				second := f.regions[0][1].startHostAs(testShow, secondHost)
				time.Sleep(time.Second)
				first := firstRelay.startHostAs(testShow, makeReconnection(firstHost))
				f.isBlocked.Store(nil)
				time.Sleep(2 * origin.RemoteRefreshInterval)
				checkState(t, "first host", first, origin.StateReplaced)
				for _, relay := range []*node{f.regions[0][2], f.regions[1][2]} {
					restarted := relay.startHostAs(testShow, makeHost(1))
					time.Sleep(2 * time.Second)
					checkState(t, "restarted first host", restarted, origin.StateWaiting)
					checkState(t, "second host", second, origin.StateActive)
					restarted.Close()
					second.Close()
					second = f.regions[0][3].startHostAs(testShow, makeReconnection(secondHost))
					time.Sleep(time.Second)
				}
				time.Sleep(time.Minute)
				checkState(t, "first token after a minute", firstRelay.startHostAs(testShow, makeHost(1)), origin.StateActive)
			})
		}
	}
}
