package store_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

func startCluster(tb testing.TB) *storetest.Cluster {
	return storetest.StartCluster(tb, authtest.New(tb).GetKeyring("test"), storetest.Leaderless)
}

func startDeployment(tb testing.TB) storetest.Deployment { return startCluster(tb) }

func TestConformance(t *testing.T) { storetest.RunConformanceTests(t, startDeployment) }

func BenchmarkStore(b *testing.B) { storetest.RunBenchmarks(b, startDeployment) }

func TestHistoryAndSnapshotShowEachAnswer(t *testing.T) {
	cluster, historyFile := startCluster(t), filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(historyFile, []byte("partial entry"), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.StopReplica(0)
	cluster.Options[0].Testing = replica.TestingOptions{HistoryFile: historyFile, LoseUnsyncedWrites: true}
	cluster.StartReplica(0)
	cluster.WaitUntilRecovered()
	cluster.StopReplica(2)
	client := cluster.StartClient(time.Minute)
	tickets := storetest.IssueTickets(t, client, 1)
	storetest.RedeemTickets(t, client, tickets, nil)
	storetest.RedeemTickets(t, client, tickets, store.ErrSpent)
	storetest.IssueTickets(t, client, 1) // One refusal ends a call, but a grant waits for replica 0.
	cluster.StopReplica(0)

	history, err := replica.ReadHistory(historyFile)
	history = removeRetransmissions(history)
	if err != nil || len(history) != 4 {
		t.Fatalf("history = %+v, err = %v, expected 4 entries", history, err)
	}
	for index, expected := range []protocol.Verdict{protocol.VerdictGranted, protocol.VerdictGranted, protocol.VerdictSpent} {
		if entry := history[index]; entry.Verdict != expected || entry.IsRedemption() != (index > 0) || entry.Session != tickets[0].Session || entry.ReplicaGeneration != tickets[0].Generation {
			t.Errorf("entry %d = %+v, expected verdict %d for %+v", index, entry, expected, tickets[0])
		}
	}
	snapshot, err := replica.ReadSnapshot(cluster.Options[0].Directory)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := snapshot.GetRecord(tickets[0].Session), (protocol.Record{RedeemedEpoch: 1, IssuedEpoch: 9, Expiry: tickets[0].Expiry.Unix()}); actual != expected {
		t.Errorf("record = %+v, expected %+v", actual, expected)
	}
}

// removeRetransmissions removes each entry that differs from an earlier one only in its time. A client repeats
// its unanswered calls on each new connection, and the history records every answer.
func removeRetransmissions(history []replica.HistoryEntry) []replica.HistoryEntry {
	answerCounts := map[replica.HistoryEntry]int{}
	return slices.DeleteFunc(history, func(entry replica.HistoryEntry) bool {
		entry.Time = time.Time{}
		answerCounts[entry]++
		return answerCounts[entry] > 1
	})
}

func TestDirectoryServesOneReplica(t *testing.T) {
	if _, err := replica.NewServer(startCluster(t).Options[0]); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("err = %v, expected one that reports the directory in use", err)
	}
}

func TestMisconfiguredClientGetsNoQuorum(t *testing.T) {
	cluster := startCluster(t)
	tickets := storetest.IssueTickets(t, cluster.StartClient(time.Minute), 2)
	address := cluster.Addresses[0]
	for index, options := range []quorum.ClientOptions{
		{Addresses: cluster.Addresses, TLSConfig: authtest.New(t).GetKeyring("test").GetClientTLSConfig()},
		{Addresses: [store.ReplicaCount]string{address, address, address}, TLSConfig: cluster.Options[0].ClientTLSConfig},
	} {
		options.Logger = slog.New(slog.DiscardHandler)
		client := quorum.NewClient(options)
		go func() { _ = client.Run(t.Context()) }()
		storetest.RedeemTickets(t, client, tickets[index:index+1], store.ErrNoQuorum)
	}
}

func TestEachSideClosesTheConnectionOfARetiredKey(t *testing.T) {
	for index, side := range []string{"server", "client"} {
		t.Run(side, func(t *testing.T) {
			t.Parallel()
			keyrings, rotateRoot := authtest.NewRotatableKeyrings(t)
			cluster := storetest.StartCluster(t, keyrings[0], storetest.Leaderless)
			client := quorum.NewClient(quorum.ClientOptions{Addresses: cluster.Addresses, TLSConfig: keyrings[1].GetClientTLSConfig(), Logger: cluster.Options[0].Logger})
			go func() { _ = client.Run(t.Context()) }()
			storetest.WaitUntil(t, "3 connections", func() bool { return client.GetStatus().Connected == [store.ReplicaCount]bool{true, true, true} })
			rotateRoot(keyrings[index])
			storetest.WaitUntil(t, "0 connections", func() bool { return client.GetStatus().Connected == [store.ReplicaCount]bool{} })
		})
	}
}
