package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/native/control"
)

func makePass(t *testing.T, region string) []byte {
	document, err := json.Marshal(control.PassDocument{
		Version: control.Version, Show: "demo", Region: region, Sealed: []byte{1}, Secret: make([]byte, len(control.Key{})),
	})
	requireNoError(t, err)
	return document
}

func TestGatewaysSkipAnUnavailableGatewayAndReportARefusedToken(t *testing.T) {
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unavailable.Close()
	pass := makePass(t, "far")
	working := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer valid" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = writer.Write(pass)
	}))
	defer working.Close()
	gateways, err := NewGateways(http.DefaultClient, unavailable.URL, working.URL)
	requireNoError(t, err)
	if document, err := gateways.FetchPass(t.Context(), "demo", "valid"); err != nil || string(document) != string(pass) {
		t.Errorf("got %q with error %v, expected the second gateway's pass", document, err)
	}
	if _, err := gateways.FetchPass(t.Context(), "demo", "invalid"); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("err = %v, expected status 401", err)
	}
	for _, urls := range [][]string{nil, {working.URL, "eu.example.com"}, {working.URL, "htps://eu.example.com"}} {
		if _, err := NewGateways(http.DefaultClient, urls...); err == nil {
			t.Errorf("NewGateways accepted the URLs %q", urls)
		}
	}
}

func TestHomeRegionIsTheNamedOneOrThatOfThePass(t *testing.T) {
	bootstrap := makeBootstrap(t, "relay.invalid:443")
	for _, test := range []struct {
		region, passRegion, expectedHome string
		expectsPass                      bool
	}{
		{"", "home", "home", true},
		{"far", "home", "far", true},
		{"home", "unknown", "home", false},
	} {
		v, err := New(Options{Bootstrap: bootstrap, Show: "demo", Region: test.region, Pass: makePass(t, test.passRegion)})
		requireNoError(t, err)
		if v.regionNames[0] != test.expectedHome || (v.pass != nil) != test.expectsPass || (v.passErr == nil) != test.expectsPass {
			t.Errorf("%+v: the regions are %q, and the pass has the error %v", test, v.regionNames, v.passErr)
		}
	}
}
