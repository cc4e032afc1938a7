package e2e

import (
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// In a region of over 16 relays, a small show has two primary relays. Of six entries, at least four are not among them.
func TestEntryRelayAdmitsAndThenMovesASmallShowsViewers(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 17, OriginCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	cluster.startClient("publish", auth.RolePublisher, "--kbps", "200")
	var bootstrap control.Bootstrap
	requireNoError(t, json.Unmarshal(cluster.fetchBootstrap(), &bootstrap))
	var viewers []*client.Viewer
	var refusalCount atomic.Int32
	for _, entry := range cluster.ListNodes(config.RoleRelay, "")[:6] {
		bootstrap.Regions[0].Entries = []string{entry.Config.Relay.Listen.String()}
		document, err := json.Marshal(bootstrap)
		requireNoError(t, err)
		viewer, err := client.New(client.Options{
			Bootstrap: document, Show: sdkShow, Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
			OnEvent: func(event client.Event) {
				if event.Kind == client.EventRefusal && event.Reason == "redirect" {
					refusalCount.Add(1)
				}
			},
		})
		requireNoError(t, err)
		go func() { _ = viewer.Run(t.Context()) }() // A failure shows as missing frames.
		viewers = append(viewers, viewer)
	}
	waitUntil(t, func() error {
		movedCount := 0
		for _, viewer := range viewers {
			statistics := viewer.GetStatistics()
			if statistics.VideoFrameCount < 150 || statistics.JoinCount != 1 {
				return fmt.Errorf("statistics = %+v, expected 150 frames and one join", statistics)
			}
			movedCount += min(statistics.ResumeCount, 1)
		}
		if movedCount < 4 || refusalCount.Load() > 0 {
			return fmt.Errorf("%d viewers moved and %d were redirected, expected 4 and 0", movedCount, refusalCount.Load())
		}
		return nil
	})
	for _, viewer := range viewers {
		statistics := viewer.GetStatistics()
		t.Logf("at %v after %d resumes, frozen for %v", statistics.Relay, statistics.ResumeCount, statistics.FreezeTime)
	}
}
