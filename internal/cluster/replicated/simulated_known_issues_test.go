package replicated_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestOtherRegionRefusesARevokedTokenAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu", "us")
		member := d.regions[1].members[3]
		identity := d.regions[0].members[0].confirmRevocation()
		testtool.ExpectFailure(t, "another region admits a revoked token until the entry arrives",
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
