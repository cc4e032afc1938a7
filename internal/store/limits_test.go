package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func newVotingReplica(index int) *replica {
	config := replicaConfig{index: index, limits: simulationLimits, drawRandom: func() uint64 { return 0 }, sendToPeer: func(int, []byte) {}}
	core := newReplica(config, diskContents{table: newTable(simulationLimits.bucketCount), state: replicaState{generation: 1}})
	core.phase = phaseVoting
	return core
}

func TestStalledDiskBoundsWaitingRequests(t *testing.T) {
	core, request := newVotingReplica(0), append(startMessage(kindCalls, 0), make([]byte, maxBatchSize)...)
	for range 2 * maxCommitMessageBytes / maxBatchSize {
		if err := core.handleRequest(request, nil); err != nil {
			t.Fatal(err)
		}
	}
	if core.next.messageBytes > maxCommitMessageBytes+2*maxBatchSize || core.counters.DroppedMessageCount == 0 {
		t.Errorf("%d bytes wait after %d drops, expected about %d", core.next.messageBytes, core.counters.DroppedMessageCount, maxCommitMessageBytes)
	}
}

func TestStalledConnectionBoundsItsQueue(t *testing.T) {
	queue, message := NewSendQueue(), make([]byte, maxBatchSize)
	for range 2 * maxQueuedBytes / maxBatchSize {
		queue.EnqueueMessage(message)
	}
	if size := len(queue.takeFrames(nil)); size > maxQueuedBytes+maxBatchSize || queue.GetDropCount() == 0 {
		t.Errorf("%d bytes wait after %d drops, expected about %d", size, queue.GetDropCount(), maxQueuedBytes)
	}
}

func TestPendingCallsAreBoundedAndEachCompletesOnce(t *testing.T) {
	client, callbackCounts := newQuorum(time.Second, rand.Uint64, func(int, []byte) {}), make([]int, maxPendingCalls+3)
	for index := range callbackCounts {
		client.startRedemption(simulationStart, RedeemRequest{}, func(err error) {
			if errors.Is(err, ErrNoQuorum) {
				callbackCounts[index]++
			}
		})
	}
	if len(client.completions) != 3 {
		t.Errorf("%d calls failed at once, expected 3", len(client.completions))
	}
	client.handleTimeout(simulationStart.Add(time.Second))
	for _, done := range client.completions {
		done.runCallback()
	}
	for index, count := range callbackCounts {
		if count != 1 {
			t.Fatalf("call %d failed %d times, expected 1", index, count)
		}
	}
}

// BenchmarkQuorum measures a relay's CPU time per redemption, without TLS and system calls.
func BenchmarkQuorum(b *testing.B) {
	client, successCount := newQuorum(time.Second, newRandomSource(), func(int, []byte) {}), 0
	done := func(err error) {
		if err == nil {
			successCount++
		}
	}
	var replies [ReplicaCount][]byte
	for index := range replies {
		replies[index] = newVotingReplica(index).handleCalls(make([]byte, CallSize))
	}
	b.ReportAllocs()
	for b.Loop() {
		client.startRedemption(simulationStart, RedeemRequest{}, done)
		client.handleTimeout(simulationStart)
		for index, reply := range replies {
			byteOrder.PutUint64(reply[prefixSize+resultsHeaderSize:], client.nextID-1)
			if err := client.handleResults(simulationStart, index, reply); err != nil {
				b.Fatal(err)
			}
		}
		client.completions[0].runCallback()
		client.completions = client.completions[:0]
	}
	if successCount != b.N {
		b.Errorf("%d of %d redemptions succeeded", successCount, b.N)
	}
}

func TestStaleGrantIsRepeatedOnce(t *testing.T) {
	var requests [ReplicaCount][][]byte
	client := newQuorum(time.Second, rand.Uint64, func(index int, message []byte) {
		requests[index] = append(requests[index], slices.Clone(message[prefixSize:]))
	})
	client.startIssue(simulationStart, IssueRequest{}, nil)
	now, stale, restarted := simulationStart.Add(issueBatchDelay), newVotingReplica(0), newVotingReplica(1)
	restarted.state.incarnations[1]++
	for _, core := range []*replica{restarted, stale, stale, stale, stale} {
		client.handleTimeout(now)
		if err := client.handleResults(now, core.index, core.handleCalls(requests[core.index][0])); err != nil {
			t.Fatal(err)
		}
	}
	if len(requests[0]) != 2 || len(client.completions) != 0 {
		t.Errorf("replica 0 got %d requests and %d calls completed, expected 2 and 0", len(requests[0]), len(client.completions))
	}
}
