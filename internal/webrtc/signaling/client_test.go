package signaling

import (
	"errors"
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestOfferUsesNoDeadConnection(t *testing.T) {
	server := testtool.StartFailingServer(t, http.NotFound)
	for index := range 2 {
		_, err := Connect(t.Context(), ClientOptions{Protocol: WHIP, URL: server.URL, Parameters: NewOfferParameters()})
		if _, hasStatus := errors.AsType[*StatusError](err); !hasStatus {
			t.Fatalf("offer %d: error = %v, expected the server's 404", index, err)
		}
		server.SilenceConnections()
	}
}
