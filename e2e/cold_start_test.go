package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
)

// restartNodes kills all nodes except runningNames, and starts them again except downNames.
func (c sdkCluster) restartNodes(runningNames, downNames []string) {
	for _, node := range c.Nodes {
		if !slices.Contains(runningNames, node.Name) {
			node.Kill()
		}
	}
	for _, node := range c.Nodes {
		if !node.IsRunning() && !slices.Contains(downNames, node.Name) {
			requireNoError(c.t, node.Start())
		}
	}
}

func TestColdStartPlaysAndKeepsRevocations(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ runningNames, downNames []string }{
		"one store down":        {downNames: []string{"store-1"}},
		"two stores down":       {downNames: []string{"store-1", "store-2"}},
		"three stores down":     {downNames: []string{"store-1", "store-2", "store-3"}},
		"gateway keeps running": {runningNames: []string{"gateway-1"}, downNames: []string{"store-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSDKCluster(t, nil)
			cluster.waitForOrigin("") // A publisher whose first request reaches no gateway exits.
			revokedToken := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
			cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": revokedToken})
			cluster.restartNodes(test.runningNames, test.downNames)
			startTime := time.Now()
			requireNoError(t, cluster.GetNode("gateway-1").WaitUntilReady(newContext(t)))
			revoked := cluster.runViewer(revokedToken)
			viewer := cluster.runViewer(signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer))
			waitUntil(t, func() error {
				if viewer.GetStatistics().VideoFrameCount == 0 {
					return errors.New("a valid token does not play")
				}
				return nil
			})
			t.Logf("first frame %v after the restart", time.Since(startTime))
			revoked.waitForError(client.ErrRevoked)
			if frameCount := revoked.GetStatistics().VideoFrameCount; frameCount != 0 {
				t.Errorf("the revoked token played %d frames, expected 0", frameCount)
			}
		})
	}
}

func TestErasedStoresRecoverRevocationsFromRelays(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{Cluster: newMinimalCluster(t), t: t}
	requireNoError(t, cluster.Start(newContext(t)))
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": "revoked"})
	stores := cluster.ListNodes(config.RoleStore, "")
	for _, node := range stores {
		node.Kill()
		requireNoError(t, os.Truncate(filepath.Join(node.Config.Store.Directory, "revocations", "revocations.log"), 0))
	}
	cluster.restartNodes(nil, nil)
	for _, node := range stores {
		requireNoError(t, node.WaitForMetric(newContext(t), "liverelay_revocations", 1))
	}
}
