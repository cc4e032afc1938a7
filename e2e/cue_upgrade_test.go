package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Version 0.2.0 keeps cues only in its relays' memory, and does not read the show log.
func TestCueOfAShowWithoutAHostSurvivesAChangeFromOrToVersion020(t *testing.T) {
	t.Parallel()
	release := buildRelease(t, previousReleaseCommit)
	for direction, executables := range map[string][2]string{"upgrade": {release, ""}, "rollback": {"", release}} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			cluster := sdkCluster{startCluster(t, localcluster.Options{
				Regions:   []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}},
				Configure: func(node *localcluster.Node) { node.Executable = executables[0] },
			}), t}
			gateway := cluster.GetNode("gateway-1")
			cluster.requireCueStored(gateway, "earlier", "1", 600)
			for _, node := range cluster.Nodes {
				requireNoError(t, node.Stop(newContext(t)))
				node.Executable = executables[1]
				requireNoError(t, node.Start())
				requireNoError(t, node.WaitUntilReady(newContext(t)))
			}
			cluster.startClient("publish", auth.RolePublisher)
			cluster.playAsSubject("user")
			cluster.requireCueStored(gateway, "later", "2", 600)
			fired := cluster.recordCueIDs()
			waitForPattern(t, "(earlier,)?later", fired)
			var violation error
			if !strings.Contains(fired.String(), "earlier") {
				violation = errors.New("a joiner fires only the later cue")
			}
			if direction == "rollback" {
				requireNoError(t, violation)
			} else {
				testtool.ExpectFailure(t, "the upgrade loses a cue", violation)
			}
		})
	}
}
