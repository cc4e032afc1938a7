package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const (
	firstReleaseCommit    = "b3634df" // Version 0.1.0.
	previousReleaseCommit = "cc618db" // Version 0.2.0.
)

// buildRelease builds liverelay from the repository's history, and returns its path.
func buildRelease(t *testing.T, commit string) string {
	path, err := testtool.BuildRelease(t.Context(), commit)
	if errors.Is(err, testtool.ErrMissingCommit) {
		t.Skip(err)
	}
	requireNoError(t, err)
	return path
}

// A cluster of the previous release is upgraded one node at a time, under a viewer of each release and a current one.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	t.Parallel()
	first, previous := buildRelease(t, firstReleaseCommit), buildRelease(t, previousReleaseCommit)
	for _, order := range []string{"stores first", "gateway first"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			cluster := startRelease(t, previous)
			nodes := slices.Clone(cluster.Nodes)
			releases := []string{first, previous}
			if order == "gateway first" {
				slices.Reverse(nodes)
				slices.Reverse(releases)
			}
			checkRollingUpgrade(t, cluster, releases, nodes)
		})
	}
}

// The changelog's order of upgrade is stores, relays and gateways, which is that of Cluster.Nodes.
func TestRollingUpgradeFromVersion030(t *testing.T) {
	t.Parallel()
	release, previous := buildRelease(t, showLogReleaseCommit), buildRelease(t, previousReleaseCommit)
	cluster := startRelease(t, release)
	checkRollingUpgrade(t, cluster, []string{release, previous}, cluster.Nodes)
}

func startRelease(t *testing.T, executable string) sdkCluster {
	return sdkCluster{startCluster(t, localcluster.Options{
		Regions:   []localcluster.Region{{Name: "local", RelayCount: 3, OriginCount: 2, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) { node.Executable = executable },
	}), t}
}

// startExecutable runs a client command of executable, and returns a function that reads its log.
func (c sdkCluster) startExecutable(
	t *testing.T, executable string, role auth.Role, arguments ...string,
) func() []byte {
	token := signToken(t, c.Cluster, sdkShow, role)
	arguments = append(arguments, "--gateway", c.GetGatewayURL(), "--show", sdkShow, "--token", token)
	_, readLog := startProcess(t, executable, arguments...)
	return readLog
}

// watchProcess is `liverelay watch` of a release.
type watchProcess struct {
	executable, outputPath string
	readLog                func() []byte
}

func (w watchProcess) countFrames() int {
	output, _ := os.ReadFile(w.outputPath)
	_, frameCount := appendSlices(nil, output)
	return frameCount
}

func waitForWatchedFrames(t *testing.T, watches []watchProcess) {
	var expectedCounts []int
	for _, watch := range watches {
		expectedCounts = append(expectedCounts, watch.countFrames()+45) // More than any playout buffer holds.
	}
	waitUntil(t, func() error {
		for index, watch := range watches {
			if count := watch.countFrames(); count < expectedCounts[index] {
				return fmt.Errorf("%s wrote %d frames, expected %d", watch.executable, count, expectedCounts[index])
			}
		}
		return nil
	})
}

// checkRollingUpgrade publishes with the first of releases, and watches with each.
func checkRollingUpgrade(t *testing.T, cluster sdkCluster, releases []string, nodes []*localcluster.Node) {
	cluster.startExecutable(t, releases[0], auth.RolePublisher, "publish")
	var watches []watchProcess
	for _, executable := range releases {
		outputPath := filepath.Join(t.TempDir(), "output.h264")
		readLog := cluster.startExecutable(t, executable, auth.RoleViewer, "watch", "--output", outputPath)
		watches = append(watches, watchProcess{executable, outputPath, readLog})
	}
	current := cluster.playAsSubject("current")
	waitForAllViewers := func() {
		waitForWatchedFrames(t, watches)
		current.waitForFrames()
	}
	waitForAllViewers()
	revokedToken := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": revokedToken})

	for _, node := range nodes {
		t.Logf("upgrading %s", node.Name)
		requireNoError(t, node.Stop(newContext(t)))
		node.Executable = ""
		requireNoError(t, node.Start())
		requireNoError(t, node.WaitUntilReady(newContext(t)))
		waitForAllViewers()
	}

	// Stopping each relay once more makes all viewers resume between upgraded relays.
	requireNoError(t, cluster.GetNode("relay-1").Stop(newContext(t)))
	requireNoError(t, cluster.Start(newContext(t)))
	for _, name := range []string{"relay-2", "relay-3"} {
		waitForAllViewers()
		requireNoError(t, cluster.GetNode(name).Stop(newContext(t)))
	}
	waitForAllViewers()
	if joinCount := current.GetStatistics().JoinCount; joinCount != 1 {
		t.Errorf("the current SDK joined %d times, expected once", joinCount)
	}
	for _, watch := range watches {
		if joinCount := bytes.Count(watch.readLog(), []byte("msg=join")); joinCount != 1 {
			t.Errorf("%s joined %d times, expected once", watch.executable, joinCount)
		}
	}
	cluster.runViewer(revokedToken).waitForError(client.ErrRevoked)
}
