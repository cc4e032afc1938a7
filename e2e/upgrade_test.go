package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// releasedCommit is version 0.1.0.
const releasedCommit = "b3634df"

// buildRelease builds liverelay from the repository's history, and returns its path.
func buildRelease(t *testing.T) string {
	source, err := exec.CommandContext(t.Context(), "git", "-C", "..", "archive", releasedCommit).Output()
	if err != nil {
		t.Skipf("this checkout lacks commit %s: %v", releasedCommit, err)
	}
	build := exec.CommandContext(t.Context(), "sh", "-c", "tar -x && go build ./cmd/liverelay")
	build.Dir = t.TempDir()
	build.Stdin = bytes.NewReader(source)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build commit %s: %v\n%s", releasedCommit, err, output)
	}
	return filepath.Join(build.Dir, "liverelay")
}

// A released cluster with a released host is upgraded one node at a time, under a released and a current viewer.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	t.Parallel()
	released := buildRelease(t)
	for _, order := range []string{"stores first", "gateway first"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			cluster := sdkCluster{startCluster(t, localcluster.Options{
				Regions:   []localcluster.Region{{Name: "local", RelayCount: 3, OriginCount: 2, GatewayCount: 1}},
				Configure: func(node *localcluster.Node) { node.Executable = released },
			}), t}
			nodes := slices.Clone(cluster.Nodes)
			if order == "gateway first" {
				slices.Reverse(nodes)
			}
			checkRollingUpgrade(t, cluster, released, nodes)
		})
	}
}

func checkRollingUpgrade(t *testing.T, cluster sdkCluster, released string, nodes []*localcluster.Node) {
	startReleased := func(role auth.Role, arguments ...string) (readLog func() []byte) {
		token := signToken(t, cluster.Cluster, sdkShow, role)
		arguments = append(arguments, "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", token)
		_, readLog = startProcess(t, released, arguments...)
		return readLog
	}
	outputPath := filepath.Join(t.TempDir(), "output.h264")
	countWatchedFrames := func() int {
		output, _ := os.ReadFile(outputPath)
		_, frameCount := appendSlices(nil, output)
		return frameCount
	}
	startReleased(auth.RolePublisher, "publish")
	readWatchLog := startReleased(auth.RoleViewer, "watch", "--output", outputPath)
	current := cluster.playAsSubject("current")
	waitForBothViewers := func() {
		expectedCount := countWatchedFrames() + 45 // More than either playout buffer holds.
		waitUntil(t, func() error {
			if frameCount := countWatchedFrames(); frameCount < expectedCount {
				return fmt.Errorf("the released watch wrote %d frames, expected %d", frameCount, expectedCount)
			}
			return nil
		})
		current.waitForFrames()
	}
	waitForBothViewers()
	revokedToken := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": revokedToken})

	for _, node := range nodes {
		t.Logf("upgrading %s", node.Name)
		requireNoError(t, node.Stop(newContext(t)))
		node.Executable = ""
		requireNoError(t, node.Start())
		requireNoError(t, node.WaitUntilReady(newContext(t)))
		waitForBothViewers()
	}

	// Stopping each relay once more makes both viewers resume between upgraded relays.
	requireNoError(t, cluster.GetNode("relay-1").Stop(newContext(t)))
	requireNoError(t, cluster.Start(newContext(t)))
	for _, name := range []string{"relay-2", "relay-3"} {
		waitForBothViewers()
		requireNoError(t, cluster.GetNode(name).Stop(newContext(t)))
	}
	waitForBothViewers()
	releasedJoinCount := bytes.Count(readWatchLog(), []byte("msg=join"))
	if joinCount := current.GetStatistics().JoinCount; joinCount != 1 || releasedJoinCount != 1 {
		t.Errorf("the current SDK joined %d times and the released one %d, expected once each", joinCount, releasedJoinCount)
	}
	cluster.runViewer(revokedToken).waitForError(client.ErrRevoked)
}
