package publisher

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const gatewayRoundTripTime = 55 * time.Millisecond

// fakeGateways serves hosts whose names are BEHAVIOR.REGION.INDEX. A gateway that is "ok" refuses an offer for good, which
// ends postOffer as a session does.
type fakeGateways struct {
	mutex sync.Mutex
	// offerIndexes are the gateways that have read an offer.
	offerIndexes []int
	// outageEndTime is when the publisher's own network starts to work. Requests before it are never answered.
	outageEndTime time.Time
}

func (g *fakeGateways) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, fields := request.Context(), strings.Split(request.URL.Host, ".")
	behavior, isOffer := fields[0], request.Method == http.MethodPost
	if hasToken := request.Header.Get("Authorization") != ""; hasToken != isOffer {
		return nil, fmt.Errorf("%s has a token = %t", request.Method, hasToken)
	}
	if behavior == "closed" {
		return nil, errors.New("connection refused")
	}
	isConnected := behavior != "dead" && !time.Now().Before(g.outageEndTime)
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && isConnected {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	if g.mutex.Lock(); isOffer && isConnected {
		g.offerIndexes = append(g.offerIndexes, int(fields[2][0]-'0'))
	}
	g.mutex.Unlock()
	if !isConnected || behavior == "paused" || behavior == "deadrelays" && isOffer {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(gatewayRoundTripTime)
	response := httptest.NewRecorder()
	response.Header().Set(signaling.RegionHeader, fields[1])
	switch {
	case behavior == "proxy": // No gateway is behind it.
		response.Header().Del(signaling.RegionHeader)
		response.WriteHeader(http.StatusUnauthorized)
	case behavior == "wrongpath":
		response.WriteHeader(http.StatusNotFound)
	case !isOffer:
		response.WriteHeader(http.StatusNoContent)
	case behavior == "full":
		response.WriteHeader(http.StatusServiceUnavailable)
	default:
		response.WriteHeader(http.StatusForbidden)
	}
	return response.Result(), nil
}

func TestOfferMovesOnUntilAGatewayDecides(t *testing.T) {
	for name, test := range map[string]struct {
		gateways       string
		state          failoverState
		hasEarlyProbes bool
		outageDuration time.Duration
		// expectedStatus is 403 if it is 0.
		expectedStatus  int
		expectedIndexes []int
		maxMillis       int
	}{
		"a refusal is final":     {gateways: "ok.eu ok.us", expectedIndexes: []int{0}, maxMillis: 55},
		"no TLS handshake":       {gateways: "dead.eu closed.eu full.us ok.ap", expectedIndexes: []int{2, 3}, maxMillis: 790},
		"no answer":              {gateways: "paused.eu ok.us", expectedIndexes: []int{0, 1}, maxMillis: 2320},
		"a dead zone":            {gateways: "dead.eu ok.eu ok.us", hasEarlyProbes: true, expectedIndexes: []int{1}, maxMillis: 55},
		"a dead origin":          {gateways: "ok.eu ok.us", hasEarlyProbes: true, expectedIndexes: []int{0}, maxMillis: 55},
		"a dead region":          {gateways: "dead.eu dead.eu paused.eu ok.us ok.ap", hasEarlyProbes: true, expectedIndexes: []int{3}, maxMillis: 55},
		"a start beside it":      {gateways: "dead.eu dead.eu dead.eu ok.us", expectedIndexes: []int{3}, maxMillis: 720},
		"a full region":          {gateways: "full.eu full.eu full.eu ok.us", expectedIndexes: []int{0, 3}, maxMillis: 170},
		"one overloaded gateway": {gateways: "full.eu ok.eu", expectedIndexes: []int{0, 1}, maxMillis: 170},
		"the publisher's outage": {gateways: "ok.eu ok.us", outageDuration: 300 * time.Millisecond, expectedIndexes: []int{0}, maxMillis: 520},
		"unreachable relays":     {gateways: "ok.eu ok.eu ok.us", state: failoverState{avoidedRegions: []string{"eu"}}, expectedIndexes: []int{2}, maxMillis: 120},
		"wrong fallbacks":        {gateways: "closed.eu proxy.us wrongpath.us ok.ap", expectedIndexes: []int{3}, maxMillis: 120},
		"a first proxy":          {gateways: "proxy.eu ok.us", expectedIndexes: []int{0, 1}, maxMillis: 170},
		"a wrong first path":     {gateways: "wrongpath.eu ok.us", expectedIndexes: []int{0, 1}, maxMillis: 170},
		"only wrong paths":       {gateways: "wrongpath.eu wrongpath.us", expectedStatus: http.StatusNotFound, expectedIndexes: []int{0}, maxMillis: 120},
		"only the relays are dead": {
			gateways: "deadrelays.eu deadrelays.eu deadrelays.eu ok.us", state: failoverState{isReconnection: true}, hasEarlyProbes: true,
			expectedIndexes: []int{0, 3}, maxMillis: 810,
		},
		"all fail": {
			gateways: "closed.eu full.us dead.ap", expectedStatus: http.StatusServiceUnavailable, expectedIndexes: []int{1}, maxMillis: 1070,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(probeTimeout) // The probes of dead gateways outlast the offer.
				var urls []string
				for index, gateway := range strings.Fields(test.gateways) {
					urls = append(urls, fmt.Sprintf("https://%s.%d/whip", gateway, index))
				}
				gateways := &fakeGateways{outageEndTime: time.Now().Add(test.outageDuration)}
				httpClient := &http.Client{Transport: gateways}
				if test.hasEarlyProbes {
					test.state.probes = startProbes(urls, httpClient)
					time.Sleep(probeLead - lostGatewayLead)
				}
				startTime := time.Now()
				err := postOffer(t.Context(), urls, test.state, signaling.ClientOptions{
					Protocol: signaling.WHIP, Token: "token", HTTPClient: httpClient, Parameters: signaling.NewOfferParameters(),
				}).err
				expectedStatus := max(test.expectedStatus, http.StatusForbidden)
				if refusal, ok := errors.AsType[*signaling.StatusError](err); !ok || refusal.Status != expectedStatus {
					t.Errorf("err = %v, expected status %d", err, expectedStatus)
				}
				gateways.mutex.Lock()
				defer gateways.mutex.Unlock()
				if millis := int(time.Since(startTime).Milliseconds()); millis > test.maxMillis || !slices.Equal(gateways.offerIndexes, test.expectedIndexes) {
					t.Errorf("gateways %v got the offer in %d ms, expected %v in %d ms", gateways.offerIndexes, millis, test.expectedIndexes, test.maxMillis)
				}
			})
		})
	}
}

// Only a real transport shows that an unanswered TLS handshake counts as no connection.
func TestOfferPassesAGatewayWithoutATLSHandshake(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(signaling.RegionHeader, "us")
		if request.Method == http.MethodPost {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	// Without connectionTimeout, only the request's own timeout of 15 s would end the first offer.
	ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
	defer cancel()
	err = postOffer(ctx, []string{"https://" + silent.Addr().String(), server.URL}, failoverState{}, signaling.ClientOptions{
		Protocol: signaling.WHIP, HTTPClient: server.Client(), Parameters: signaling.NewOfferParameters(),
	}).err
	if refusal, ok := errors.AsType[*signaling.StatusError](err); !ok || refusal.Status != http.StatusForbidden {
		t.Errorf("err = %v, expected status 403", err)
	}
}

func TestGatewayIsLostOnlyIfAnotherAnswers(t *testing.T) {
	for urls, expected := range map[[2]string]bool{
		{"https://dead.eu.0", "https://ok.us.1"}: true, {"https://closed.eu.0", "https://ok.us.1"}: true,
		{"https://dead.eu.0", "https://dead.us.1"}: false, {"https://closed.eu.0", "https://closed.us.1"}: false,
		{"https://ok.eu.0", "https://dead.us.1"}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			probes := startProbes(urls[:], &http.Client{Transport: &fakeGateways{}})
			time.Sleep(probeLead - lostGatewayLead)
			if isLost := probes.isGatewayLost(0); isLost != expected {
				t.Errorf("%v: isGatewayLost = %t, expected %t", urls, isLost, expected)
			}
			time.Sleep(probeTimeout)
		})
	}
}

func TestThreeFailedSessionsMoveToAnotherRegion(t *testing.T) {
	var reconnection Reconnection
	for index, expected := range []string{"", "", "eu", "eu", "eu", "eu us", "eu us", "eu us", "us eu"} {
		session := &signaling.Session{URL: "https://gateway/session", Admission: "admission", Region: []string{"eu", "us", "eu"}[index/3]}
		reconnection.RecordSession(&Client{session: session, layers: &layerSet{}}, time.Second, true)
		if regions := strings.Join(reconnection.PrepareOptions(Options{}).failover.avoidedRegions, " "); regions != expected {
			t.Errorf("after %d failures, the avoided regions are %q, expected %q", index+1, regions, expected)
		}
	}
}

func TestLongGatewayListIsSampledAndCovered(t *testing.T) {
	for urlCount := 1; urlCount <= 130; urlCount++ {
		var options Options
		for index := range urlCount {
			options.FallbackURLs = append(options.FallbackURLs, fmt.Sprintf("https://%03d", index))
		}
		options.URL, options.FallbackURLs = options.FallbackURLs[0], options.FallbackURLs[1:]
		var reconnection Reconnection
		usedURLs := map[string]bool{}
		for range urlCount {
			prepared := reconnection.PrepareOptions(options)
			urls := prepared.listURLs()
			if len(slices.Compact(slices.Clone(urls))) != min(urlCount, maxGatewayCount) || urls[0] != options.URL || !slices.IsSorted(urls) {
				t.Fatalf("selected %v of %d gateways, expected up to %d in order, with the first", urls, urlCount, maxGatewayCount)
			}
			for _, url := range urls {
				usedURLs[url] = true
			}
			reconnection.PlanRetry(errors.New("no answer"))
		}
		if len(usedURLs) != urlCount {
			t.Errorf("the retries have used %d gateways, expected all %d", len(usedURLs), urlCount)
		}
	}
}
