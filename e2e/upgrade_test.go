package e2e

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const (
	previousReleaseCommit = "909628e"
	// showLogReleaseCommit is the release whose logs have no checksums.
	showLogReleaseCommit = "a440b97"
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

// selectRelease makes the next start of node run executable, without the keys that it would refuse. It returns the
// function that selects this release again.
func selectRelease(node *localcluster.Node, executable string) (restore func()) {
	current := *node.Config
	node.Executable, node.Config.Shows, node.Config.Egress = executable, config.Shows{}, config.Egress{}
	node.Config.Gateway.WebhookConcurrency, node.Config.Admin.BackendTokenFile = 0, ""
	return func() { node.Executable, *node.Config = "", current }
}

// stopNodes stops all nodes at once. It kills the relays, because their drain could move no viewer.
func (c sdkCluster) stopNodes() {
	var stops sync.WaitGroup
	for _, node := range c.Nodes {
		stops.Go(func() {
			if node.Role == config.RoleRelay {
				node.Kill()
			} else if node.IsRunning() {
				if err := node.Stop(newContext(c.t)); err != nil {
					c.t.Errorf("stop %s: %v", node.Name, err)
				}
			}
		})
	}
	stops.Wait()
}

// startRelease replaces all nodes with executable. upgrade stops those, calls each of whileStopped, and starts this release.
func (c sdkCluster) startRelease(executable string) (upgrade func(whileStopped ...func())) {
	c.stopNodes()
	var restores []func()
	for _, node := range c.Nodes {
		restores = append(restores, selectRelease(node, executable))
	}
	requireNoError(c.t, c.Start(newContext(c.t)))
	return func(whileStopped ...func()) {
		c.stopNodes()
		for _, change := range append(restores, whileStopped...) {
			change()
		}
		requireNoError(c.t, c.Start(newContext(c.t)))
	}
}

// watchProcess is `liverelay watch` of a release.
type watchProcess struct {
	executable, outputPath string
	readLog                func() []byte
}

func (c sdkCluster) startWatch(executable string) watchProcess {
	outputPath, token := filepath.Join(c.t.TempDir(), "output.h264"), signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer)
	_, readLog := startProcess(c.t, executable, "watch", "--output", outputPath, "--gateway", c.GetGatewayURL(), "--show", sdkShow, "--token", token)
	return watchProcess{executable, outputPath, readLog}
}

func (w watchProcess) countFrames() int {
	output, _ := os.ReadFile(w.outputPath)
	_, frameCount := appendSlices(nil, output)
	return frameCount
}

// waitForWatchedFrames waits until each process has written more new frames than a playout buffer holds.
func waitForWatchedFrames(t *testing.T, watches ...watchProcess) {
	t.Helper()
	var expectedCounts []int
	for _, watch := range watches {
		expectedCounts = append(expectedCounts, watch.countFrames()+45)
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

func TestUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	checkUpgrade(t, buildRelease(t, previousReleaseCommit))
}

func TestUpgradeFromTheReleaseWithoutChecksums(t *testing.T) {
	t.Parallel()
	checkUpgrade(t, buildRelease(t, showLogReleaseCommit))
}

// checkUpgrade follows CHANGELOG.md under the release's own publisher and viewer, and logs the gap in the picture.
func checkUpgrade(t *testing.T, release string) {
	cluster, webhooks := newShoppingCluster(t)
	webhooks.isDown.Store(true)
	upgrade, gateway := cluster.startRelease(release), cluster.GetNode("eu-gateway-1")
	streamKey := fetchCompactToken(t, gateway, signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher))
	startProcess(t, release, "publish", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", streamKey)
	releasedViewer := cluster.startWatch(release)
	var frameTime, longestGap atomic.Int64
	var firedCues eventLog
	viewer, err := client.New(client.Options{
		Bootstrap: cluster.fetchBootstrap(), Show: sdkShow, Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
		OnCue: func(cue client.Cue) { firedCues.addEvent(cue.ID) },
		OnVideo: func(client.VideoFrame) {
			if previous := frameTime.Swap(time.Now().UnixMilli()); previous != 0 {
				longestGap.Store(max(longestGap.Load(), frameTime.Load()-previous))
			}
		},
	})
	requireNoError(t, err)
	go func() { _ = viewer.Run(t.Context()) }() // A failure shows as a missing cue.
	waitForWatchedFrames(t, releasedViewer)
	cluster.requireCueStored(gateway, "sale", "19", 600)
	waitForPattern(t, "sale", &firedCues)
	cluster.requireCueStored(gateway, "brief", "1", 1)
	revokedToken, endedToken := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer), signToken(t, cluster.Cluster, "hats", auth.RoleViewer)
	for path, body := range map[string]string{"/v1/revocations": `{"token":"` + revokedToken + `"}`, "/v1/shows/hats/end": ""} {
		requireResponse(t, http.StatusNoContent, http.MethodPost, gateway.GetAdminURL()+path, cluster.AdminToken, body)
	}
	waitForPattern(t, "show.live.*", &webhooks.attemptedTypes)
	for _, store := range cluster.ListNodes(config.RoleStore, "us") {
		waitForPattern(t, `(?s).*"event".*`, textSource(func() string {
			content, _ := os.ReadFile(filepath.Join(store.Config.Store.Directory, "shows", "shows.log"))
			return string(content)
		}))
	}

	upgrade(func() { // Only the stores that are no voters keep their show logs.
		for _, node := range cluster.Nodes {
			if node.Role != config.RoleStore {
				requireNoError(t, os.RemoveAll(filepath.Join(node.Config.Node.StateDirectory, "shows-"+node.Name)))
			} else if node.Region == "eu" {
				requireNoError(t, os.RemoveAll(filepath.Join(node.Config.Store.Directory, "shows")))
			}
		}
	})
	for _, id := range []string{"sale", "brief"} {
		if status, text := cluster.postCue(gateway, id, "9", 600); status != http.StatusConflict {
			t.Errorf("another content for %s has status %d, expected 409: %s", id, status, text)
		}
	}
	waitForWatchedFrames(t, releasedViewer)
	cluster.requireCueStored(gateway, "stock", "3", 600)
	waitForPattern(t, "sale,(brief,)?stock", &firedCues)
	t.Logf("the viewer's longest gap between two frames is %d ms", longestGap.Load())
	waitForPattern(t, "sale,stock", cluster.recordCueIDs())
	cluster.runViewer(revokedToken).waitForError(client.ErrRevoked)
	requireResponse(t, http.StatusForbidden, http.MethodPost, cluster.GetGatewayURL()+"/v1/shows/hats/passes", endedToken, "{}")

	// The receiver checks that an event's body is the same from both releases.
	webhooks.isDown.Store(false)
	waitForPattern(t, "show.live,(show.host_reconnecting,)+show.live", webhooks)
	requireNoError(t, gateway.WaitForMetric(newContext(t), "liverelay_gateway_pending_webhooks", 0))
	webhooks.mutex.Lock()
	if len(webhooks.bodiesByID) != len(webhooks.typesBySequence) {
		t.Errorf("the events %v have the IDs %v, expected one ID for each", webhooks.typesBySequence, webhooks.bodiesByID)
	}
	webhooks.mutex.Unlock()
	store := cluster.ListNodes(config.RoleStore, "us")[0]
	store.Kill()
	requireNoError(t, cluster.Start(newContext(t)))
	if count := strings.Count(store.ReadLogTail(math.MaxInt32), "imported the show log"); count != 1 {
		t.Errorf("%s has imported its show log %d times, expected once", store.Name, count)
	}
}

func TestNodesOfTwoReleasesRefuseEachOther(t *testing.T) {
	t.Parallel()
	cluster := newMinimalCluster(t)
	previous, current := cluster.GetNode("store-1"), cluster.GetNode("store-2")
	selectRelease(previous, buildRelease(t, previousReleaseCommit))
	for _, store := range cluster.ListNodes(config.RoleStore, "") {
		requireNoError(t, store.Start())
	}
	for _, node := range []*localcluster.Node{previous, current} {
		waitForLogTail(t, node, math.MaxInt32, rpc.ErrOtherRelease.Error())
	}
}
