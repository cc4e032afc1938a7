package storesim

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// scriptedCluster is a simulated cluster without random faults.
type scriptedCluster struct {
	*cluster
	t *testing.T
}

func startScriptedCluster(t *testing.T) scriptedCluster {
	c := scriptedCluster{newCluster(rand.New(rand.NewPCG(1, 0)), defectNone, store.DefaultTimeout), t}
	c.advanceTime(time.Second)
	return c
}

func (c scriptedCluster) issueTicket(session ids.SessionID, lifetime time.Duration) (ticket store.RedeemRequest, err error) {
	expiry := c.Now().Add(lifetime)
	ticket = store.RedeemRequest{Session: session, Epoch: 1, SessionExpiry: expiry, ThroughEpoch: 9, Expiry: expiry}
	c.updateClient(0, func(client *quorum.Quorum) {
		client.StartIssue(c.Now(), store.IssueRequest{Session: session, ThroughEpoch: 8, Expiry: expiry}, func(generation uint64, result error) { ticket.Generation, err = generation, result })
	})
	c.advanceTime(store.DefaultTimeout)
	return ticket, err
}

func (c scriptedCluster) mustIssueTicket(session ids.SessionID, lifetime time.Duration) store.RedeemRequest {
	c.t.Helper()
	ticket, err := c.issueTicket(session, lifetime)
	if err != nil {
		c.t.Fatal(err)
	}
	return ticket
}

func (c scriptedCluster) requireRedemption(ticket store.RedeemRequest, expected error) (latency time.Duration) {
	c.t.Helper()
	startTime, results := c.Elapsed(), []error{}
	c.updateClient(0, func(client *quorum.Quorum) {
		client.StartRedemption(c.Now(), ticket, func(err error) { latency, results = c.Elapsed()-startTime, append(results, err) })
	})
	c.advanceTime(store.DefaultTimeout)
	if len(results) != 1 || !errors.Is(results[0], expected) {
		c.t.Fatalf("results = %v, expected one result: %v", results, expected)
	}
	return latency
}

func TestWatermarkOutlivesEveryDiskWhileClocksAreSlow(t *testing.T) {
	c := startScriptedCluster(t)
	ticket := c.mustIssueTicket(ids.SessionID{1}, 2*time.Second)
	c.requireRedemption(ticket, nil)
	c.advanceTime(4 * time.Second)
	for index := range c.replicas {
		if count := c.replicas[index].core.Table.Len(); count != 0 {
			t.Fatalf("replica %d holds %d expired records", index, count)
		}
		c.replicas[index].clockOffset = -time.Hour
		c.replaceDisk(index, &simulatedDisk{}, damageErased, damageNone)
		c.advanceTime(2 * time.Second)
	}
	c.mustIssueTicket(ticket.Session, time.Minute)
	c.requireRedemption(ticket, store.ErrSpent)
}

func TestTwoEmptyDisksVoidAllTickets(t *testing.T) {
	for survivor := range store.ReplicaCount {
		c := startScriptedCluster(t)
		ticket := c.mustIssueTicket(ids.SessionID{1}, time.Hour)
		c.replaceDisk((survivor+1)%store.ReplicaCount, &simulatedDisk{}, damageErased, damageErased)
		c.replaceDisk((survivor+2)%store.ReplicaCount, &simulatedDisk{}, damageErased, damageErased)
		c.advanceTime(2 * time.Second)
		c.killReplica((survivor + 1) % store.ReplicaCount)
		c.requireRedemption(ticket, store.ErrSpent)
		c.requireRedemption(c.mustIssueTicket(ids.SessionID{2}, time.Hour), nil)
	}
}

// Replica 1 reads the old generation from replica 2, which lacks the redemption and is then erased too.
func TestThreeEmptyDisksVoidAllTicketsWhileClockIsSlow(t *testing.T) {
	c := startScriptedCluster(t)
	ticket := c.mustIssueTicket(ids.SessionID{1}, time.Hour)
	c.partitionEnd[store.ReplicaCount][2] = c.Elapsed() + store.DefaultTimeout
	c.requireRedemption(ticket, nil)

	c.replaceDisk(1, &simulatedDisk{}, damageErased, damageErased)
	for c.replicas[1].core == nil || c.replicas[1].core.Phase == replica.PhaseQuerying {
		c.advanceTime(100 * time.Microsecond)
	}
	c.replaceDisk(0, &simulatedDisk{}, damageErased, damageErased)
	c.replicas[0].clockOffset, c.pauseEnds[0] = -time.Hour, c.Elapsed()+2*time.Second
	c.advanceTime(time.Second)
	c.replaceDisk(2, &simulatedDisk{}, damageErased, damageErased)
	c.partitionEnd[2][1] = c.Elapsed() + 3*time.Second
	c.advanceTime(5 * time.Second)

	c.requireRedemption(ticket, store.ErrSpent)
	c.killReplica(0)
	c.requireRedemption(c.mustIssueTicket(ids.SessionID{2}, time.Hour), nil)
}

func TestRestartedReplicaWaitsForBothPeers(t *testing.T) {
	c := startScriptedCluster(t)
	ticket := c.mustIssueTicket(ids.SessionID{1}, time.Hour)
	c.killReplica(0)
	c.restartReplica(1)
	c.advanceTime(2 * time.Second)
	c.requireRedemption(ticket, store.ErrNoQuorum)
	c.startReplica(0)
	c.advanceTime(2 * time.Second)
	ticket.Epoch++
	c.requireRedemption(ticket, nil)
}

func TestSupersededIncarnationRecoversAgain(t *testing.T) {
	c := startScriptedCluster(t)
	c.sendRequest(0, 1, protocol.EncodePeerRequest(protocol.PeerRequest{SenderIndex: 0, Incarnation: 7}), func([]byte) {})
	c.advanceTime(time.Second)
	if incarnation := c.replicas[0].core.State.Incarnations[0]; incarnation != 8 {
		t.Errorf("incarnation = %d, expected 8", incarnation)
	}
	c.killReplica(2)
	c.requireRedemption(c.mustIssueTicket(ids.SessionID{1}, time.Hour), nil)
}

func TestPausedReplicaAddsNoLatency(t *testing.T) {
	c := startScriptedCluster(t)
	c.pauseEnds[1] = time.Hour
	const roundTripAndFsync = 5 * time.Millisecond
	if latency := c.requireRedemption(c.mustIssueTicket(ids.SessionID{1}, time.Hour), nil); latency > roundTripAndFsync {
		t.Errorf("virtual latency = %v, expected at most %v", latency, roundTripAndFsync)
	}
}

func TestCallFailsAtOnceWithoutTwoReachableReplicas(t *testing.T) {
	c := startScriptedCluster(t)
	ticket := c.mustIssueTicket(ids.SessionID{1}, time.Hour)
	c.clients[0].SetReachable(c.Now(), 0, false)
	c.clients[0].SetReachable(c.Now(), 2, false)
	if latency := c.requireRedemption(ticket, store.ErrNoQuorum); latency != 0 {
		t.Errorf("virtual latency = %v, expected 0", latency)
	}
}

func TestSessionLimitRefusesOnlyNewSessions(t *testing.T) {
	c := startScriptedCluster(t)
	ticket := c.mustIssueTicket(ids.SessionID{1}, time.Hour)
	for _, node := range c.replicas {
		node.core.Limits.MaxSessionCount = 1
	}
	if _, err := c.issueTicket(ids.SessionID{2}, time.Hour); !errors.Is(err, store.ErrNoQuorum) {
		t.Errorf("err = %v, expected %v", err, store.ErrNoQuorum)
	}
	c.requireRedemption(ticket, nil)
}

func TestCompactionBoundsTheLog(t *testing.T) {
	c := startScriptedCluster(t)
	for range 200 {
		c.mustIssueTicket(ids.SessionID{1}, time.Hour)
	}
	if segments := c.replicas[0].disk.segments; len(segments) != 1 || len(segments[0].data) > 20*protocol.RecordSize {
		t.Errorf("log has %d segments and the first has %d bytes, expected one of at most %d", len(segments), len(segments[0].data), 20*protocol.RecordSize)
	}
}

func TestEmptyReplicaBacksOffWhileItsPeersCannotAgree(t *testing.T) {
	const outage = time.Minute
	for name, prepareFault := range map[string]func(scriptedCluster){
		"different generations": func(c scriptedCluster) { c.replicas[0].core.State.Generation++ },
		"second empty disk":     func(c scriptedCluster) { c.replaceDisk(0, &simulatedDisk{}, damageErased, damageErased) },
	} {
		c := startScriptedCluster(t)
		c.partitionEnd[0][1] = c.Elapsed() + outage
		c.partitionEnd[1][0] = c.Elapsed() + outage
		prepareFault(c)
		c.replaceDisk(2, &simulatedDisk{}, damageErased, damageErased)
		c.advanceTime(time.Second)
		empty, requestCount := c.replicas[2].core, 0
		sendToPeer := empty.SendToPeer
		empty.SendToPeer = func(peerIndex int, message []byte) {
			requestCount++
			sendToPeer(peerIndex, message)
		}
		c.advanceTime(outage - time.Second)
		// One request a second to each peer, and a few more at first.
		if maxCount := 2*int(outage/time.Second) + 20; requestCount == 0 || requestCount > maxCount {
			t.Errorf("%s: %d merge requests in %v, expected 1 to %d", name, requestCount, outage, maxCount)
		}
		c.advanceTime(2 * time.Second)
		c.killReplica(0)
		c.requireRedemption(c.mustIssueTicket(ids.SessionID{1}, time.Hour), nil)
	}
}
