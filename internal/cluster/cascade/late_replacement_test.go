package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// replaceHostBeyondPartition starts token 2 in region 1 during a partition, and returns its host after that partition.
// If isEncoderRestarted, first stops 3 s later, and token 1 connects again in region 0.
func (f *fleet) replaceHostBeyondPartition(
	first *origin.Publication, duration time.Duration, isEncoderRestarted bool,
) *origin.Publication {
	f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
	leader := f.regions[1][0].startHostAs(testShow, makeHost(2))
	time.Sleep(3 * time.Second)
	if isEncoderRestarted {
		first.Close()
		f.regions[0][0].startHostAs(testShow, makeHost(1))
	}
	time.Sleep(duration)
	f.isBlocked.Store(nil)
	time.Sleep(2 * origin.RemoteRefreshInterval)
	return leader
}

func checkActive(publication *origin.Publication) error {
	if state := publication.State(); state != origin.StateActive {
		return fmt.Errorf("state = %d, expected %d", state, origin.StateActive)
	}
	return nil
}

func TestReplacedEncoderWaitsAfterALongPartition(t *testing.T) {
	for _, isEncoderRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isEncoderRestarted), func(t *testing.T) {
			runFleet(t, 3, []int{3, 3}, func(t *testing.T, f *fleet) {
				first := f.regions[0][0].startHostAs(testShow, makeHost(1))
				time.Sleep(time.Second)
				leader := f.replaceHostBeyondPartition(first, 65*time.Second, isEncoderRestarted)
				reconnected := f.regions[0][0].startHostAs(testShow, makeHost(1))
				time.Sleep(origin.RemoteRefreshInterval)
				checkState(t, "leader", leader, origin.StateActive)
				checkState(t, "reconnected encoder", reconnected, origin.StateWaiting)
				time.Sleep(time.Minute)
				checkState(t, "token 1 after a minute", f.regions[0][1].startHostAs(testShow, makeHost(1)), origin.StateActive)
			})
		})
	}
}

func TestReusedTokenBeyondAPartitionOutranksARestartedEncoder(t *testing.T) {
	runFleet(t, 3, []int{3, 3}, func(t *testing.T, f *fleet) {
		f.regions[1][0].startHostAs(testShow, makeHost(2))
		time.Sleep(time.Second)
		first := f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(65 * time.Second)
		checkState(t, "leader", f.replaceHostBeyondPartition(first, 10*time.Second, true), origin.StateActive)
	})
}

func TestReplacedTokenTakesOverFromAnOriginOfVersion030AfterAMinute(t *testing.T) {
	runFleet(t, 3, []int{1, 1}, func(t *testing.T, f *fleet) {
		relay := f.regions[0][0]
		relay.startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a != b }))
		relay.startHostAs(testShow, makeHost(2))
		time.Sleep(origin.RemoteRefreshInterval)
		relay.mutex.Lock()
		record := relay.feeds[feedKey{show: testShow}].source.Record()
		record.Host = new(*record.Host)
		record.Host.Order = origin.HostOrder{} // 0.3.0 has no such field.
		relay.mutex.Unlock()
		time.Sleep(2 * origin.RemoteRefreshInterval)
		f.isBlocked.Store(nil)
		time.Sleep(time.Minute)
		returned := f.regions[1][0].startHostAs(testShow, makeHost(1))
		time.Sleep(origin.RemoteRefreshInterval)
		testtool.ExpectFailure(t, "the tokens in a record of 0.3.0 always count as just replaced", checkActive(returned))
	})
}

func TestHostThatStartsLateInAPartitionOutranksARestartedEncoder(t *testing.T) {
	runFleet(t, 3, []int{3, 3}, func(t *testing.T, f *fleet) {
		first := f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
		time.Sleep(2 * origin.RecordLifetime)
		checkState(t, "leader", f.replaceHostBeyondPartition(first, 10*time.Second, true), origin.StateActive)
	})
}

func TestReconnectionBeyondAPartitionDoesNotReplaceTheTokenOfAnExpiredRecord(t *testing.T) {
	runFleet(t, 3, []int{1, 1}, func(t *testing.T, f *fleet) {
		relay := f.regions[0][0]
		first := relay.startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a != b }))
		first.Close()
		time.Sleep(2 * origin.RecordLifetime)
		second := makeHost(2)
		relay.startHostAs(testShow, second)
		time.Sleep(time.Second)
		leader := relay.startHostAs(testShow, makeHost(1))
		time.Sleep(10 * time.Second)
		second.PreviousID, second.OfferTime = second.ID(), time.Now()
		f.regions[1][0].startHostAs(testShow, second)
		time.Sleep(3 * time.Second)
		f.isBlocked.Store(nil)
		time.Sleep(2 * origin.RemoteRefreshInterval)
		checkState(t, "leader", leader, origin.StateActive)
	})
}

func TestTokenOfAHostThatHasLeftDoesNotCountAsReplaced(t *testing.T) {
	runFleet(t, 3, []int{1, 1}, func(t *testing.T, f *fleet) {
		first := f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		first.Close()
		time.Sleep(2 * origin.RecordLifetime)
		f.regions[1][0].startHostAs(testShow, makeHost(2))
		time.Sleep(time.Second)
		checkState(t, "token 1", f.regions[1][0].startHostAs(testShow, makeHost(1)), origin.StateActive)
	})
}

func TestSecondHostOfAShowThatStartsInAPartitionOutranksARestartedEncoder(t *testing.T) {
	runFleet(t, 3, []int{1, 1}, func(t *testing.T, f *fleet) {
		f.isBlocked.Store(new(func(a, b *node) bool { return a != b }))
		first := f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(10 * time.Second)
		leader := f.replaceHostBeyondPartition(first, 10*time.Second, true)
		checkState(t, "leader", leader, origin.StateActive)
		f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(origin.RemoteRefreshInterval)
		checkState(t, "leader after the encoder's reconnection", leader, origin.StateActive)
	})
}

// checkWinnerOfPartition starts or restarts the encoder of each of regionIndexes, interval apart, during a partition.
func checkWinnerOfPartition(t *testing.T, regionIndexes []int, interval time.Duration, expectedIndex int) (err error) {
	runFleet(t, 3, []int{1, 1}, func(_ *testing.T, f *fleet) {
		f.isBlocked.Store(new(func(a, b *node) bool { return a != b }))
		var hosts [2]*origin.Publication
		for _, index := range regionIndexes {
			if hosts[index] != nil {
				hosts[index].Close()
			}
			hosts[index] = f.regions[index][0].startHostAs(testShow, []origin.Host{makeHost(1), makeHost(2)}[index])
			time.Sleep(interval)
		}
		f.isBlocked.Store(nil)
		time.Sleep(2 * origin.RemoteRefreshInterval)
		err = checkActive(hosts[expectedIndex])
	})
	return err
}

func TestSecondHostWinsAfterBothEncodersRestartInAPartition(t *testing.T) {
	if err := checkWinnerOfPartition(t, []int{0, 1, 0, 1}, 10*time.Second, 1); err != nil {
		t.Error(err)
	}
}

func TestFirstEncoderWinsIfItRestartsAfterAMinuteInAPartition(t *testing.T) {
	if err := checkWinnerOfPartition(t, []int{0, 1, 0}, 65*time.Second, 0); err != nil {
		t.Error(err)
	}
}

func TestSecondHostOutranksAnEncoderThatRestartsTwiceInAPartition(t *testing.T) {
	testtool.ExpectFailure(t, "a record describes only one preceding connection",
		checkWinnerOfPartition(t, []int{0, 1, 0, 0}, 10*time.Second, 1))
}

func TestTokenOfAShowThatEndedWithItsRelayDoesNotCountAsReplaced(t *testing.T) {
	runFleet(t, 3, []int{1, 1}, func(t *testing.T, f *fleet) {
		f.regions[0][0].startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a != b }))
		time.Sleep(2 * time.Minute)
		f.regions[1][0].startHostAs(testShow, makeHost(2))
		time.Sleep(time.Second)
		testtool.ExpectFailure(t, "the token of an expired record counts as replaced",
			checkActive(f.regions[1][0].startHostAs(testShow, makeHost(1))))
	})
}
