package mobile

import (
	"net/http"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestFetchUsesNoConnectionOfAnEarlierNetwork(t *testing.T) {
	server := testtool.StartFailingServer(t, http.NotFound)
	for index := range 2 {
		_, passErr := FetchPass(server.URL, "show", "token")
		server.SilenceConnections()
		_, bootstrapErr := FetchBootstrap(server.URL)
		for _, err := range []error{passErr, bootstrapErr} {
			if !strings.Contains(err.Error(), "404 Not Found") {
				t.Fatalf("round %d: error = %v, expected the server's 404", index, err)
			}
		}
	}
}
