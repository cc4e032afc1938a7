package client

import (
	"context"
	"net/http"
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
