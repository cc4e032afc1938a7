package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestCuesExpireAndSettingsEndAfterTheStoresClocksWereAhead(t *testing.T) {
	t.Parallel()
	c := sdkCluster{startCluster(t, localcluster.Options{
		Configure: func(node *localcluster.Node) { node.Config.Testing = &config.Testing{} },
	}), t}
	gateway := c.GetNode("gateway-1")
	stepClocks := func(step, expectedOffset time.Duration) {
		for _, store := range c.ListNodes(config.RoleStore, "") {
			requireNoError(t, store.StepClock(t.Context(), step))
		}
		waitUntil(t, func() error {
			_, text := requireResponse(t, http.StatusOK, http.MethodGet, c.GetGatewayURL()+"/v1/time", "", "")
			var millis int64
			_, err := fmt.Sscanf(text, `{"time_ms":%d`, &millis)
			if offset := time.Until(time.UnixMilli(millis)); (offset - expectedOffset).Abs() > time.Minute {
				return errors.Join(err, fmt.Errorf("the region's clock is %s ahead, expected %s", offset, expectedOffset))
			}
			return nil
		})
	}
	c.requireCueStored(gateway, "earlier", "0", 600)
	stepClocks(time.Hour, time.Hour)
	waitUntil(t, func() error {
		if status, _ := c.postCue(gateway, "earlier", "0", 600); status != http.StatusConflict {
			return fmt.Errorf("the repetition has status %d, expected 409 once the log's clock has passed its expiry", status)
		}
		return nil
	})
	stepClocks(-time.Hour, 0)
	c.replaceNodes(c.ListNodes(config.RoleRelay, "")) // Otherwise one may not have seen the correction yet.

	c.startClient("publish", auth.RolePublisher)
	c.requireCueStored(gateway, "sale", "19", 600)
	playing := c.recordCueIDs()
	waitForPattern(t, "sale.*", playing)
	c.requireCueStored(gateway, "greeting", "0", 3)
	c.callAdmin(http.MethodPatch, "/v1/shows/other", map[string]bool{"record": true})
	time.Sleep(5 * time.Second) // The greeting expires, and leaves the cached frames.
	waitForPattern(t, "sale", c.recordCueIDs())

	c.callAdmin(http.MethodPost, "/v1/shows/other/end", nil)
	waitUntil(t, func() error {
		body, err := gateway.CallAdmin(newContext(t), http.MethodGet, "/v1/shows/other/audience", nil)
		if !bytes.Contains(body, []byte(`"record":false`)) {
			return errors.Join(err, fmt.Errorf("the audience is %s, expected the default settings", body))
		}
		return nil
	})
}
