package storetest

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/store"
)

// RunBenchmarks measures a TicketStore against its goals, and checks every answer. Replica 0 is the
// one that fails, so an implementation with a leader should start with that replica as the leader.
func RunBenchmarks(b *testing.B, startDeployment func(testing.TB) Deployment) {
	b.Run("Throughput", func(b *testing.B) { measureThroughput(b, startDeployment(b)) })
	b.Run("SingleRedemption", func(b *testing.B) { measureBurst(b, startDeployment(b), 1, func(Deployment) {}) })
	b.Run("HerdHealthy", func(b *testing.B) { measureBurst(b, startDeployment(b), maxOutstandingCalls, func(Deployment) {}) })
	b.Run("HerdDeadReplica", func(b *testing.B) {
		measureBurst(b, startDeployment(b), maxOutstandingCalls, func(d Deployment) { d.StopReplica(0) })
	})
	b.Run("HerdSlowReplica", func(b *testing.B) {
		measureBurst(b, startDeployment(b), maxOutstandingCalls, func(d Deployment) { d.SetFsyncDelay(0, 500*time.Millisecond) })
	})
	b.Run("CatchUp", func(b *testing.B) { measureCatchUp(b, startDeployment(b)) })
}

const regionSessionCount = 400_000

// measureThroughput redeems one ticket of each of 400,000 sessions per iteration. Goal: 100,000 a second.
func measureThroughput(b *testing.B, deployment Deployment) {
	client := deployment.StartClient(waitTimeout)
	tickets := IssueTickets(b, client, regionSessionCount)
	for b.Loop() {
		RedeemTickets(b, client, tickets, nil)
		advanceTickets(tickets)
	}
	b.ReportMetric(float64(b.N*len(tickets))/b.Elapsed().Seconds(), "redemptions/s")
}

// measureBurst times simultaneous redemptions until the last answer. The first burst follows the
// fault at once, so max-ms includes any failover. Goal for 6,000: 100 ms.
func measureBurst(b *testing.B, deployment Deployment, ticketCount int, injectFault func(Deployment)) {
	client := deployment.StartClient(waitTimeout)
	tickets := IssueTickets(b, client, ticketCount)
	injectFault(deployment)
	var durations []time.Duration
	for b.Loop() {
		startTime := time.Now()
		RedeemTickets(b, client, tickets, nil)
		durations = append(durations, time.Since(startTime))
		advanceTickets(tickets)
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
}

// measureCatchUp times the recovery of 400,000 sessions onto an empty disk. Goal: 5 s.
func measureCatchUp(b *testing.B, deployment Deployment) {
	client := deployment.StartClient(waitTimeout)
	tickets := IssueTickets(b, client, regionSessionCount)
	RedeemTickets(b, client, tickets, nil)
	for index := 0; b.Loop(); index++ {
		replaceDisk(deployment, index%store.ReplicaCount)
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N), "s/catch-up")
	RedeemTickets(b, deployment.StartClient(waitTimeout), tickets, store.ErrSpent)
}
