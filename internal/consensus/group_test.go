package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/consensus/consensustest"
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

// listOthers returns the indexes of the voters but one.
func (c *cluster) listOthers(excluded int) (indexes []int) {
	for index := range c.addresses {
		if index != excluded {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *cluster) restartVoter(index int, disk *consensustest.Disk) {
	if c.Kill(index); disk != nil {
		c.Disks[index] = disk
	}
	c.Start(index)
}

func (c *cluster) requireNoLeader() {
	c.t.Helper()
	time.Sleep(3 * time.Second)
	if index := c.WaitForLeader(20 * time.Second); index >= 0 {
		c.t.Fatalf("voter %d leads: %+v", index, c.getStatus(index))
	}
}

// badDisks make a voter's next disk from an earlier copy and the present one.
var badDisks = map[string]func(earlier, present *consensustest.Disk) *consensustest.Disk{
	"empty": func(_, _ *consensustest.Disk) *consensustest.Disk { return &consensustest.Disk{} },
	"old":   func(earlier, _ *consensustest.Disk) *consensustest.Disk { return earlier },
	"damaged": func(_, present *consensustest.Disk) *consensustest.Disk {
		names, _ := present.List()
		for _, name := range names {
			present.FlipBit(name, 45)
		}
		return present
	},
}

// The last commands are on two disks. One of them forgets, and the other is dead.
func TestVoterWithBadDiskDoesNotElectALogThatLacksConfirmedCommands(t *testing.T) {
	for name, makeDisk := range badDisks {
		for _, commandCount := range []int{2, 200} {
			t.Run(fmt.Sprint(name, commandCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, 3)
					c.requireState(c.commitCommands(commandCount))
					leader := c.requireLeader()
					forgetful, lagging := c.listOthers(leader)[0], c.listOthers(leader)[1]
					earlier := c.Disks[forgetful].Copy()
					c.isolateVoter(lagging)
					state := c.commitCommands(commandCount)
					c.Kill(leader)
					c.restartVoter(forgetful, makeDisk(earlier, c.Disks[forgetful].Copy()))
					c.cutLinks.Clear()
					c.requireNoLeader()
					c.Start(leader)
					c.requireState(state)
				})
			})
		}
	}
}

func TestVoterWithBadDiskCatchesUpWithoutAnElection(t *testing.T) {
	for name, makeDisk := range badDisks {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 5)
				c.commitCommands(10)
				leader := c.requireLeader()
				before, _ := c.GetVoter(leader).Group.GetLeader()
				others := c.listOthers(leader)
				earlier := c.Disks[others[0]].Copy()
				state := c.commitCommands(200)
				c.Kill(others[3])
				c.restartVoter(others[0], makeDisk(earlier, c.Disks[others[0]].Copy()))
				c.requireState(state, others[:3]...)
				if after, _ := c.GetVoter(leader).Group.GetLeader(); after != before {
					t.Errorf("the leader changed from %+v to %+v", before, after)
				}
			})
		})
	}
}

func TestLeadersDeathStopsCommitsForLessThanThreeSeconds(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5)
		c.commitCommands(1)
		c.Kill(c.requireLeader())
		startTime := time.Now()
		if c.commitCommands(1); time.Since(startTime) > 3*time.Second {
			t.Errorf("commits stopped for %v", time.Since(startTime))
		}
	})
}

func TestTransferCompletesPendingCommandsAndNeedsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.requireState(c.commitCommands(1))
		leader, result := c.requireLeader(), make(chan error, 1)
		c.GetVoter(leader).Group.Submit([]byte("pending"), func(_ any, err error) { result <- err })
		startTime := time.Now()
		c.GetVoter(leader).Group.TransferLeadership(t.Context())
		c.Kill(leader)
		if state, err := c.commitCommands(1), <-result; err != nil || state.Count != 3 || time.Since(startTime) > 600*time.Millisecond {
			t.Errorf("after %v, the state is %+v and the pending command has the error %v", time.Since(startTime), state, err)
		}
	})
}

func TestIsolatedLeaderConfirmsNothingAndRefusesEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader := c.GetVoter(c.requireLeader()).Group
		c.isolateVoter(c.requireLeader())
		results := make(chan error, 9)
		for range cap(results) {
			leader.Submit(make([]byte, 1e6), func(_ any, err error) { results <- err })
		}
		if err := <-results; !errors.Is(err, consensus.ErrOverloaded) {
			t.Errorf("the ninth megabyte got %v", err)
		}
		if err := leader.ReadIndex(t.Context()); !errors.Is(err, consensus.ErrNotLeader) {
			t.Errorf("the read got %v", err)
		}
		for range cap(results) - 1 {
			if err := <-results; !errors.Is(err, consensus.ErrOutcomeUnknown) {
				t.Errorf("a pending command got %v", err)
			}
		}
		if _, err := leader.Propose(t.Context(), nil); !errors.Is(err, consensus.ErrNotLeader) || leader.GetStatus().PendingSize != 0 {
			t.Errorf("a later command got %v, with the status %+v", err, leader.GetStatus())
		}
	})
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.requireState(c.commitCommands(1))
		stalled := c.requireLeader()
		c.Disks[stalled].SyncDuration.Store(int64(30 * time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if _, err := c.GetVoter(stalled).Group.Propose(ctx, nil); !errors.Is(err, consensus.ErrOutcomeUnknown) {
			t.Fatalf("the command got %v", err)
		}
		c.commitCommands(1)
	})
}

func TestPanicInApplyStopsOnlyTheVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader := c.requireLeader()
		_, err := c.GetVoter(leader).Group.Propose(t.Context(), []byte("panic"))
		time.Sleep(time.Second)
		status := c.getStatus(leader)
		if !errors.Is(err, consensus.ErrOutcomeUnknown) || status.State != consensus.StateStopped || status.Problem != "panic: bug in Apply" {
			t.Errorf("the command got %v, and the status is %+v", err, status)
		}
	})
}

func TestWriteErrorStopsOnlyTheVoter(t *testing.T) {
	for _, isLeader := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 3)
			leader := c.requireLeader()
			failed := leader
			if !isLeader {
				failed = c.listOthers(leader)[0]
			}
			c.Disks[failed].LosePower()
			_, _ = c.GetVoter(leader).Group.Propose(t.Context(), []byte("first write")) // The two others may commit it.
			time.Sleep(3 * time.Second)
			if status := c.getStatus(failed); status.State != consensus.StateStopped || !strings.Contains(status.Problem, "lost power") {
				t.Errorf("isLeader = %t: status = %+v, expected a stop that names the disk's error", isLeader, status)
			}
			c.commitCommands(1)
		})
	}
}

func TestCommonVersionRisesWithTheLastVoterAndThenExcludesOlderOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.configure = func(_ int, options *consensus.Options) { options.Version = 2 }
		for index := range 3 {
			c.requireState(c.commitCommands(1))
			if version := c.GetVoter(c.requireLeader()).Group.GetCommonVersion(); version != 1 {
				t.Fatalf("the common version is %d after %d upgrades", version, index)
			}
			c.restartVoter(index, nil)
			time.Sleep(10 * time.Second)
		}
		c.requireState(c.commitCommands(1))
		c.configure = nil
		downgraded := c.requireLeader()
		c.restartVoter(downgraded, nil)
		time.Sleep(10 * time.Second)
		version, status := c.GetVoter(c.requireLeader()).Group.GetCommonVersion(), c.getStatus(downgraded)
		if version != 2 || !strings.Contains(status.Problem, "upgrade this node") {
			t.Errorf("the common version is %d, and the downgraded voter has %+v", version, status)
		}
	})
}

func TestDiskStaysBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.commitCommands(2000)
		if names, _ := c.Disks[0].List(); len(names) > 10 || c.getStatus(0).SnapshotCount < 10 {
			t.Errorf("the disk has %v, and the status is %+v", names, c.getStatus(0))
		}
	})
}

func TestNoDamagedByteOfTheLogReachesTheStateMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.commitCommands(3)
		intact := c.Disks[0].Copy()
		for offset := range 300 {
			damaged := intact.Copy()
			damaged.FlipBit("log.0000000000000001", offset)
			c.restartVoter(0, damaged)
			c.requireLeader() // Apply compares each state with the first run's.
		}
	})
}

func TestCommandIsOnAMajorityOfDisksWhenItIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		for _, disk := range c.Disks {
			disk.SyncDuration.Store(int64(300 * time.Millisecond))
		}
		state := c.commitCommands(1)
		for index := range 3 {
			c.restartVoter(index, nil)
		}
		c.requireState(state)
	})
}

func TestNewLeaderHasAppliedACommitThatOnlyItsPredecessorKnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.requireState(c.commitCommands(1))
		previous := c.requireLeader()
		time.AfterFunc(oneWayDelay*3/2, func() { c.isolateVoter(previous) }) // The acknowledgments are in flight.
		expected := c.commitCommands(1)
		c.Kill(previous)
		if state := getState(c.GetVoter(c.requireLeader())); state != expected {
			t.Errorf("the new leader has %+v, expected %+v", state, expected)
		}
	})
}
