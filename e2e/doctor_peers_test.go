package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestDoctorFindsAWrongOrderOfStores(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	relay := cluster.GetNode("relay-1")
	relay.Kill()
	addresses := slices.Clone(relay.Config.Store.Addresses)
	slices.Reverse(addresses)
	relay.Config.Store.Addresses = addresses
	requireNoError(t, relay.Start())
	requireNoError(t, relay.WaitUntilReady(newContext(t)))
	requireContains(t, requireCommandFailure(t, "doctor", "--role", "relay", "--config", relay.GetConfigPath()),
		"error    store.addresses "+addresses[0]+": store address at index 0 belongs to the replica with index 2",
		"ok       store.addresses "+addresses[1])
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_store_client_connected_replicas", 1))
}

func TestDoctorFindsOtherSecretsUnderTheSameRootKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	relay, keys := cluster.GetNode("relay-1"), auth.KeyDirectory(t.TempDir())
	rootText, err := os.ReadFile(cluster.Keys.GetRootPath())
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(keys.GetRootPath(), rootText, 0o600))
	runKeys := func(arguments ...string) string {
		return requireCommand(t, append([]string{"keys", "--dir", string(keys)}, arguments...)...)
	}
	requireContains(t, runKeys("reconcile"), "Removed region "+localcluster.DefaultRegion)
	runKeys("generate", "--region", localcluster.DefaultRegion)
	relay.Kill()
	relay.Config.Node.KeyFile = keys.GetRegionPath(localcluster.DefaultRegion)
	requireNoError(t, relay.Start())
	checkDoctor := func(expected string) {
		requireContains(t, requireCommandFailure(t, "doctor", "--role", "relay", "--config", relay.GetConfigPath()),
			"error    store.rpc_addresses "+relay.Config.Store.RPCAddresses[0]+": "+expected)
	}
	checkDoctor("its region secret differs")
	runKeys("rotate", "stage")
	runKeys("rotate", "activate")
	checkDoctor("its node secret differs")
}
