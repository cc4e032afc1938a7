package replicated_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The ends of 20,000 shows are about 20 writes a second, from different gateways.
func TestPollsDoNotGrowWithTheWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, 1, "eu", "us", "asia")
		const writeCount, writeInterval = 200, 50 * time.Millisecond
		d.callCount.Store(0)
		var writes sync.WaitGroup
		for index := range writeCount {
			writer := d.regions[index%len(d.regions)].members[index%memberCount]
			writes.Go(func() {
				if _, _, err := writer.process.Load().revokeSubject(fmt.Sprint("user-", index)); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(writeInterval)
		}
		writes.Wait()
		// A write itself calls each member once, and its region's stores twice.
		const writeCallCount, maxOtherCallCount = 3*memberCount - 1 + 2*storeCount, 25
		if otherCallCount := d.callCount.Load()/writeCount - writeCallCount; otherCallCount > maxOtherCallCount {
			t.Errorf("%d polls and pushes per write, expected at most %d", otherCallCount, maxOtherCallCount)
		}
	})
}
