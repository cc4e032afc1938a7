package consensus_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/consensus/consensustest"
)

// restartWithNames restarts the voters at the first addresses as a group of these names. The others stay as they are.
func (c *cluster) restartWithNames(names ...string) {
	c.configure = func(_ int, options *consensus.Options) {
		options.Voters, options.Names = c.addresses[:len(names)], names
	}
	for index := range names {
		c.restartVoter(index, nil)
	}
}

func TestGroupContinuesFromTheLastDiskAndDiscardsDisksThatReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.requireState(c.commitCommands(5))
		leader := c.requireLeader()
		survivor, other := c.listOthers(leader)[0], c.listOthers(leader)[1]
		c.isolateVoter(survivor)
		c.commitCommands(50)
		lostDisk := c.Disks[leader].Copy()
		c.restartVoter(leader, &consensustest.Disk{})
		c.restartVoter(other, &consensustest.Disk{})
		c.requireNoLeader()
		c.applied.Clear()
		c.cutLinks.Clear()
		state := c.commitCommands(1)
		if c.requireState(state); state.Count != 6 {
			t.Fatalf("the state is %+v, expected the survivor's 5 commands and a new one", state)
		}
		c.Kill(leader)
		c.Disks[leader] = lostDisk
		c.applied.Clear()
		c.Start(leader)
		time.Sleep(time.Millisecond)
		c.applied.Clear() // It has replayed the lost commands, but has answered nothing from them.
		c.requireState(state)
		if names, _ := lostDisk.List(); !slices.Contains(names, "discarded.voters.json") {
			t.Errorf("the returned disk has %v", names)
		}
	})
}

func TestBackupReplacesTheStateOfRunningVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		state := c.commitCommands(20)
		var backup bytes.Buffer
		if err := consensus.FetchSnapshot(t.Context(), c.GetVoter(1).Node.Client, c.addresses[c.requireLeader()], &backup); err != nil {
			t.Fatal(err)
		}
		c.requireState(c.commitCommands(200))
		c.Kill(2)
		before, _ := c.Disks[2].List()
		for size := range backup.Len() {
			if consensus.RestoreBackup(c.Disks[2], bytes.NewReader(backup.Bytes()[:size]), time.Now()) == nil {
				t.Fatalf("restored %d of %d bytes", size, backup.Len())
			}
		}
		if after, _ := c.Disks[2].List(); !slices.Equal(before, after) {
			t.Fatalf("a truncated backup changed the disk from %v to %v", before, after)
		}
		if err := consensus.RestoreBackup(c.Disks[2], bytes.NewReader(backup.Bytes()), time.Now()); err != nil {
			t.Fatal(err)
		}
		c.Start(2)
		c.requireState(state)
		c.applied.Clear()
		c.requireState(c.commitCommands(1))
	})
}

func TestListOfVotersChangesWithoutLossIfItKeepsAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5)
		c.requireState(c.commitCommands(100))
		c.isolateVoter(0)
		c.isolateVoter(1)
		time.Sleep(5 * time.Second)
		state := c.commitCommands(5)
		c.restartWithNames(c.addresses[:3]...)
		c.cutLinks.Clear()
		c.requireState(state, 0, 1, 2)
		if status := c.getStatus(3); status.Leader != "" {
			t.Fatalf("a removed voter has %+v", status)
		}
		state = c.commitCommands(5)
		c.Kill(3)
		c.Kill(4)
		c.Disks[3], c.Disks[4] = &consensustest.Disk{}, &consensustest.Disk{}
		c.restartWithNames(c.addresses[0], c.addresses[1], "renamed", "new/0", "new/1")
		c.requireState(state)
	})
}

func TestListWithoutAMajorityOfThePreviousOneNeedsTheOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		state := c.commitCommands(100)
		c.requireState(state)
		c.Kill(1)
		c.Kill(2)
		c.Disks[1], c.Disks[2] = &consensustest.Disk{}, &consensustest.Disk{}
		c.restartWithNames(c.addresses[0], "new/0", "new/1")
		if c.requireNoLeader(); !strings.Contains(c.getStatus(0).Problem, "liverelay shows recover") {
			t.Fatalf("the survivor has %+v", c.getStatus(0))
		}
		if err := consensus.AllowNewVoters(c.Disks[0]); err != nil {
			t.Fatal(err)
		}
		c.restartVoter(0, nil)
		c.requireState(state)
	})
}

func TestDiskOfALaterFormatIsRefusedAndKept(t *testing.T) {
	disk := &consensustest.Disk{}
	file, _ := disk.Create("voters.json")
	_, _ = file.Write([]byte(`{"format":2,"voters":["a"]}`))
	err := consensus.New(consensus.Options{Voters: []string{"a"}, Address: "a", Disk: disk}).Run(t.Context())
	if names, _ := disk.List(); err == nil || !strings.Contains(err.Error(), "format 2") || !slices.Equal(names, []string{"voters.json"}) {
		t.Errorf("Run returned %v, and left %v", err, names)
	}
}
