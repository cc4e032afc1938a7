package runner

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestHostsRequestToAnotherRegionTakesThreeRoundTrips(t *testing.T) {
	const rtt = 50 * time.Millisecond
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	e := &execution{}
	e.service.GatewayURLs = [][]string{nil, {server.URL}}
	e.service.TLSConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	e.service.GetBackboneRTT = func(int, int) time.Duration { return rtt }
	startTime := time.Now()
	response, err := e.newHostHTTPClient(1).Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if elapsed := time.Since(startTime); elapsed < 3*rtt {
		t.Errorf("elapsed = %v, expected at least %v for TCP, TLS and the request", elapsed, 3*rtt)
	}
}
