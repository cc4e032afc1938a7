package store

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	simulatedClientCount = 3
	maxPendingEventCount = 100_000
	simulatedNodeCount   = ReplicaCount + simulatedClientCount
)

var (
	simulationStart  = time.Unix(1_800_000_000, 0)
	simulationLimits = replicaLimits{bucketCount: 4, maxResumedCount: defaultLimits.maxResumedCount, maxSessionCount: 1000, pageSize: 12 * recordSize, compactionStepSize: recordSize, minCompactionSize: 8 * recordSize}
)

type event struct {
	time time.Duration
	run  func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(a, b int) bool { return q[a].time < q[b].time }
func (q eventQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *eventQueue) Push(value any)    { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any          { *q = (*q)[:len(*q)-1]; return nil }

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
	core        *replica // Nil while the process is down.
	disk        *simulatedDisk
	writing     *commit
	backup      *simulatedDisk
	damage      diskDamage
	clockOffset time.Duration
}

// simulatedCluster drives the real replica and quorum code in virtual time, as Server and Client do
// in real time. The replicas are the first nodes, and the clients the rest.
type simulatedCluster struct {
	random *rand.Rand
	defect defect
	now    time.Duration
	events eventQueue
	err    error

	replicas     [ReplicaCount]simulatedReplica
	clients      [simulatedClientCount]*quorum
	pauseEnds    [simulatedNodeCount]time.Duration
	partitionEnd [simulatedNodeCount][simulatedNodeCount]time.Duration // By sender and receiver.
	linkDelays   [simulatedNodeCount][simulatedNodeCount]time.Duration

	clientFaults, peerFaults networkFaults
	maxFsyncDuration         time.Duration
}

func newSimulatedCluster(random *rand.Rand, injected defect, timeout time.Duration) *simulatedCluster {
	c := &simulatedCluster{random: random, defect: injected, maxFsyncDuration: time.Millisecond}
	for index := range c.replicas {
		c.replicas[index].disk = &simulatedDisk{}
		c.startReplica(index)
	}
	for clientIndex := range c.clients {
		c.clients[clientIndex] = newQuorum(timeout, random.Uint64, func(replicaIndex int, message []byte) {
			c.sendRequest(ReplicaCount+clientIndex, replicaIndex, message, func(reply []byte) {
				c.updateClient(clientIndex, func(client *quorum) { c.recordError(client.handleResults(c.getTime(), replicaIndex, reply)) })
			})
		})
	}
	return c
}

func (c *simulatedCluster) recordError(err error) {
	if err != nil {
		c.err = errors.Join(c.err, err)
	}
}

func (c *simulatedCluster) getTime() time.Time { return simulationStart.Add(c.now) }

func (c *simulatedCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *simulatedCluster) scheduleEvent(delay time.Duration, run func()) {
	heap.Push(&c.events, event{c.now + delay, run})
}

// scheduleOnNode postpones run while the node is paused.
func (c *simulatedCluster) scheduleOnNode(node int, delay time.Duration, run func()) {
	c.scheduleEvent(delay, func() {
		if c.now < c.pauseEnds[node] {
			c.scheduleOnNode(node, c.pauseEnds[node]-c.now, run)
		} else {
			run()
		}
	})
}

func (c *simulatedCluster) advanceTime(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[0].time <= end {
		if len(c.events) > maxPendingEventCount {
			c.recordError(fmt.Errorf("over %d events are pending at %v: messages multiply without bound", maxPendingEventCount, c.now))
			c.events = nil
			break
		}
		next := c.events[0]
		heap.Pop(&c.events)
		c.now = next.time
		next.run()
	}
	c.now = end
}

func (c *simulatedCluster) transmitMessage(sender, receiver int, message []byte, deliver func([]byte)) {
	faults := c.clientFaults
	if sender < ReplicaCount && receiver < ReplicaCount {
		faults = c.peerFaults
	}
	message = c.defect.alterMessage(receiver, slices.Clone(message))
	for isCopy := false; !isCopy || c.random.Float64() < faults.duplication; isCopy = true {
		delay := c.linkDelays[sender][receiver] + c.drawDuration(2*time.Millisecond)
		if c.random.Float64() < faults.longDelay {
			delay = c.drawDuration(maxMessageDelay >> c.random.IntN(4))
		}
		if c.random.Float64() >= faults.loss && c.now >= c.partitionEnd[sender][receiver] {
			c.scheduleOnNode(receiver, delay, func() { deliver(message) })
		}
	}
}

// sendRequest delivers to whichever process runs at that time, which is weaker than a TCP connection.
func (c *simulatedCluster) sendRequest(sender, replicaIndex int, request []byte, handleReply func([]byte)) {
	c.transmitMessage(sender, replicaIndex, request, func(request []byte) {
		if core := c.replicas[replicaIndex].core; core != nil {
			c.recordError(core.handleRequest(request, func(reply []byte) { c.transmitMessage(replicaIndex, sender, reply, handleReply) }))
			c.startCommit(replicaIndex)
		}
	})
}

func (c *simulatedCluster) updateClient(clientIndex int, update func(*quorum)) {
	client := c.clients[clientIndex]
	previousTimeout := client.getNextTimeout()
	update(client)
	if next := client.getNextTimeout(); !next.IsZero() && !next.Equal(previousTimeout) {
		c.scheduleOnNode(ReplicaCount+clientIndex, max(0, next.Sub(c.getTime())), func() {
			c.updateClient(clientIndex, func(client *quorum) { client.handleTimeout(c.getTime()) })
		})
	}
	completions := client.completions
	client.completions = nil
	for _, done := range completions {
		done.runCallback()
	}
}

func (c *simulatedCluster) startReplica(index int) {
	node := &c.replicas[index]
	node.disk.failingOperation = 0
	core := newReplica(replicaConfig{index: index, limits: simulationLimits, drawRandom: c.random.Uint64, sendToPeer: func(peerIndex int, message []byte) {
		c.sendRequest(index, peerIndex, message, func(reply []byte) {
			if node.core != nil {
				wasVoting := node.core.phase == phaseVoting
				c.recordError(node.core.handlePeerReply(c.getTime().Add(node.clockOffset), peerIndex, reply))
				if c.defect == defectCopiesClaims && !wasVoting {
					copyClaims(node.core, c.replicas[peerIndex].core)
				}
				c.startCommit(index)
			}
		})
	}}, node.disk.mustReplay())
	node.core = core
	var runTick func()
	runTick = func() {
		if node.core == core {
			core.handleTick(c.getTime().Add(node.clockOffset))
			if c.defect == defectNoWatermark {
				core.state.watermark = 0
			}
			c.startCommit(index)
			c.scheduleOnNode(index, tickInterval, runTick)
		}
	}
	c.scheduleOnNode(index, c.drawDuration(tickInterval), runTick)
}

func (c *simulatedCluster) startCommit(index int) {
	node := &c.replicas[index]
	if node.writing != nil || !node.core.hasPendingCommit() {
		return
	}
	taken, isVoting := node.core.takeCommit(), node.core.phase == phaseVoting
	if len(taken.records) == 0 && taken.state == nil && !taken.removesOldSegments {
		taken.sendReplies()
		return
	}
	if c.defect == defectRepliesBeforeFsync {
		taken.sendReplies()
	}
	writing := new(taken)
	node.writing = writing
	c.scheduleOnNode(index, c.drawDuration(c.maxFsyncDuration), func() {
		if node.writing != writing {
			return
		}
		node.writing = nil
		if writing.writeTo(node.disk) != nil {
			c.restartReplica(index)
			return
		}
		if isVoting {
			node.damage = damageNone
		}
		writing.sendReplies()
		c.startCommit(index)
	})
}

// killReplica interrupts the commit in progress at a random disk operation.
func (c *simulatedCluster) killReplica(index int) {
	node := &c.replicas[index]
	if node.writing != nil {
		node.disk.failingOperation = 1 + c.random.IntN(5)
		_ = node.writing.writeTo(node.disk)
	}
	node.core, node.writing = nil, nil
	if c.random.IntN(2) == 0 {
		node.disk.losePower(c.random)
	}
}

func (c *simulatedCluster) restartReplica(index int) {
	if c.replicas[index].core != nil {
		c.killReplica(index)
		c.scheduleEvent(c.drawDuration(400*time.Millisecond>>c.random.IntN(6)), func() { c.startReplica(index) })
	}
}
