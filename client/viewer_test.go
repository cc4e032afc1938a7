package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/native/control"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func makeBootstrap(t *testing.T, homeEntries ...string) []byte {
	document, err := json.Marshal(control.Bootstrap{
		Version: control.Version, RootKeys: authtest.New(t).Keyring.GetRootKeys(),
		Regions: []control.Region{{Name: "far", Entries: []string{"slow.invalid:443"}}, {Name: "home", Entries: homeEntries}},
	})
	requireNoError(t, err)
	return document
}

func TestNewRejectsBadOptions(t *testing.T) {
	bootstrap := makeBootstrap(t, "relay.invalid:443")
	for expected, options := range map[string]Options{
		"show name":                      {Bootstrap: bootstrap, Show: "a/b"},
		"expected 0 or 100ms to 3s":      {Show: "demo", TargetDelay: 800},
		"both OnFrame and OnVideo":       {Show: "demo", OnFrame: func(Frame) {}, OnVideo: func(VideoFrame) {}},
		"bootstrap document":             {Show: "demo"},
		`expected one of ["far" "home"]`: {Bootstrap: bootstrap, Show: "demo", Region: "moon"},
		"a port from 1 to 65535":         {Bootstrap: makeBootstrap(t, "relay.invalid:70000"), Show: "demo"},
		"root key 0":                     {Bootstrap: []byte(`{"version":1,"root_keys":["AA=="],"regions":[{"entries":["a.invalid:1"]}]}`), Show: "demo"},
	} {
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err = %v, expected %q", err, expected)
		}
	}
}

func TestFetchBootstrapRejectsOtherContent(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/portal/v1/bootstrap", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") })
	mux.HandleFunc("/large/v1/bootstrap", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat(" ", maxBootstrapSize+1)) })
	server := httptest.NewServer(mux)
	defer server.Close()
	for url, expected := range map[string]string{
		server.URL: "404", server.URL + "/portal/": "invalid character", server.URL + "/large": "too large", "gateway.invalid": "expected https://",
	} {
		if _, err := FetchBootstrap(t.Context(), server.Client(), url); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: err = %v, expected %q", url, err, expected)
		}
	}
}

// The join starts although one name never resolves and the other fails at first.
func TestRunResolvesNamesAndChangesSocket(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer relay.Close()
	requireNoError(t, relay.SetDeadline(time.Now().Add(time.Minute)))
	address := relay.LocalAddr().(*net.UDPAddr).AddrPort()

	var hasFailed atomic.Bool
	viewer, err := New(Options{
		Bootstrap: makeBootstrap(t, "slow.invalid:443", fmt.Sprint("relay.invalid:", address.Port())), Region: "home", Show: "demo",
		OnEvent: func(event Event) { hasFailed.Store(event.Kind == EventLookupFailure) },
	})
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	viewer.lookupHost = func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if host == "slow.invalid" {
			<-ctx.Done()
		} else if hasFailed.Load() {
			return []netip.Addr{address.Addr()}, nil
		}
		return nil, errors.New("no such host")
	}
	result := make(chan error, 1)
	go func() { result <- viewer.Run(ctx) }()

	buffer := make([]byte, 1500)
	for sources := map[netip.AddrPort]bool{}; len(sources) < 2; viewer.NotifyNetworkChange() {
		size, source, err := relay.ReadFromUDPAddrPort(buffer)
		requireNoError(t, err)
		var request control.Request
		if request.Parse(buffer[:size]) != nil || request.Kind != control.KindJoin || request.Show != "demo" {
			t.Fatalf("request has kind %d and show %q", request.Kind, request.Show)
		}
		sources[source] = true
	}
	cancel()
	requireNoError(t, <-result)
	if err := viewer.Run(ctx); !errors.Is(err, errAlreadyRun) {
		t.Errorf("second Run: err = %v", err)
	}
}
