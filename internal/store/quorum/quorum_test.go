package quorum

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

var startTime = time.Unix(1_800_000_000, 0)

// encodeGrant returns a replica's grant of the call with ID 0.
func encodeGrant(replicaIndex int, incarnation uint64) []byte {
	state := protocol.ReplicaState{Generation: 1}
	state.Incarnations[replicaIndex] = incarnation
	reply := protocol.AppendState(append(protocol.StartMessage(protocol.KindResults, 0), byte(replicaIndex)), state)
	return append(binary.BigEndian.AppendUint64(reply, 0), byte(protocol.VerdictGranted))
}

func TestPendingCallsAreBoundedAndEachCompletesOnce(t *testing.T) {
	client, callbackCounts := New(time.Second, rand.Uint64, func(int, []byte) {}), make([]int, protocol.MaxPendingCalls+3)
	for index := range callbackCounts {
		client.StartRedemption(startTime, store.RedeemRequest{}, func(err error) {
			if errors.Is(err, store.ErrNoQuorum) {
				callbackCounts[index]++
			}
		})
	}
	if len(client.Completions) != 3 {
		t.Errorf("%d calls failed at once, expected 3", len(client.Completions))
	}
	client.HandleTimeout(startTime.Add(time.Second))
	for _, done := range client.Completions {
		done.RunCallback()
	}
	for index, count := range callbackCounts {
		if count != 1 {
			t.Fatalf("call %d failed %d times, expected 1", index, count)
		}
	}
}

// Replica 0 is silent, replica 1 grants all calls at once, and replica 2 grants answerCount of them, one per answerInterval.
func TestCallWaitsOnlyForAReplicaThatWorksOffItsQueue(t *testing.T) {
	const callCount, step = 10, 10 * time.Millisecond
	for name, test := range map[string]struct {
		answerInterval              time.Duration
		answerCount, expectedGrants int
		expectedEnd                 time.Duration
	}{
		"a queue of 500 ms":     {50 * time.Millisecond, callCount, callCount, 500 * time.Millisecond},
		"a queue of 2 s":        {200 * time.Millisecond, callCount, 3, 750 * time.Millisecond},
		"a death in the queue":  {50 * time.Millisecond, 2, 2, 350 * time.Millisecond},
		"each answer is late":   {300 * time.Millisecond, callCount, 0, store.DefaultTimeout},
		"the replica is silent": {step, 0, 0, store.DefaultTimeout},
	} {
		client := New(store.DefaultTimeout, rand.Uint64, func(int, []byte) {})
		grant := func(elapsed time.Duration, replicaIndex, id int) {
			reply := encodeGrant(replicaIndex, 0)
			binary.BigEndian.PutUint64(reply[protocol.PrefixSize+protocol.ResultsHeaderSize:], uint64(id))
			if err := client.HandleResults(startTime.Add(elapsed), replicaIndex, reply); err != nil {
				t.Fatal(err)
			}
		}
		for id := range callCount {
			client.StartRedemption(startTime, store.RedeemRequest{}, func(error) {})
			grant(0, 1, id)
		}
		var elapsed time.Duration
		for len(client.Completions) < callCount {
			if elapsed += step; elapsed%test.answerInterval == 0 && int(elapsed/test.answerInterval) <= test.answerCount {
				grant(elapsed, 2, int(elapsed/test.answerInterval)-1)
			}
			if !client.NextTimeout().After(startTime.Add(elapsed)) {
				client.HandleTimeout(startTime.Add(elapsed))
			}
		}
		grantCount := len(slices.DeleteFunc(client.Completions, func(done Completion) bool { return done.err != nil }))
		if grantCount != test.expectedGrants || elapsed != test.expectedEnd {
			t.Errorf("%s: %d grants after %v, expected %d after %v", name, grantCount, elapsed, test.expectedGrants, test.expectedEnd)
		}
	}
}

// BenchmarkQuorum measures a relay's CPU time per redemption, without TLS and system calls.
func BenchmarkQuorum(b *testing.B) {
	client, successCount := New(time.Second, protocol.NewRandomSource(), func(int, []byte) {}), 0
	done := func(err error) {
		if err == nil {
			successCount++
		}
	}
	var replies [store.ReplicaCount][]byte
	for index := range replies {
		replies[index] = encodeGrant(index, 0)
	}
	b.ReportAllocs()
	for b.Loop() {
		client.StartRedemption(startTime, store.RedeemRequest{}, done)
		client.HandleTimeout(startTime)
		for index, reply := range replies {
			binary.BigEndian.PutUint64(reply[protocol.PrefixSize+protocol.ResultsHeaderSize:], client.nextID-1)
			if err := client.HandleResults(startTime, index, reply); err != nil {
				b.Fatal(err)
			}
		}
		client.Completions[0].RunCallback()
		client.Completions = client.Completions[:0]
	}
	if successCount != b.N {
		b.Errorf("%d of %d redemptions succeeded", successCount, b.N)
	}
}

func TestStaleGrantIsRepeatedOnce(t *testing.T) {
	var requests [store.ReplicaCount][][]byte
	client := New(time.Second, rand.Uint64, func(index int, message []byte) {
		requests[index] = append(requests[index], slices.Clone(message[protocol.PrefixSize:]))
	})
	client.StartIssue(startTime, store.IssueRequest{}, nil)
	now := startTime.Add(issueBatchDelay)
	const stale, restarted = 0, 1
	grants := [][]byte{stale: encodeGrant(stale, 0), restarted: encodeGrant(restarted, 1)}
	for _, index := range []int{restarted, stale, stale, stale, stale} {
		client.HandleTimeout(now)
		if err := client.HandleResults(now, index, grants[index]); err != nil {
			t.Fatal(err)
		}
	}
	if len(requests[0]) != 2 || len(client.Completions) != 0 {
		t.Errorf("replica 0 got %d requests and %d calls completed, expected 2 and 0", len(requests[0]), len(client.Completions))
	}
}

func FuzzResults(f *testing.F) {
	f.Add(encodeGrant(1, 0))
	f.Fuzz(func(t *testing.T, message []byte) {
		client := New(time.Second, rand.Uint64, func(int, []byte) {})
		client.StartRedemption(startTime, store.RedeemRequest{}, nil)
		if client.HandleResults(startTime, 1, message) == nil && len(client.Completions) > 0 {
			t.Error("one replica's reply completed a call")
		}
	})
}
