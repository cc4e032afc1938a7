package storetest

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/store"
)

const (
	windowSize = 8
	// maxOutstandingCalls is the concurrency of the bulk helpers: one full relay's viewers.
	maxOutstandingCalls = 6000
)

// Deployment is three running replicas of some TicketStore implementation.
type Deployment interface {
	StartClient(timeout time.Duration) store.TicketStore
	StopReplica(index int)
	EraseDisk(index int)
	StartReplica(index int)
	SetFsyncDelay(index int, delay time.Duration)
	// WaitUntilRecovered returns once every replica has caught up.
	WaitUntilRecovered()
}

// runCalls starts callCount calls, at most maxOutstandingCalls at a time, and returns their errors.
func runCalls(callCount int, startCall func(index int, done func(error))) []error {
	results := make([]error, callCount)
	slots := make(chan struct{}, maxOutstandingCalls)
	var group sync.WaitGroup
	group.Add(callCount)
	for index := range callCount {
		slots <- struct{}{}
		startCall(index, func(err error) {
			results[index] = err
			<-slots
			group.Done()
		})
	}
	group.Wait()
	return results
}

func requireResults(tb testing.TB, results []error, expected error) {
	tb.Helper()
	for index, err := range results {
		if !errors.Is(err, expected) {
			tb.Fatalf("call %d of %d returned %v, expected %v", index, len(results), err, expected)
		}
	}
}

// IssueTickets starts sessionCount sessions, and returns the request that redeems epoch 1 of each.
func IssueTickets(tb testing.TB, client store.TicketStore, sessionCount int) []store.RedeemRequest {
	tb.Helper()
	expiry := time.Now().Add(time.Hour).Truncate(time.Second)
	tickets := make([]store.RedeemRequest, sessionCount)
	requireResults(tb, runCalls(sessionCount, func(index int, done func(error)) {
		ticket := &tickets[index]
		*ticket = store.RedeemRequest{Epoch: 1, SessionExpiry: expiry, ThroughEpoch: 1 + windowSize, Expiry: expiry}
		rand.Read(ticket.Session[:])
		client.Issue(store.IssueRequest{Session: ticket.Session, ThroughEpoch: windowSize, Expiry: expiry}, func(generation uint64, err error) {
			ticket.Generation = generation
			done(err)
		})
	}), nil)
	return tickets
}

// RedeemTickets fails the test unless every redemption returns expected.
func RedeemTickets(tb testing.TB, client store.TicketStore, tickets []store.RedeemRequest, expected error) {
	tb.Helper()
	requireResults(tb, runCalls(len(tickets), func(index int, done func(error)) { client.Redeem(tickets[index], done) }), expected)
}

// advanceTickets replaces each redeemed ticket by the last one of the window that it issued.
func advanceTickets(tickets []store.RedeemRequest) {
	for index := range tickets {
		tickets[index].Epoch = tickets[index].ThroughEpoch
		tickets[index].ThroughEpoch += windowSize
	}
}

func replaceDisk(deployment Deployment, index int) {
	deployment.StopReplica(index)
	deployment.EraseDisk(index)
	deployment.StartReplica(index)
	deployment.WaitUntilRecovered()
}

// RunConformanceTests checks the TicketStore contract, each case on a new deployment.
func RunConformanceTests(t *testing.T, startDeployment func(testing.TB) Deployment) {
	for name, runTest := range map[string]func(*testing.T, Deployment){
		"SingleUse":             testSingleUse,
		"InvalidTickets":        testInvalidTickets,
		"ConcurrentRedemptions": testConcurrentRedemptions,
		"ReplicaFailures":       testReplicaFailures,
		"RestartOfAllReplicas":  testRestartOfAllReplicas,
		"ReplacementOfEachDisk": testReplacementOfEachDisk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(t, startDeployment(t))
		})
	}
}

func testSingleUse(t *testing.T, deployment Deployment) {
	checkSingleUseAcross(t, deployment, func() {})
}

// checkSingleUseAcross checks that redemptions, and the windows that they issue, survive injectFault.
func checkSingleUseAcross(t *testing.T, deployment Deployment, injectFault func()) {
	client := deployment.StartClient(waitTimeout)
	tickets := IssueTickets(t, client, 2000)
	RedeemTickets(t, client, tickets, nil)
	injectFault()
	client = deployment.StartClient(waitTimeout)
	RedeemTickets(t, client, tickets, store.ErrSpent)
	advanceTickets(tickets)
	RedeemTickets(t, client, tickets, nil)
}

func testInvalidTickets(t *testing.T, deployment Deployment) {
	client := deployment.StartClient(waitTimeout)
	tickets := IssueTickets(t, client, 5)
	tickets[0].Epoch = 3
	RedeemTickets(t, client, tickets[:1], nil)
	tickets[0].Epoch = 2
	tickets[1].Epoch = 0
	tickets[2].Epoch = windowSize + 1
	tickets[3].Generation++
	tickets[4].Session[0]++
	RedeemTickets(t, client, tickets, store.ErrSpent)
}

func testConcurrentRedemptions(t *testing.T, deployment Deployment) {
	clients := []store.TicketStore{deployment.StartClient(waitTimeout), deployment.StartClient(waitTimeout)}
	tickets := IssueTickets(t, clients[0], 2000)
	successCounts := make([]atomic.Int32, len(tickets))
	runCalls(2*len(tickets), func(index int, done func(error)) {
		clients[index%2].Redeem(tickets[index/2], func(err error) {
			if err == nil {
				successCounts[index/2].Add(1)
			}
			done(err)
		})
	})
	for index := range successCounts {
		if count := successCounts[index].Load(); count != 1 {
			t.Fatalf("ticket %d was redeemed %d times, expected 1", index, count)
		}
	}
}

func testReplicaFailures(t *testing.T, deployment Deployment) {
	tickets := IssueTickets(t, deployment.StartClient(waitTimeout), 10)
	checkSingleUseAcross(t, deployment, func() { deployment.StopReplica(0) })
	deployment.StopReplica(1)
	client := deployment.StartClient(0)
	RedeemTickets(t, client, tickets, store.ErrNoQuorum)
	requireResults(t, runCalls(1, func(_ int, done func(error)) {
		client.Issue(store.IssueRequest{ThroughEpoch: windowSize, Expiry: tickets[0].Expiry}, func(_ uint64, err error) { done(err) })
	}), store.ErrNoQuorum)
}

func testRestartOfAllReplicas(t *testing.T, deployment Deployment) {
	checkSingleUseAcross(t, deployment, func() {
		for index := range store.ReplicaCount {
			deployment.StopReplica(index)
		}
		for index := range store.ReplicaCount {
			deployment.StartReplica(index)
		}
		deployment.WaitUntilRecovered()
	})
}

func testReplacementOfEachDisk(t *testing.T, deployment Deployment) {
	checkSingleUseAcross(t, deployment, func() {
		for index := range store.ReplicaCount {
			replaceDisk(deployment, index)
		}
	})
}
