package publisher

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// startGateway returns the URL of a server that refuses every offer with status.
func startGateway(t *testing.T, status int, requestCount *atomic.Int32) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOfferMovesOnUntilAGatewayDecides(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	closed := httptest.NewServer(nil)
	closed.Close()
	var requestCount, unexpectedCount atomic.Int32
	unavailableURL := startGateway(t, http.StatusServiceUnavailable, &requestCount)
	forbiddenURL := startGateway(t, http.StatusForbidden, &requestCount)
	for name, test := range map[string]struct {
		urls           []string
		expectedStatus int
	}{
		"no TLS handshake":   {[]string{"https://" + silent.Addr().String(), closed.URL, unavailableURL, forbiddenURL}, http.StatusForbidden},
		"no answer":          {[]string{"http://" + silent.Addr().String(), forbiddenURL}, http.StatusForbidden},
		"all fail":           {[]string{closed.URL, unavailableURL, closed.URL}, http.StatusServiceUnavailable},
		"a refusal is final": {[]string{forbiddenURL, startGateway(t, http.StatusOK, &unexpectedCount)}, http.StatusForbidden},
	} {
		_, err := postOffer(t.Context(), test.urls, signaling.ClientOptions{Protocol: signaling.WHIP, Parameters: signaling.NewOfferParameters()})
		if refusal, ok := errors.AsType[*signaling.StatusError](err); !ok || refusal.Status != test.expectedStatus {
			t.Errorf("%s: err = %v, expected status %d", name, err, test.expectedStatus)
		}
	}
	if requestCount.Load() != 5 || unexpectedCount.Load() != 0 {
		t.Errorf("%d requests and %d after a final refusal, expected 5 and 0", requestCount.Load(), unexpectedCount.Load())
	}
}
