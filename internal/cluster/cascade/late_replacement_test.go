package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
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
