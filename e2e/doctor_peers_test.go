package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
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

func TestDoctorFindsTheGossipAddressOrNameOfAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	for _, test := range []struct{ name, key string }{
		{"relay-1", "gossip.advertise"}, {"gateway-1", "gossip.advertise"}, {"relay-1", "node.name"},
	} {
		node, other := cluster.GetNode(test.name), cluster.GetNode("relay-2").Config
		arguments := []string{"doctor", "--role", string(node.Role), "--config", node.GetConfigPath()}
		address := node.Config.Gossip.Advertise
		node.Kill()
		if test.key == "node.name" {
			node.Config.Node.Name = other.Node.Name
		} else {
			node.Config.Gossip.Advertise = other.Gossip.Advertise
		}
		requireNoError(t, node.Start())
		expected := fmt.Sprintf("error    gossip.advertise %s: node relay-2 at %s has the same %s",
			node.Config.Gossip.Advertise, other.RPC.Advertise, test.key)
		waitUntil(t, func() error {
			if output, _, err := runCommand(t, arguments...); err == nil || !strings.Contains(output, expected) {
				return fmt.Errorf("output = %q, expected a failure with %q", output, expected)
			}
			return nil
		})

		// The other nodes still describe the killed process, which is no conflict.
		node.Kill()
		node.Config.Node.Name, node.Config.Gossip.Advertise = test.name, address
		requireNoError(t, node.Start())
		requireNoError(t, node.WaitUntilReady(newContext(t)))
		requireContains(t, requireCommand(t, arguments...), "ok       gossip.advertise")
	}
}

// requireWrongGossipPortError restarts a node with its RPC address as gossip.advertise.
func requireWrongGossipPortError(t *testing.T, nodeName, expected string) {
	node := startCluster(t, localcluster.Options{}).GetNode(nodeName)
	node.Kill()
	node.Config.Gossip.Advertise = node.Config.RPC.Advertise
	requireNoError(t, node.Start())
	waitUntil(t, func() error {
		output, _, err := runCommand(t, "doctor", "--role", string(node.Role), "--config", node.GetConfigPath())
		if err == nil || !strings.Contains(output, expected) {
			return fmt.Errorf("output = %q, expected a failure with %q", output, expected)
		}
		return nil
	})
}

func TestDoctorFindsARelayThatAWrongGossipPortIsolates(t *testing.T) {
	t.Parallel()
	requireWrongGossipPortError(t, "relay-1", "the relay is isolated")
}

func TestDoctorFindsAGatewayThatAdvertisesItsRPCAddressForGossip(t *testing.T) {
	t.Parallel()
	requireWrongGossipPortError(t, "gateway-1", "this is rpc.advertise")
}
