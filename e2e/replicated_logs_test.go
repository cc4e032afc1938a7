package e2e

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
)

// Each change of release is followed by a revocation and a cue, and by a restart of all nodes from their disks.
func TestLogsSurviveUpgradeRollbackAndUpgrade(t *testing.T) {
	t.Parallel()
	release := buildRelease(t, showLogReleaseCommit)
	cluster := sdkCluster{Cluster: newMinimalCluster(t), t: t}
	upgrade := cluster.startRelease(release)
	postCue := func(index, price int) error {
		body := map[string]any{"id": fmt.Sprint("sale-", index), "data": map[string]int{"price": price}}
		_, err := cluster.GetNode("gateway-1").CallAdmin(t.Context(), http.MethodPost, "/v1/shows/shoes/cues", body)
		return err
	}
	entryCount := 0
	addEntries := func() {
		cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": fmt.Sprint(entryCount)})
		waitUntil(t, func() error { return postCue(entryCount, 79) })
		entryCount++
	}
	addEntries()
	for _, isRollback := range []bool{false, true, false} {
		if isRollback {
			upgrade = cluster.startRelease(release)
		} else {
			upgrade()
		}
		addEntries()
		cluster.restartNodes(nil, nil)
		requireNoError(t, cluster.WaitUntilReady(newContext(t)))
		for index := range entryCount {
			if isRollback && index == 1 { // The earlier release cannot read the registry.
				continue
			}
			waitUntil(t, func() error {
				switch err := postCue(index, 39); {
				case err == nil:
					t.Fatalf("cue %d was lost: its id accepts another price", index)
				case !strings.Contains(err.Error(), "status 409"):
					return err
				}
				return postCue(index, 79)
			})
		}
		for _, node := range cluster.Nodes {
			requireNoError(t, node.WaitForMetric(newContext(t), "liverelay_revocations", float64(entryCount)))
			if log := node.ReadLogTail(math.MaxInt32); strings.Contains(log, "log is damaged") {
				t.Fatalf("%s did not read its whole log:\n%s", node.Name, log)
			}
		}
	}
}

func TestStoreExitsAfterAWriteErrorInTheRevocations(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{Cluster: newMinimalCluster(t), t: t}
	store := cluster.ListNodes(config.RoleStore, "")[0]
	requireNoError(t, cluster.Start(newContext(t)))
	requireNoError(t, os.Remove(filepath.Join(store.Config.Store.Directory, "revocations", "revocations.log")))
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]any{"subject": "user"})
	requireContains(t, store.Wait(newContext(t)), "exit status")
	waitForLogTail(t, store, 5, "revocations.log")
}

func TestStoreIsNotReadyUntilItsShowLogIsImported(t *testing.T) {
	t.Parallel()
	const cueCount = 30_000
	cluster := newMinimalCluster(t)
	stores := cluster.ListNodes(config.RoleStore, "")
	content, postTime := []byte("liverelay shows 1\n"), time.Now().UnixMilli()
	for index := range cueCount {
		content = fmt.Appendf(content, `{"show":"show-%d","cue":{"id":"sale","data":1,"post_time_ms":%d,"expiry_ms":%d}}`+"\n",
			index, postTime, postTime+600_000)
	}
	for _, store := range stores[1:2] {
		directory := filepath.Join(store.Config.Store.Directory, "shows")
		requireNoError(t, os.MkdirAll(directory, 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(directory, "shows.log"), content, 0o600))
	}
	for _, store := range stores {
		requireNoError(t, store.Start())
	}
	requireNoError(t, stores[1].WaitUntilReady(newContext(t)))
	stores[1].Kill()
	requireNoError(t, stores[0].WaitForMetric(newContext(t), "liverelay_registry_shows", cueCount))
}
