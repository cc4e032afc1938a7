package e2e

import (
	"bytes"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// The publisher is of the oldest supported release, and there is a viewer of each release.
func TestClientsOfEachReleaseKeepTheirSessionsInARollingRestart(t *testing.T) {
	t.Parallel()
	executables := []string{buildRelease(t, showLogReleaseCommit), buildRelease(t, previousReleaseCommit), getBinaryPath("liverelay")}
	cluster := sdkCluster{startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: "local", RelayCount: 3, OriginCount: 2, GatewayCount: 1}},
	}), t}
	token := signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	startProcess(t, executables[0], "publish", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", token)
	var watches []watchProcess
	for _, executable := range executables {
		watches = append(watches, cluster.startWatch(executable))
	}
	waitForWatchedFrames(t, watches...)
	for _, node := range cluster.Nodes {
		t.Logf("restarting %s", node.Name)
		requireNoError(t, node.Stop(newContext(t)))
		requireNoError(t, node.Start())
		requireNoError(t, node.WaitUntilReady(newContext(t)))
		waitForWatchedFrames(t, watches...)
	}
	for _, watch := range watches {
		if joinCount := bytes.Count(watch.readLog(), []byte("msg=join")); joinCount != 1 {
			t.Errorf("%s joined %d times, expected once", watch.executable, joinCount)
		}
	}
}
