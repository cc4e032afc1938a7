package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestEndedShowOutlastsARestartOfAllRelaysWithoutWebhooks(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	audience := textSource(func() string {
		body, _ := cluster.GetNode("gateway-1").CallAdmin(t.Context(), http.MethodGet, sdkShowPath+"/audience", nil)
		return string(body)
	})
	cluster.startClient("publish", auth.RolePublisher)
	waitForPattern(t, `.*"state":"live".*\n`, audience)
	time.Sleep(5 * time.Second) // A gateway tracks shows at most 3 s after its start, and an origin announces every 2 s.
	cluster.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	relays := cluster.ListNodes(config.RoleRelay, "")
	for _, relay := range relays {
		relay.Kill()
	}
	for _, relay := range relays {
		requireNoError(t, relay.Start())
	}
	waitForPattern(t, `.*"state":"ended".*\n`, audience)
}
