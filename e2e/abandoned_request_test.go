package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// abandonAdminRequest posts body to path of sdkShow, and disconnects timeout after it has sent the request.
func (c sdkCluster) abandonAdminRequest(node *localcluster.Node, path, body string, timeout time.Duration) {
	ctx, cancel := context.WithCancel(newContext(c.t))
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { time.AfterFunc(timeout, cancel) },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.GetAdminURL()+sdkShowPath+path, strings.NewReader(body))
	requireNoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
	}
}

func TestShowEndsAlthoughTheCallerDisconnectsDuringTheWaitForACue(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startSingleRelayCluster(t), t}
	gateway := cluster.GetNode("gateway-1")
	cluster.startClient("publish", auth.RolePublisher)
	viewer := cluster.playAsSubject("user")
	cluster.requireCueStored(gateway, "winner", "7", 300)
	cluster.abandonAdminRequest(gateway, "/end", "", time.Second)
	viewer.waitForError(client.ErrShowEnded)

	// A repetition of the end answers within a timeout that is shorter than the wait.
	attemptCount := 0
	waitUntil(t, func() error {
		attemptCount++
		cluster.requireCueStored(gateway, fmt.Sprint("stock-", attemptCount), "1", 5)
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		startTime := time.Now()
		_, err := gateway.CallAdmin(ctx, http.MethodPost, sdkShowPath+"/end", nil)
		if err != nil {
			return fmt.Errorf("end %d failed after %v: %w", attemptCount, time.Since(startTime), err)
		}
		return nil
	})
}
