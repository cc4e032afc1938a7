package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestDefaultClientLeavesADeadConnection(t *testing.T) {
	server := testtool.StartFailingServer(t, http.NotFound)
	isAnswered := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := FetchBootstrap(ctx, http.DefaultClient, server.URL)
		return strings.Contains(err.Error(), "404 Not Found")
	}
	for _, phase := range []string{"before", "after"} {
		for deadline := time.Now().Add(20 * time.Second); !isAnswered(); {
			if time.Now().After(deadline) {
				t.Fatalf("no answer within 20 s %s the connection's death", phase)
			}
		}
		server.SilenceConnections()
	}
}

func TestDefaultClientKeepsNoIdleConnectionToProbe(t *testing.T) {
	closures := make(chan struct{}, 1)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closures <- struct{}{}
		}
	}
	server.Start()
	defer server.Close()
	if _, err := FetchBootstrap(t.Context(), http.DefaultClient, server.URL); !strings.Contains(err.Error(), "404") {
		t.Fatal(err)
	}
	select {
	case <-closures:
	case <-time.After(20 * time.Second):
		t.Error("the connection is open 20 s after the response")
	}
}
