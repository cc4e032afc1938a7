package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestQueryDuringTheUpgradeFromVersion020KeepsAShowsCues(t *testing.T) {
	t.Parallel()
	requireCueImport(t, false)
}

func TestWaitingViewerKeepsAShowsCuesInTheUpgradeFromVersion020(t *testing.T) {
	t.Parallel()
	requireCueImport(t, true)
}

// requireCueImport upgrades a cluster while either a waiting viewer or a query names a show without a host.
func requireCueImport(t *testing.T, hasWaitingViewer bool) {
	release := buildRelease(t, previousReleaseCommit)
	cluster := sdkCluster{startCluster(t, localcluster.Options{
		Regions:   []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) { node.Executable = release },
	}), t}
	upgradeNodes := func(nodes ...*localcluster.Node) {
		for _, node := range nodes {
			requireNoError(t, node.Stop(newContext(t)))
			node.Executable = ""
			requireNoError(t, node.Start())
			requireNoError(t, node.WaitUntilReady(newContext(t)))
		}
	}
	gateway, stores := cluster.GetNode("gateway-1"), cluster.ListNodes(config.RoleStore, "")
	cluster.requireCueStored(gateway, "earlier", "1", 600)
	if hasWaitingViewer {
		viewer := cluster.runViewer(signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer))
		waitUntil(t, func() error {
			if viewer.GetStatistics().TicketCount == 0 {
				return errors.New("the viewer has no ticket")
			}
			return nil
		})
	}
	upgradeNodes(append(stores, cluster.GetNode("relay-1"))...)
	waitUntil(t, func() (err error) {
		if !hasWaitingViewer {
			_, err = gateway.CallAdmin(newContext(t), http.MethodGet, sdkShowPath+"/audience", nil)
		}
		content, readErr := os.ReadFile(filepath.Join(stores[0].Config.Store.Directory, "shows", "shows.log"))
		if !bytes.Contains(content, []byte("earlier")) {
			return errors.Join(errors.New("the show log lacks the cue"), err, readErr)
		}
		return nil
	})
	upgradeNodes(cluster.GetNode("relay-2"), gateway)
	cluster.startClient("publish", auth.RolePublisher)
	cluster.playAsSubject("user")
	waitForPattern(t, "earlier", cluster.recordCueIDs())
}
