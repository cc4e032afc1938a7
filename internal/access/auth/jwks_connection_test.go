package auth

import (
	"net/http"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestJWKSFetchUsesNoDeadConnection(t *testing.T) {
	server := testtool.StartFailingServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/redirect" {
			http.Redirect(writer, request, "/", http.StatusFound)
		} else {
			http.NotFound(writer, request)
		}
	})
	for index, path := range []string{"/", "/", "/redirect", "/redirect"} {
		if _, _, err := FetchJWKS(t.Context(), server.URL+path); !strings.Contains(err.Error(), "status 404") {
			t.Fatalf("fetch %d: error = %v, expected the server's 404", index, err)
		}
		server.SilenceConnections()
	}
}
