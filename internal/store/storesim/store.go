// Package storesim runs the real replica and quorum code in virtual time, under seeded faults. Only tests use it.
package storesim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
)

var errNotDurable = errors.New("acknowledged call is on fewer than two disks")

// ClientCount is the number of clients of a Simulated store.
const ClientCount = simulatedClientCount

// Simulated is the simulated cluster and its virtual clock, for the tests of other packages.
type Simulated struct{ cluster *cluster }

// New starts three replicas on empty disks.
func New(random *rand.Rand) Simulated {
	return Simulated{newCluster(random, defectNone, store.DefaultTimeout)}
}

// GetTime returns the virtual time.
func (s Simulated) GetTime() time.Time { return s.cluster.Now() }

// ScheduleEvent calls run after delay. Events of one instant run in an arbitrary but repeatable order.
func (s Simulated) ScheduleEvent(delay time.Duration, run func()) {
	s.cluster.ScheduleEvent(delay, run)
}

// AdvanceTime runs the events of the next duration.
func (s Simulated) AdvanceTime(duration time.Duration) { s.cluster.advanceTime(duration) }

// Err reports malformed messages, and successful calls that were on fewer than two disks.
func (s Simulated) Err() error { return s.cluster.err }

// InjectRandomFault injects one fault of the store's fault model. It ends within a second.
func (s Simulated) InjectRandomFault() {
	s.cluster.injectFault(pickRandom(s.cluster.random, faultKinds...))
}

// IsolateReplica drops all messages to and from a replica for duration.
func (s Simulated) IsolateReplica(index int, duration time.Duration) {
	s.cluster.isolateNode(index, duration)
}

// IsolateClient drops all messages to and from a client for duration.
func (s Simulated) IsolateClient(index int, duration time.Duration) {
	s.cluster.isolateNode(store.ReplicaCount+index, duration)
}

// Issue is TicketStore.Issue at one client.
func (s Simulated) Issue(clientIndex int, request store.IssueRequest, done func(uint64, error)) {
	c, disks := s.cluster, s.cluster.listIntactDisks()
	c.updateClient(clientIndex, func(client *quorum.Quorum) {
		client.StartIssue(c.Now(), request, func(generation uint64, err error) {
			if err == nil {
				c.checkDurability(store.RedeemRequest{Session: request.Session, ThroughEpoch: request.ThroughEpoch, Expiry: request.Expiry}, disks)
			}
			done(generation, err)
		})
	})
}

// Redeem is TicketStore.Redeem at one client.
func (s Simulated) Redeem(clientIndex int, request store.RedeemRequest, done func(error)) {
	c, disks := s.cluster, s.cluster.listIntactDisks()
	c.updateClient(clientIndex, func(client *quorum.Quorum) {
		client.StartRedemption(c.Now(), request, func(err error) {
			if err == nil {
				c.checkDurability(request, disks)
			}
			done(err)
		})
	})
}

func (c *cluster) isolateNode(node int, duration time.Duration) {
	for other := range simulatedNodeCount {
		c.partitionEnd[node][other], c.partitionEnd[other][node] = c.Elapsed()+duration, c.Elapsed()+duration
	}
}

// listIntactDisks has nil for a damaged disk. Damage always replaces the disk object.
func (c *cluster) listIntactDisks() (disks [store.ReplicaCount]*simulatedDisk) {
	for index, node := range c.replicas {
		if node.damage == damageNone {
			disks[index] = node.disk
		}
	}
	return disks
}

// checkDurability requires that call is on two disks, counting those damaged since initialDisks was listed.
func (c *cluster) checkDurability(call store.RedeemRequest, initialDisks [store.ReplicaCount]*simulatedDisk) {
	missingCount := 0
	for index, node := range c.replicas {
		if node.disk == initialDisks[index] {
			contents := node.disk.copySyncedData().mustReplay()
			stored, _ := contents.Table.FindEntry(call.Session)
			if (stored.IssuedEpoch < call.ThroughEpoch || stored.RedeemedEpoch < call.Epoch) && contents.State.Watermark < call.Expiry.Unix() {
				missingCount++
			}
		}
	}
	if missingCount > 1 {
		c.recordError(fmt.Errorf("%w: %+v", errNotDurable, call))
	}
}
