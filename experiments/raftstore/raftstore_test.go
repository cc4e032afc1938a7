package raftstore

import (
	"debug/buildinfo"
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

var electionTimeout = flag.Duration("election-timeout", DefaultElectionTimeout, "minimum silence before a follower campaigns")

func startDeployment(tb testing.TB) storetest.Deployment {
	return storetest.StartCluster(tb, authtest.New(tb).GetKeyring("test"), storetest.Implementation{
		NewServer: func(options replica.ServerOptions) (storetest.ReplicaServer, error) {
			return newServer(options, *electionTimeout)
		},
		NewClient: func(options quorum.ClientOptions) storetest.RelayClient { return NewClient(options) },
	})
}

func TestNodesBuildWithTheRaftStore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "liverelay-raft")
	if output, err := exec.CommandContext(t.Context(), "./build.sh", path).CombinedOutput(); err != nil {
		t.Fatalf("build.sh: %v\n%s", err, output)
	}
	info, err := buildinfo.ReadFile(path)
	if err != nil || !strings.Contains(info.String(), "go.etcd.io/raft") {
		t.Errorf("build information = %v, err = %v, expected the module go.etcd.io/raft", info, err)
	}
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
