package consensus_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFirstStartNeedsNoCommandAndACommitTakesOneRoundTrip(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		synctest.Test(t, func(t *testing.T) {
			startTime, c := time.Now(), startCluster(t, voterCount)
			if c.requireLeader(); time.Since(startTime) > time.Second {
				t.Errorf("the first election took %v", time.Since(startTime))
			}
			time.Sleep(time.Second)
			startTime = time.Now()
			if c.commitCommands(1); time.Since(startTime) > 2*oneWayDelay {
				t.Errorf("a commit took %v", time.Since(startTime))
			}
			c.requireState(c.commitCommands(200))
		})
	}
}

func TestPowerLossOfAllVotersLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		for _, count := range []int{1, 30, 300} {
			state := c.commitCommands(count)
			for index := range 3 {
				c.Kill(index)
			}
			for index := range 3 {
				c.Start(index)
			}
			c.requireState(state)
		}
	})
}
