package raftstore

import (
	"flag"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

var electionTimeout = flag.Duration("election-timeout", DefaultElectionTimeout, "minimum silence before a follower campaigns")

func startDeployment(tb testing.TB) storetest.Deployment {
	return storetest.StartCluster(tb, authtest.New(tb).GetKeyring("test"), NewImplementation(*electionTimeout))
}

func TestConformance(t *testing.T) { storetest.RunConformanceTests(t, startDeployment) }

func BenchmarkStore(b *testing.B) { storetest.RunBenchmarks(b, startDeployment) }

func TestEmptyDiskDoesNotElectStaleReplica(t *testing.T) {
	deployment := startDeployment(t)
	client := deployment.StartClient(300 * *electionTimeout)
	tickets := storetest.IssueTickets(t, client, 10)
	deployment.StopReplica(2)
	storetest.RedeemTickets(t, client, tickets, nil)
	deployment.StopReplica(0)
	deployment.StopReplica(1)
	deployment.EraseDisk(1)
	deployment.StartReplica(1)
	deployment.StartReplica(2)
	storetest.RedeemTickets(t, deployment.StartClient(15**electionTimeout), tickets, store.ErrNoQuorum)
	deployment.StartReplica(0)
	deployment.WaitUntilRecovered()
	deployment.StopReplica(0)
	storetest.RedeemTickets(t, client, tickets, store.ErrSpent)
}
