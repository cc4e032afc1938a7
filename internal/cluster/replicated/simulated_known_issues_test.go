package replicated_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Until a message has crossed, the other region sees the same as in a partition that continues.
func TestOtherRegionRefusesARevokedTokenAsSoonAsAPartitionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu", "us")
		member, endTime := d.regions[1].members[3], time.Now().Add(20*time.Second)
		d.partitionNodes(d.regions[0].listNodes(), d.regions[1].listNodes(), time.Until(endTime))
		time.Sleep(10 * time.Second)
		confirmer := d.regions[0].members[3]
		identity := confirmer.confirmRevocation()
		stopNodes(confirmer) // Its calls would otherwise arrive at the end of the partition.
		time.Sleep(time.Until(endTime))
		testtool.ExpectFailure(t, "after a partition, a region admits a revoked token until the entry arrives",
			member.checkRefusal(identity, 2*time.Second))
		time.Sleep(2 * time.Second)
		member.requireRevoked(identity, true)
	})
}

func TestErasedStoresWaitForAMemberThatIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu")
		holder, joiner := d.regions[0].members[3], d.regions[0].members[0]
		identity := holder.confirmRevocation()
		erased := omitNodes(d.listNodes(), holder)
		eraseNodes(erased...)
		d.partitionNodes([]*node{holder}, erased, 5*time.Second)
		startNodes(erased...)
		testtool.ExpectFailure(t, "erased stores are ready before a late member has refilled them",
			joiner.checkRefusal(identity, 5*time.Second))
		time.Sleep(15 * time.Second)
		joiner.requireRevoked(identity, true)
	})
}

func TestSilenceOfAllOtherNodesInterruptsNoAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu")
		member := d.regions[0].members[3]
		list := member.process.Load().revocations
		requireWholeLogs(t, 0, 0, member)
		d.partitionNodes([]*node{member}, omitNodes(d.listNodes(), member), time.Hour)
		const sampleInterval = 10 * time.Millisecond
		var refusalDuration time.Duration
		var violation error
		for range 20 * time.Second / sampleInterval {
			if time.Sleep(sampleInterval); !list.IsCurrent() {
				refusalDuration += sampleInterval
				violation = fmt.Errorf("the member admits nobody for %v", refusalDuration)
			}
		}
		testtool.ExpectFailure(t, "a relay whose calls all time out refuses valid joins", violation)
		requireWholeLogs(t, 0, 0, member)
	})
}
