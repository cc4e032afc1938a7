package e2e

import (
	"math"
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestDeliveryMetricsCoverChildRelays(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, 2, localcluster.Region{Name: "east", RelayCount: 1, OriginCount: 1, GatewayCount: 1})
	c.startHost("host", "")
	c.startViewers()
	origin := c.GetNode("origin-1")
	metrics, err := origin.CallAdmin(newContext(t), http.MethodGet, "/metrics", nil)
	requireNoError(t, err)
	for _, name := range []string{"sent_packets", "lost_packets", "repair_packets", "parity_packets", "abandoned_repairs"} {
		requireContains(t, string(metrics), "liverelay_native_"+name+`_total{kind="relay"}`)
	}
	waitForMetricRange(t, origin, `liverelay_native_sent_packets_total{kind="relay"}`, 10, math.Inf(1))
}

func TestOriginOnlyRelayAddsNoViewerCapacity(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, 2, localcluster.Region{Name: "east", RelayCount: 1, OriginCount: 1, GatewayCount: 1})
	for name, isOriginOnly := range map[string]bool{"origin-1": true, "relay-1": false} {
		if capacity, err := c.GetNode(name).GetMetric(t.Context(), "liverelay_viewer_capacity"); err != nil || (capacity == 0) != isOriginOnly {
			t.Errorf("%s: capacity = %v and err = %v, expected 0 only for an origin-only relay", name, capacity, err)
		}
	}
}
