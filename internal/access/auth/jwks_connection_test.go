package auth

import (
	"net/http"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestJWKSFetchUsesNoDeadConnection(t *testing.T) {
	server := testtool.StartFailingServer(t, http.NotFound)
	for index := range 2 {
		if _, _, err := FetchJWKS(t.Context(), server.URL); !strings.Contains(err.Error(), "status 404") {
			t.Fatalf("fetch %d: error = %v, expected the server's 404", index, err)
		}
		server.SilenceConnections()
	}
}
