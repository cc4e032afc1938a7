package storesim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
)

const (
	simulatedClientCount = 3
	simulatedNodeCount   = store.ReplicaCount + simulatedClientCount
)

var (
	simulationStart  = time.Unix(1_800_000_000, 0)
	simulationLimits = replica.Limits{BucketCount: 4, MaxResumedCount: replica.DefaultLimits.MaxResumedCount, MaxSessionCount: 1000, PageSize: 12 * protocol.RecordSize, CompactionStepSize: protocol.RecordSize, MinCompactionSize: 8 * protocol.RecordSize}
)

// networkFaults are probabilities per message.
type networkFaults struct{ loss, duplication, longDelay float64 }

const maxMessageDelay = 2 * time.Second

// diskDamage is a loss of durable data from which a replica has not yet recovered.
type diskDamage int

const (
	damageNone diskDamage = iota
	damageErased
	damageOld
)

type simulatedReplica struct {
	core        *replica.Replica // Nil while the process is down.
	disk        *simulatedDisk
	writing     *replica.Commit
	backup      *simulatedDisk
	damage      diskDamage
	clockOffset time.Duration
}

// cluster drives the real replica and quorum code in virtual time, as Server and Client do
// in real time. The replicas are the first nodes, and the clients the rest.
type cluster struct {
	random *rand.Rand
	defect defect
	*virtualtime.Scheduler
	err error

	replicas     [store.ReplicaCount]simulatedReplica
	clients      [simulatedClientCount]*quorum.Quorum
	pauseEnds    [simulatedNodeCount]time.Duration
	partitionEnd [simulatedNodeCount][simulatedNodeCount]time.Duration // By sender and receiver.
	linkDelays   [simulatedNodeCount][simulatedNodeCount]time.Duration

	clientFaults, peerFaults networkFaults
	maxFsyncDuration         time.Duration
}

func newCluster(random *rand.Rand, injected defect, timeout time.Duration) *cluster {
	c := &cluster{random: random, defect: injected, maxFsyncDuration: time.Millisecond}
	c.Scheduler = virtualtime.New(simulationStart)
	for index := range c.replicas {
		c.replicas[index].disk = &simulatedDisk{}
		c.startReplica(index)
	}
	for clientIndex := range c.clients {
		c.clients[clientIndex] = quorum.New(timeout, random.Uint64, func(replicaIndex int, message []byte) {
			c.sendRequest(store.ReplicaCount+clientIndex, replicaIndex, message, func(reply []byte) {
				c.updateClient(clientIndex, func(client *quorum.Quorum) { c.recordError(client.HandleResults(c.Now(), replicaIndex, reply)) })
			})
		})
	}
	return c
}

func (c *cluster) recordError(err error) {
	if err != nil {
		c.err = errors.Join(c.err, err)
	}
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

// scheduleOnNode postpones run while the node is paused.
func (c *cluster) scheduleOnNode(node int, delay time.Duration, run func()) {
	c.ScheduleEvent(delay, func() {
		if c.Elapsed() < c.pauseEnds[node] {
			c.scheduleOnNode(node, c.pauseEnds[node]-c.Elapsed(), run)
		} else {
			run()
		}
	})
}

func (c *cluster) advanceTime(duration time.Duration) {
	c.AdvanceTime(duration)
	c.recordError(c.Err())
}

func (c *cluster) transmitMessage(sender, receiver int, message []byte, deliver func([]byte)) {
	faults := c.clientFaults
	if sender < store.ReplicaCount && receiver < store.ReplicaCount {
		faults = c.peerFaults
	}
	message = c.defect.alterMessage(receiver, slices.Clone(message))
	for isCopy := false; !isCopy || c.random.Float64() < faults.duplication; isCopy = true {
		delay := c.linkDelays[sender][receiver] + c.drawDuration(2*time.Millisecond)
		if c.random.Float64() < faults.longDelay {
			delay = c.drawDuration(maxMessageDelay >> c.random.IntN(4))
		}
		if c.random.Float64() >= faults.loss && c.Elapsed() >= c.partitionEnd[sender][receiver] {
			c.scheduleOnNode(receiver, delay, func() { deliver(message) })
		}
	}
}

// sendRequest delivers to whichever process runs at that time, which is weaker than a TCP connection.
func (c *cluster) sendRequest(sender, replicaIndex int, request []byte, handleReply func([]byte)) {
	c.transmitMessage(sender, replicaIndex, request, func(request []byte) {
		if core := c.replicas[replicaIndex].core; core != nil {
			c.recordError(core.HandleRequest(request, func(reply []byte) { c.transmitMessage(replicaIndex, sender, reply, handleReply) }))
			c.startCommit(replicaIndex)
		}
	})
}

func (c *cluster) updateClient(clientIndex int, update func(*quorum.Quorum)) {
	client := c.clients[clientIndex]
	previousTimeout := client.NextTimeout()
	update(client)
	if next := client.NextTimeout(); !next.IsZero() && !next.Equal(previousTimeout) {
		c.scheduleOnNode(store.ReplicaCount+clientIndex, max(0, next.Sub(c.Now())), func() {
			c.updateClient(clientIndex, func(client *quorum.Quorum) { client.HandleTimeout(c.Now()) })
		})
	}
	completions := client.Completions
	client.Completions = nil
	for _, done := range completions {
		done.RunCallback()
	}
}

func (c *cluster) startReplica(index int) {
	node := &c.replicas[index]
	node.disk.failingOperation = 0
	core := replica.New(replica.Config{Index: index, DrawRandom: c.random.Uint64, SendToPeer: func(peerIndex int, message []byte) {
		c.sendRequest(index, peerIndex, message, func(reply []byte) {
			if node.core != nil {
				wasVoting := node.core.Phase == replica.PhaseVoting
				c.recordError(node.core.HandlePeerReply(c.Now().Add(node.clockOffset), peerIndex, reply))
				if c.defect == defectCopiesClaims && !wasVoting {
					copyClaims(node.core, c.replicas[peerIndex].core)
				}
				c.startCommit(index)
			}
		})
	}}, node.disk.mustReplay().Ledger)
	node.core = core
	var runTick func()
	runTick = func() {
		if node.core == core {
			core.HandleTick(c.Now().Add(node.clockOffset))
			if c.defect == defectNoWatermark {
				core.State.Watermark = 0
			}
			c.startCommit(index)
			c.scheduleOnNode(index, replica.TickInterval, runTick)
		}
	}
	c.scheduleOnNode(index, c.drawDuration(replica.TickInterval), runTick)
}

func (c *cluster) startCommit(index int) {
	node := &c.replicas[index]
	if node.writing != nil || !node.core.HasPendingCommit() {
		return
	}
	taken, isVoting := node.core.TakeCommit(), node.core.Phase == replica.PhaseVoting
	if len(taken.Records) == 0 && taken.State == nil && !taken.RemovesOldSegments {
		taken.SendReplies()
		return
	}
	if c.defect == defectRepliesBeforeFsync {
		taken.SendReplies()
	}
	writing := new(taken)
	node.writing = writing
	c.scheduleOnNode(index, c.drawDuration(c.maxFsyncDuration), func() {
		if node.writing != writing {
			return
		}
		node.writing = nil
		if writing.WriteToDisk(node.disk) != nil {
			c.restartReplica(index)
			return
		}
		if isVoting {
			node.damage = damageNone
		}
		writing.SendReplies()
		c.startCommit(index)
	})
}

// killReplica interrupts the commit in progress at a random disk operation.
func (c *cluster) killReplica(index int) {
	node := &c.replicas[index]
	if node.writing != nil {
		node.disk.failingOperation = 1 + c.random.IntN(5)
		_ = node.writing.WriteToDisk(node.disk)
	}
	node.core, node.writing = nil, nil
	if c.random.IntN(2) == 0 {
		node.disk.losePower(c.random)
	}
}

func (c *cluster) restartReplica(index int) {
	if c.replicas[index].core != nil {
		c.killReplica(index)
		c.ScheduleEvent(c.drawDuration(400*time.Millisecond>>c.random.IntN(6)), func() { c.startReplica(index) })
	}
}
