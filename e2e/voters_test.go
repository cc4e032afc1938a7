package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// voterCluster tells what the registry remembers by its cue IDs: another content under a known ID gets 409.
type voterCluster struct {
	*localcluster.Cluster
	t *testing.T
	// gateway takes the cues.
	gateway *localcluster.Node
}

func planVoterCluster(t *testing.T, regionNames ...string) voterCluster {
	t.Parallel()
	var regions []localcluster.Region
	for _, name := range regionNames {
		regions = append(regions, localcluster.Region{Name: name, RelayCount: 1, GatewayCount: 1})
	}
	cluster := newCluster(t, localcluster.Options{Regions: regions})
	return voterCluster{cluster, t, cluster.ListNodes(config.RoleGateway, regionNames[len(regionNames)-1])[0]}
}

func (c voterCluster) postCue(id, content string) error {
	_, err := c.gateway.CallAdmin(newContext(c.t), http.MethodPost, "/v1/shows/sale/cues", map[string]any{"id": id, "data": content, "ttl_seconds": 300})
	return err
}

func (c voterCluster) confirmCue(id string) {
	c.t.Helper()
	waitUntil(c.t, func() error { return c.postCue(id, "first") })
}

// requireKnownIDs first waits for a leader.
func (c voterCluster) requireKnownIDs(ids ...string) {
	c.t.Helper()
	c.confirmCue("probe")
	for _, id := range ids {
		if err := c.postCue(id, "second"); err == nil || !strings.Contains(err.Error(), "409") {
			c.t.Fatalf("another content for the ID %q got %v, expected 409", id, err)
		}
	}
}

func (c voterCluster) waitForAllVoters(store *localcluster.Node) (status string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		stdout, stderr, err := runCommand(c.t, "shows", "status", "--config", store.GetConfigPath())
		if status = stdout; err != nil {
			return fmt.Errorf("%w: %s%s", err, stdout, stderr)
		}
		return nil
	})
	return status
}

func (c voterCluster) listRegion(name string) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *localcluster.Node) bool { return node.Region != name })
}

func (c voterCluster) restartNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		requireNoError(c.t, node.Start())
	}
}

func TestRegistryIsBackedUpRestoredAndRepairedByCommands(t *testing.T) {
	c := planVoterCluster(t, "eu")
	requireNoError(t, c.Start(newContext(t)))
	stores, backup := c.ListNodes(config.RoleStore, "eu"), filepath.Join(t.TempDir(), "backup")
	path := stores[0].GetConfigPath()
	c.confirmCue("early")
	requireContains(t, c.waitForAllVoters(stores[0]), "eu/2", "leader", "follower")
	requireContains(t, requireCommand(t, "shows", "backup", "--config", path, "--output", backup), "saved the state of voter eu/")
	c.confirmCue("late")

	requireContains(t, requireCommandFailure(t, "shows", "replace", "--config", path), "stop the store first")
	requireNoError(t, stores[0].Stop(newContext(t)))
	requireContains(t, requireCommandFailure(t, "shows", "status", "--config", path), "unreachable", "eu/0")
	c.requireKnownIDs("early", "late")
	requireCommand(t, "shows", "replace", "--config", path)
	requireNoError(t, stores[0].Start())
	c.waitForAllVoters(stores[0])

	for _, lost := range stores[1:] {
		lost.Kill()
		requireNoError(t, os.RemoveAll(lost.Config.Store.Directory))
	}
	requireContains(t, requireCommandFailure(t, "shows", "replace", "--config", path), "may be needed")
	c.restartNodes(stores[1:]...)
	c.waitForAllVoters(stores[0])
	c.requireKnownIDs("early", "late")

	stores[0].Kill()
	requireContains(t, requireCommandFailure(t, "shows", "restore", "--config", path, "--input", path), "damaged or incomplete")
	requireCommand(t, "shows", "restore", "--config", path, "--input", backup)
	requireNoError(t, stores[0].Start())
	c.waitForAllVoters(stores[0])
	c.requireKnownIDs("early")
	requireNoError(t, c.postCue("late", "second"))
}

func TestRegistryRecoversOnOtherStoresAfterALostMajority(t *testing.T) {
	c := planVoterCluster(t, "eu", "us")
	eu, us := c.ListNodes(config.RoleStore, "eu"), c.ListNodes(config.RoleStore, "us")
	setVoters := func(nodes []*localcluster.Node, stores ...*localcluster.Node) {
		var voters []config.Voter
		for _, store := range stores {
			voters = append(voters, config.Voter{Region: store.Region, Index: store.Config.Store.Index, Address: store.Config.RPC.Listen.String()})
		}
		for _, node := range nodes {
			node.Config.Shows.Voters = voters
		}
	}
	setVoters(c.Nodes, eu[0], eu[1], us[0])
	requireNoError(t, c.Start(newContext(t)))
	requireContains(t, requireCommand(t, "validate", "--role", "store", "--config", us[0].GetConfigPath()), "but not of region eu")
	c.confirmCue("sold")
	c.restartNodes(us[0]) // It then has all that was confirmed.
	c.waitForAllVoters(us[0])

	secondary := c.listRegion("us")
	for _, node := range c.listRegion("eu") {
		node.Kill()
	}
	setVoters(secondary, us...)
	c.restartNodes(secondary...)
	waitForLogTail(t, us[0], 5, "liverelay shows recover")
	_ = us[0].Wait(newContext(t)) // It has failed.
	requireCommand(t, "shows", "recover", "--config", us[0].GetConfigPath())
	requireNoError(t, us[0].Start())
	c.waitForAllVoters(us[0])
	c.requireKnownIDs("sold")

	// The primary returns with its previous list.
	c.restartNodes(eu...)
	waitForLogTail(t, eu[0], 20, "could have two registries")
	requireContains(t, requireCommandFailure(t, "doctor", "--role", "store", "--config", eu[0].GetConfigPath()),
		"has the shows.voters [us/0 us/1 us/2]", "but not of region eu")
}

func TestWitnessKeepsTheRegistryAvailableWithoutARegion(t *testing.T) {
	c := planVoterCluster(t, "witness", "eu", "us")
	witness, voters := c.GetNode("witness-store-1"), c.gateway.Config.Shows.Voters
	us := c.GetNode("us-store-2").Config
	voters[1] = config.Voter{Region: "us", Index: 1, Address: us.RPC.Listen.String()}
	for _, node := range c.Nodes {
		node.IsSpare = node.Region == "witness" && node != witness
		node.Config.Regions, node.Config.Shows.Voters = slices.Delete(node.Config.Regions, 0, 1), voters
	}
	witness.Config.Store.Addresses, witness.Config.Store.RPCAddresses = nil, nil
	requireNoError(t, c.Start(newContext(t)))
	requireContains(t, c.waitForAllVoters(witness), "witness/0")
	requireContains(t, requireCommand(t, "doctor", "--role", "store", "--config", witness.GetConfigPath()), "and of any 1 region")
	c.confirmCue("sold")
	for _, node := range c.listRegion("eu") {
		node.Kill()
	}
	c.requireKnownIDs("sold")
	requireNoError(t, witness.Stop(newContext(t)))
}
