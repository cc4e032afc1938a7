package storesim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
)

var faultKinds = []string{"pause", "partition", "clock step", "reconnection", "full disk", "restart", "restart of all", "corrupt disk", "old disk", "empty disk", "two empty disks"}

// injectFault returns false if the fault model forbids the fault at this moment: an old or corrupt
// disk is undetectable, so no other disk may be damaged at the same time. Any number may be erased.
func (c *cluster) injectFault(kind string) bool {
	index, anyNode := c.random.IntN(store.ReplicaCount), c.random.IntN(simulatedNodeCount)
	node := &c.replicas[index]
	switch kind {
	case "pause":
		c.pauseEnds[anyNode] = c.Elapsed() + c.drawDuration(time.Second)
	case "partition":
		end := c.Elapsed() + c.drawDuration(time.Second)
		for other := range simulatedNodeCount {
			c.partitionEnd[anyNode][other], c.partitionEnd[other][anyNode] = pickRandom(c.random, 0, end), pickRandom(c.random, 0, end)
		}
	case "clock step":
		node.clockOffset = c.drawDuration(20*time.Second) - 10*time.Second
	case "reconnection":
		setReachable := func(isReachable bool) {
			c.updateClient(anyNode%simulatedClientCount, func(client *quorum.Quorum) { client.SetReachable(c.Now(), index, isReachable) })
		}
		setReachable(false)
		c.ScheduleEvent(c.drawDuration(100*time.Millisecond), func() { setReachable(true) })
	case "full disk":
		node.disk.failingOperation = 1 + c.random.IntN(4)
	case "restart":
		c.restartReplica(index)
	case "restart of all":
		for index := range store.ReplicaCount {
			c.restartReplica(index)
		}
	case "corrupt disk":
		corrupt := node.disk.copySyncedData()
		for _, segment := range corrupt.segments {
			zeroRandomRange(c.random, segment.data)
		}
		return c.replaceDisk(index, corrupt, damageOld, damageNone)
	case "old disk":
		backup := node.backup
		node.backup = node.disk.copySyncedData()
		return backup != nil && backup.mustReplay().State.Generation <= c.getLatestGeneration() && c.replaceDisk(index, backup, damageOld, damageNone)
	case "empty disk":
		return c.replaceDisk(index, &simulatedDisk{}, damageErased, damageNone)
	case "two empty disks":
		c.ScheduleEvent(c.drawDuration(100*time.Millisecond), func() {
			c.replaceDisk((index+1+c.random.IntN(2))%store.ReplicaCount, &simulatedDisk{}, damageErased, damageErased)
		})
		return c.replaceDisk(index, &simulatedDisk{}, damageErased, damageErased)
	}
	return true
}

func (c *cluster) replaceDisk(index int, replacement *simulatedDisk, damage, maxOtherDamage diskDamage) bool {
	if max(c.replicas[(index+1)%store.ReplicaCount].damage, c.replicas[(index+2)%store.ReplicaCount].damage) > maxOtherDamage {
		return false
	}
	c.restartReplica(index)
	c.replicas[index].disk, c.replicas[index].damage = replacement, damage
	return true
}

func (c *cluster) getLatestGeneration() (generation uint64) {
	for _, node := range c.replicas {
		generation = max(generation, node.disk.copySyncedData().mustReplay().State.Generation)
	}
	return generation
}

// defect removes one safety mechanism, to show that the simulation detects its absence. Defects act
// from outside, on messages and memory, so the product has no switch for them.
type defect string

const (
	defectNone                defect = ""
	defectMergesOnePeer       defect = "rule 1: merges only one peer"
	defectIgnoresIncarnations defect = "rule 2: clients ignore incarnations"
	defectReusesIncarnation   defect = "rule 2: incarnation comes from the replica's own disk"
	defectCopiesClaims        defect = "rule 3: takes claims from a peer"
	defectNoWatermark         defect = "keeps no watermark"
	defectKeepsGeneration     defect = "keeps the generation after two empty disks"
	defectRepliesBeforeFsync  defect = "replies before fsync"
)

func (d defect) alterMessage(receiver int, message []byte) []byte {
	switch kind, body := protocol.Kind(message[1]), message[protocol.PrefixSize:]; {
	case kind == protocol.KindResults && d == defectIgnoresIncarnations:
		state := protocol.DecodeState(body[1:])
		clear(state.Incarnations[:])
		copy(body[1:], protocol.AppendState(nil, state))
	case kind == protocol.KindPeerReply && d != defectNone:
		reply := protocol.DecodePeerReply(body)
		switch {
		case d == defectMergesOnePeer && reply.SenderIndex == (receiver+1)%store.ReplicaCount:
			reply.Records = nil
		case d == defectReusesIncarnation:
			reply.State.Incarnations[receiver] = 0
		case d == defectKeepsGeneration:
			reply.State.Generation = 1
		}
		return protocol.EncodePeerReply(reply)
	}
	return message
}

func copyClaims(target, source *replica.Replica) {
	if source == nil {
		return
	}
	records, _ := source.Table.AppendPage(nil, 0, math.MaxInt)
	for record := range slices.Chunk(records, protocol.RecordSize) {
		session, _ := protocol.DecodeRecord(record)
		original, _ := source.Table.FindEntry(session)
		if value, exists := target.Table.FindEntry(session); exists && value.RedeemedEpoch == original.RedeemedEpoch {
			value.Claim, value.Verdict = original.Claim, original.Verdict
			target.Table.PutEntry(session, value)
		}
	}
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
