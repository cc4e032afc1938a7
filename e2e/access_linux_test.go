package e2e

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestIdleConnectionsLeaveDescriptorsFree(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	cluster, whepURL := startSingleRelay(t, nil)
	gateway, relay := cluster.GetNode("gateway-1"), cluster.GetNode("relay-1")
	// Each request keeps its connection open for at least 30 s.
	for pid, target := range map[int]struct {
		address config.Address
		request string
	}{
		gateway.GetPID(): {gateway.Config.Gateway.Listen, "GET /v1/bootstrap HTTP/1.1\r\nHost: gateway\r\n\r\n"},
		relay.GetPID():   {relay.Config.Relay.Listen, "\x00\x01\x00"},
	} {
		requireNoError(
			t,
			unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil),
		)
		for range 2 * descriptorLimit {
			dialNode(t, "tcp", target.address, []byte(target.request))
		}
	}
	// An exhausted node accepts nothing until its idle connections time out.
	for _, url := range []string{gateway.GetGatewayURL() + "/v1/bootstrap", relay.GetAdminURL() + "/readyz"} {
		response, err := (&http.Client{Timeout: 20 * time.Second, Transport: new(http.Transport)}).Get(url)
		requireNoError(t, err)
		response.Body.Close()
	}
	token := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	requireResponse(t, http.StatusCreated, "POST", whepURL, token, buildOffer(signaling.WHEP))
}
