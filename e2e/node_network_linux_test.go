package e2e

import (
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/nodenet"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// startClusterWithNetwork is startCluster with a network that can isolate nodes.
func startClusterWithNetwork(t *testing.T, options localcluster.Options) (*localcluster.Cluster, *nodenet.Network) {
	t.Helper()
	cluster := newCluster(t, options)
	network, err := nodenet.Attach(cluster, nodenet.Options{CanIsolate: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, network.Close()) })
	requireNoError(t, cluster.Start(newContext(t)))
	return cluster, network
}

func TestEmulatedPartitionsCutRevocationsRPCAndGossip(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2}}
	cluster, network := startClusterWithNetwork(t, localcluster.Options{Regions: regions})
	other, target := cluster.GetNode("relay-1"), cluster.GetNode("relay-2")
	revokeSubject := func() error {
		_, err := target.CallAdmin(t.Context(), http.MethodPost, "/v1/revocations", map[string]string{"subject": "a"})
		return err
	}
	callNode := func(caller, callee *localcluster.Node) error {
		_, err := caller.CallAdmin(t.Context(), http.MethodGet, "/v1/nodes/"+callee.Name+"/feeds", nil)
		return err
	}
	requireNoError(t, revokeSubject())
	requireNoError(t, callNode(target, other))

	restore := network.BlockStoreTraffic(target)
	if revokeSubject() == nil {
		t.Error("a revocation reached the store through the partition")
	}
	restore()

	restore = network.IsolateNode(target)
	results := make(chan error)
	go func() { results <- callNode(target, other) }()
	go func() { results <- callNode(other, target) }()
	if first, second := <-results, <-results; first == nil || second == nil {
		t.Error("a node RPC crossed the partition")
	}
	requireNoError(t, target.WaitForMetric(newContext(t), "liverelay_members", 1))
	requireNoError(t, other.WaitForMetric(newContext(t), "liverelay_members", 1))
	restore()
	waitUntil(t, revokeSubject)
	waitUntil(t, func() error { return callNode(target, other) })
}
