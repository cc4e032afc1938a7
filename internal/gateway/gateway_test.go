package gateway

import (
	"context"
	"encoding/base64"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const whipPath = "/v1/shows/demo/whip"

var (
	testTransport = signaling.Transport{Credentials: peer.GenerateCredentials(), Fingerprint: peer.FormatFingerprint([32]byte{})}
	testOffer     = signaling.BuildOffer(signaling.WHIP, testTransport, signaling.NewOfferParameters())
)

// testGateway is a gateway in front of scripted relays, which it tries in the order of addRelay.
type testGateway struct {
	*authtest.Deployment
	t           *testing.T
	handler     http.Handler
	relays      []membership.Member
	deletedKeys chan string
	metrics     *prometheus.Registry
	// clockOffset is how far the gateway's clock is ahead.
	clockOffset  time.Duration
	accessStatus control.Status
}

func (g *testGateway) getWallTime() time.Time { return time.Now().Add(g.clockOffset) }

func (g *testGateway) getMembers() []membership.Member        { return g.relays }
func (g *testGateway) PickOrigins(string) []membership.Member { return g.relays }

func (g *testGateway) PickViewerRelays(_ string, _ uint64, previous ids.RelayID) []membership.Member {
	return new(failureTable).moveFailedLast(g.relays, previous)
}

func (*testGateway) isUnreachable(id ids.RelayID) bool {
	return id == ids.DeriveRelayID("unreachable")
}

func newTestGateway(t *testing.T, regions ...control.Region) *testGateway {
	return newDeploymentGateway(t, authtest.New(t), regions...)
}

func newDeploymentGateway(t *testing.T, deployment *authtest.Deployment, regions ...control.Region) *testGateway {
	client := rpc.NewClient(deployment.Keyring.GetClientTLSConfig())
	t.Cleanup(client.Close)
	return newGatewayWithClient(t, deployment, client, regions...)
}

func newGatewayWithClient(t *testing.T, deployment *authtest.Deployment, client *rpc.Client, regions ...control.Region) *testGateway {
	g := &testGateway{Deployment: deployment, t: t, deletedKeys: make(chan string, 8), metrics: prometheus.NewRegistry()}
	g.handler = NewServer(Options{
		Routes: route.NewTable(membership.Member{}), ListGuests: func(string) []shows.Guest { return nil },
		Keyring: g.Keyring, Tokens: g.Verifier, Regions: regions, GetMembers: g.getMembers, Placer: g, RPCClient: client,
		IsUnreachable: g.isUnreachable, GetWallTime: g.getWallTime, Logger: slog.New(slog.DiscardHandler), Registerer: g.metrics,
		GetAccessStatus:  func(auth.Identity, string) control.Status { return g.accessStatus },
		CreateCheckpoint: func(string, auth.Identity) revocation.Checkpoint { return revocation.Checkpoint{} },
	}).Handler
	return g
}

// addRelay starts a server for registerRelay.
func (g *testGateway) addRelay(key string, admit func() error) *httptest.Server {
	mux := http.NewServeMux()
	server := httptest.NewUnstartedServer(rpc.NewServer(nil, mux).Handler)
	server.EnableHTTP2 = true
	server.TLS = g.Keyring.GetServerTLSConfig()
	server.TLS.Certificates = append(server.TLS.Certificates, *g.Keyring.GetCertificate())
	server.StartTLS()
	g.t.Cleanup(server.Close)
	g.registerRelay(mux, server.Listener.Addr().String(), key, admit)
	return server
}

// registerRelay adds a relay that answers an offer with the session key, unless admit fails.
func (g *testGateway) registerRelay(mux *http.ServeMux, address, key string, admit func() error) {
	rpc.Handle(mux, signaling.CreateSessionPath, func(context.Context, signaling.CreateSessionRequest) (signaling.SessionState, error) {
		return signaling.SessionState{Key: key, Local: testTransport}, admit()
	})
	rpc.Handle(mux, signaling.DeleteSessionPath, func(_ context.Context, reference signaling.SessionReference) (struct{}, error) {
		g.deletedKeys <- reference.Key
		return struct{}{}, nil
	})
	g.relays = append(g.relays, membership.Member{
		Name: key, ID: ids.DeriveRelayID(key), Role: membership.RoleRelay, NodeAddress: address,
		MediaAddresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7000")},
	})
}

func admitSession() error { return nil }

// sendRequest sends a valid token and Content-Type, unless headers (name, value, ...) replace them.
func (g *testGateway) sendRequest(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+g.SignToken("demo", auth.RolePublisher))
	request.Header.Set("Content-Type", signaling.SDPMediaType+"; charset=utf-8")
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	g.handler.ServeHTTP(response, request)
	return response
}

func (g *testGateway) requireSessionAt(query, expectedKey string) (location string) {
	g.t.Helper()
	response := g.sendRequest("POST", whipPath+query, testOffer)
	location = response.Header().Get("Location")
	if response.Code != http.StatusCreated || !strings.HasPrefix(location, whipPath+"/") || !strings.HasSuffix(location, "-"+expectedKey) {
		g.t.Fatalf("POST%s: status %d, Location %q, body %q, expected a session at %s", query, response.Code, location, response.Body, expectedKey)
	}
	return location
}

func TestResponses(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("first", admitSession)
	sessionPath, fragmentType := g.requireSessionAt("", "first"), []string{"Content-Type", signaling.FragmentMediaType}
	for _, test := range []struct {
		method, path, body string
		headers            []string
		expectedStatus     int
		expectedText       string
	}{
		{"POST", whipPath, testOffer, nil, 201, "Etag: \"" + testTransport.Credentials.Ufrag},
		{"POST", whipPath, testOffer, []string{"Authorization", ""}, 401, "Www-Authenticate: Bearer"},
		{"POST", whipPath, testOffer, []string{"Authorization", "Bearer x.y.z"}, 401, "invalid token"},
		{"POST", "/v1/shows/other/whip", testOffer, nil, 403, `show "other"`},
		{"POST", "/v1/shows/demo/whep", testOffer, nil, 403, `role "viewer"`},
		{"POST", "/v1/shows/%3Cb%3E/whip", testOffer, nil, 400, "Content-Type: text/plain"},
		{"POST", whipPath + "?standby=maybe", testOffer, nil, 400, "parameter standby"},
		{"POST", whipPath + "?deferred=true", testOffer, nil, 422, "request a pass"},
		{"POST", whipPath, "hello", nil, 400, "malformed SDP"},
		{"POST", whipPath, testOffer, fragmentType, 415, "expected application/sdp"},
		{"POST", whipPath, strings.Repeat("a", signaling.MaxSDPSize+1), nil, 413, "65536"},
		{"POST", whipPath, strings.ReplaceAll(testOffer, "H264", "VP8"), nil, 422, "H.264"},
		{"PUT", whipPath, "", nil, 405, "Allow: GET, HEAD, POST"},
		{"GET", sessionPath, "", nil, 204, "Expose-Headers: Location, ETag, Link, Accept-Patch"},
		{"OPTIONS", sessionPath, "", []string{"Authorization", ""}, 204, "Allow-Headers: Authorization, Content-Type, If-Match"},
		{"PATCH", sessionPath, "", fragmentType, 428, "If-Match"},
		{"PATCH", sessionPath, "a=ice-ufrag:abcd", fragmentType, 400, "ice-pwd"},
		{"POST", strings.Replace(sessionPath, "/whip/", "/whep/", 1), `{"stall_ms":-1}`,
			[]string{"Content-Type", "application/json"}, 400, "stall_ms"},
		{"DELETE", whipPath + "/unknown", "", nil, 404, "relay"},
		{"DELETE", sessionPath, "", nil, 200, "session ended"},
		{"GET", "/assets/player.js", "", nil, 200, "Content-Type: text/javascript"},
		{"GET", "/publish/", "", nil, 200, "Content-Security-Policy"},
	} {
		response := g.sendRequest(test.method, test.path, test.body, test.headers...)
		_ = response.Header().Write(response.Body)
		if text := response.Body.String(); response.Code != test.expectedStatus || !strings.Contains(text, test.expectedText) || !strings.Contains(text, "Allow-Origin: *") {
			t.Errorf("%s %s: status %d, expected %d with %q:\n%s", test.method, test.path, response.Code, test.expectedStatus, test.expectedText, text)
		}
	}
}

func TestOfferPassesDeadFullAndPausedRelays(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("dead", admitSession).Close()
	g.addRelay("full", func() error { return errRegionFull })
	if response := g.sendRequest("POST", whipPath, testOffer); response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" {
		t.Errorf("status %d with %v, expected 503 and Retry-After", response.Code, response.Header())
	}
	resume := make(chan error)
	g.addRelay("paused", func() error { return <-resume })
	g.addRelay("healthy", admitSession)
	func() {
		defer close(resume)
		g.requireSessionAt("", "healthy")
	}()
	select {
	case key := <-g.deletedKeys:
		if key != "paused" {
			t.Errorf("the gateway deleted session %q", key)
		}
	case <-time.After(10 * time.Second):
		t.Error("the late session was not deleted")
	}
}

func TestStandbyAndAvoidSelectAnotherRelay(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("first", admitSession)
	avoidFirst := "?avoid=" + strings.TrimPrefix(g.requireSessionAt("", "first"), whipPath+"/")
	g.requireSessionAt(avoidFirst, "first")
	g.addRelay("second", admitSession)
	e := &endpoint{&gateway{Options: Options{Placer: g, IsUnreachable: g.isUnreachable}}, signaling.WHIP}
	standbyOrder := e.pickRelays(&signaling.CreateSessionRequest{Standby: true}, 0)
	avoidingOrder := e.pickRelays(&signaling.CreateSessionRequest{}, g.relays[0].ID)
	e.failures.recordCall(g.relays[0].ID, true)
	for _, order := range [][]membership.Member{standbyOrder, avoidingOrder, e.pickRelays(&signaling.CreateSessionRequest{}, 0)} {
		if len(order) != 2 || order[0].Name != "second" {
			t.Errorf("order = %v, expected the first relay last", order)
		}
	}
}

func TestUnreachableRelayIsTriedAfterAnAvoidedOne(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("unreachable", admitSession)
	g.addRelay("avoided", admitSession)
	for _, protocol := range []signaling.Protocol{signaling.WHIP, signaling.WHEP} {
		e := &endpoint{&gateway{Options: Options{Placer: g, IsUnreachable: g.isUnreachable}}, protocol}
		order := e.pickRelays(&signaling.CreateSessionRequest{}, g.relays[1].ID)
		if len(order) != 2 || order[0].Name != "avoided" {
			t.Errorf("%s: order = %v, expected the unreachable relay last", protocol, order)
		}
	}
}

func TestDeleteDoesNotWaitForASilentRelay(t *testing.T) {
	g := newTestGateway(t)
	g.deletedKeys = make(chan string) // The relay's handler blocks until the test receives.
	g.addRelay("first", admitSession)
	sessionPath, startTime := g.requireSessionAt("", "first"), time.Now()
	response := g.sendRequest("DELETE", sessionPath, "")
	if elapsed := time.Since(startTime); response.Code != http.StatusServiceUnavailable || elapsed >= relayTimeout {
		t.Errorf("status %d after %v, expected 503 before the relay's timeout", response.Code, elapsed)
	}
	<-g.deletedKeys
}

func TestTokenAsBasicPassword(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("first", admitSession)
	token := g.SignToken("demo", auth.RolePublisher)
	for password, expectedStatus := range map[string]int{token: 201, "x.y.z": 401, "": 401} {
		header := "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+password))
		response := g.sendRequest("POST", whipPath, testOffer, "Authorization", header)
		if response.Code != expectedStatus {
			t.Errorf("password %q: status %d, expected %d", password, response.Code, expectedStatus)
		}
	}
}

// In real time, a pause of hedgeDelay would also select another relay.
func TestRepeatedViewerOfferSelectsAnotherRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network rpctest.Network
		g := newGatewayWithClient(t, authtest.New(t), network.AddNode(t.Context(), "gateway:1").Client)
		for _, key := range []string{"first", "second"} {
			g.registerRelay(network.AddNode(t.Context(), key+":1").Mux, key+":1", key, admitSession)
		}
		offer := signaling.BuildOffer(signaling.WHEP, testTransport, signaling.NewOfferParameters())
		for _, show := range []string{"demo", "other"} {
			authorization := "Bearer " + g.SignToken(show, auth.RoleViewer)
			for index, expectedKey := range []string{"first", "second", "first"} {
				response := g.sendRequest("POST", "/v1/shows/"+show+"/whep", offer, "Authorization", authorization)
				if location := response.Header().Get("Location"); !strings.HasSuffix(location, "-"+expectedKey) {
					t.Errorf("show %s, offer %d: Location %q, body %q, expected a session at %s", show, index, location, response.Body, expectedKey)
				}
			}
		}
	})
}

func TestBootstrapListsHomeRegionFirst(t *testing.T) {
	for expectedEntry, homeEntries := range map[string][]string{"home.example:7000": {"home.example:7000"}, "192.0.2.1:7000": nil} {
		g := newTestGateway(t, control.Region{Name: "far", Entries: []string{"far.example:7000"}}, control.Region{Name: authtest.DefaultRegion, Entries: homeEntries})
		g.addRelay("first", admitSession)
		bootstrap, err := control.ParseBootstrap(g.sendRequest("GET", "/v1/bootstrap", "", "Authorization", "").Body.Bytes())
		if err != nil || len(bootstrap.Regions) != 2 || bootstrap.Regions[0].Entries[0] != expectedEntry {
			t.Errorf("bootstrap = %+v, %v, expected entry %s first", bootstrap, err, expectedEntry)
		}
	}
}
