package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
)

func TestWrongClockMisdatesNoRevocationWithoutAStoreQuorum(t *testing.T) {
	t.Parallel()
	cluster, _ := startSingleRelay(t, nil)
	stopped, gateway := cluster.ListNodes(config.RoleStore, "")[1:], cluster.GetNode("gateway-2")
	for _, node := range stopped {
		requireNoError(t, node.Stop(newContext(t)))
	}
	requireNoError(t, gateway.Stop(newContext(t)))
	requireNoError(t, gateway.Start())
	requireNoError(t, gateway.WaitUntilReady(newContext(t)))
	requireNoError(t, gateway.StepClock(t.Context(), time.Hour))
	request := map[string]string{"subject": "user"}
	for _, path := range []string{"/v1/revocations", sdkShowPath + "/end"} {
		if _, err := gateway.CallAdmin(newContext(t), http.MethodPost, path, request); !strings.Contains(fmt.Sprint(err), "503") {
			t.Fatalf("%s: err = %v, expected status 503", path, err)
		}
	}
	for _, node := range stopped {
		requireNoError(t, node.Start())
	}
	requireNoError(t, cluster.WaitUntilReady(newContext(t)))
	cluster.callAdmin(http.MethodPost, "/v1/revocations", request)
	time.Sleep(time.Second) // A revocation covers the current second.
	cluster.playAsSubject("user")
}
