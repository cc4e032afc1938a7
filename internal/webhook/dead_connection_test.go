package webhook

import (
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestSenderLeavesADeadConnection(t *testing.T) {
	server := testtool.StartFailingServer(t, func(http.ResponseWriter, *http.Request) {})
	sender := NewSender(Endpoint{URL: server.URL}, nil, nil, nil)
	if err := sender.postMessage(t.Context(), "first", nil); err != nil {
		t.Fatal(err)
	}
	server.SilenceConnections()
	_ = sender.postMessage(t.Context(), "second", nil) // It fails unless the connection has been closed already.
	if err := sender.postMessage(t.Context(), "second", nil); err != nil {
		t.Fatalf("retry = %v, expected a delivery on a new connection", err)
	}
}
