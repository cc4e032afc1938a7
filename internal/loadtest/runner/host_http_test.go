package runner

import (
	"errors"
	"net"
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
	dialAtOnce := func(_ <-chan struct{}, dial func() (net.Conn, error)) (net.Conn, error) { return dial() }
	response, err := e.newHostHTTPClient(1, dialAtOnce).Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if elapsed := time.Since(startTime); elapsed < 3*rtt {
		t.Errorf("elapsed = %v, expected at least %v for TCP, TLS and the request", elapsed, 3*rtt)
	}
}

func TestHostsDialWaitsForADescriptorUntilItsTimeout(t *testing.T) {
	t.Parallel()
	waitUntilCanceled := func(canceled <-chan struct{}, _ func() (net.Conn, error)) (net.Conn, error) {
		<-canceled
		return nil, net.ErrClosed
	}
	response, err := new(execution).newHostHTTPClient(1, waitUntilCanceled).Get("https://127.0.0.1:1")
	if err == nil {
		defer response.Body.Close()
	}
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("err = %v, expected the limiter's %v", err, net.ErrClosed)
	}
}
