package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func (c sdkCluster) fetchPass(show, token string) *control.PassDocument {
	_, text := requireResponse(c.t, http.StatusOK, "POST", c.GetGatewayURL()+"/v1/shows/"+show+"/passes", token, "")
	document, err := control.ParsePassDocument([]byte(text))
	requireNoError(c.t, err)
	return document
}

// preparePassJoin returns what player.js derives from document for one session of sdkShow.
func (c sdkCluster) preparePassJoin(document *control.PassDocument) *signaling.Session {
	return c.preparePassJoinOf(sdkShow, document)
}

func (c sdkCluster) preparePassJoinOf(show string, document *control.PassDocument) *signaling.Session {
	certificate, err := peer.GenerateCertificate()
	requireNoError(c.t, err)
	join := signaling.PassJoin{Show: show}
	join.Pass = [pass.Size]byte(document.Sealed)
	join.CertificateDigest = sha256.Sum256(certificate.Certificate[0])
	rand.Read(join.Nonce[:])
	credentials := signaling.DerivePassCredentials(control.Key(document.Secret), join.FormatUfrag())
	relay := document.Relays[0]
	endpointURL := signaling.BuildEndpointURL(c.GetGatewayURL(), show, signaling.WHEP)
	return &signaling.Session{
		URL:        fmt.Sprintf("%s/%016x-%s", endpointURL, uint64(relay.ID), signaling.DeriveSessionKey(credentials.Ufrag)),
		Parameters: signaling.NewPassParameters(),
		PeerConfig: peer.Config{
			Controlling:       true,
			Local:             peer.GenerateCredentials(),
			Remote:            credentials,
			RemoteCandidates:  []udpio.Path{{Remote: relay.Addresses[0]}},
			Certificate:       certificate,
			RemoteFingerprint: peer.Fingerprint(document.Fingerprint),
		},
	}
}

func waitForPassResult(t *testing.T, relay *localcluster.Node, result string) {
	t.Helper()
	waitForMetricRange(t, relay, fmt.Sprintf("liverelay_whep_passes_total{result=%q}", result), 1, math.Inf(1))
}

func TestPassStartsSessionsOnlyForItsHolder(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, nil)
	relay := c.GetNode("relay-1")
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	valid := c.fetchPass(sdkShow, token)
	waitForMetricRange(t, relay, "liverelay_viewers", 0, 0)

	spent := c.preparePassJoin(valid)
	if !receivesFrame(t, spent, waitTimeout) {
		t.Fatal("the pass started no session")
	}
	password := spent.PeerConfig.Remote.Password
	restart := signaling.Fragment{}.BuildRestart(signaling.Transport{Credentials: peer.GenerateCredentials()})
	for _, method := range []string{"PATCH", "DELETE"} {
		otherPassword := c.preparePassJoin(valid).PeerConfig.Remote.Password
		requireResponse(t, http.StatusForbidden, method, spent.URL, otherPassword, restart, "If-Match", "*")
	}
	requireResponse(t, http.StatusUnprocessableEntity, "PATCH", spent.URL, password, restart, "If-Match", "*")
	requireResponse(t, http.StatusOK, "DELETE", spent.URL, password, "")

	revokedToken := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	revoked := c.fetchPass(sdkShow, revokedToken)
	openSession := c.preparePassJoin(revoked)
	if !receivesFrame(t, openSession, waitTimeout) {
		t.Fatal("the second pass started no session")
	}
	postedSession := postViewerOffer(t, endpointURL, revokedToken)
	c.callAdmin("POST", "/v1/revocations", map[string]string{"token": revokedToken})
	waitForMetricRange(t, relay, `liverelay_sessions{kind="whep"}`, 0, 0)
	requireResponse(t, http.StatusGone, "DELETE", openSession.URL, openSession.PeerConfig.Remote.Password, "")
	requireResponse(t, http.StatusGone, "DELETE", postedSession.URL, revokedToken, "")
	requireResponse(t, http.StatusForbidden, "POST", endpointURL, revokedToken, buildOffer(signaling.WHEP))

	copied := c.preparePassJoin(valid)
	copied.PeerConfig.Certificate = spent.PeerConfig.Certificate
	damaged := c.fetchPass(sdkShow, token)
	damaged.Sealed[pass.Size/2] ^= 1
	damaged.Secret = make([]byte, len(damaged.Secret)) // What a relay has after it fails to open a pass.
	withoutSecret := c.fetchPass(sdkShow, token)
	withoutSecret.Secret = valid.Secret
	otherShow := c.fetchPass("other", signToken(t, c.Cluster, "other", auth.RoleViewer))
	for name, session := range map[string]*signaling.Session{
		"replayed":                      spent,
		"used with another certificate": copied,
		"used without its secret":       c.preparePassJoin(withoutSecret),
		"damaged":                       c.preparePassJoin(damaged),
		"revoked":                       c.preparePassJoin(revoked),
		"for another show":              c.preparePassJoin(otherShow),
	} {
		if receivesFrame(t, session, time.Second) {
			t.Errorf("a pass that is %s gave media", name)
		}
	}
	if !receivesFrame(t, c.preparePassJoin(valid), waitTimeout) {
		t.Error("a valid pass gave no media")
	}
	requireNoError(t, relay.StepClock(t.Context(), time.Duration(valid.LifetimeSeconds)*time.Second))
	if receivesFrame(t, c.preparePassJoin(valid), time.Second) {
		t.Error("an expired pass gave media")
	}
	for _, result := range []string{"replayed", "invalid", "revoked", "expired"} {
		waitForPassResult(t, relay, result)
	}
	waitForMetricRange(t, relay, `liverelay_joins_total{kind="whep"}`, 3, 3)
}

// sendFirstCheck does all that the observer of a join can do. It returns a function that continues the join.
func sendFirstCheck(t *testing.T, session *signaling.Session) (continueJoin func() error) {
	conn, err := udpio.Listen(udpio.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	peerConfig := session.PeerConfig
	peerConfig.Wake = conn.Wake
	peerConfig.KeepDTLS = true
	peerConfig.Endpoint = rtpmedia.NewReceiver(time.Now(), session.Parameters, cancellingSink(func() {
		t.Error("a join without a slot got a frame")
	}))
	client := peer.New(time.Now(), peerConfig)
	t.Cleanup(func() { client.Close(time.Now(), nil) })
	client.Poll(time.Now(), conn)
	conn.Flush()
	return func() error { return udpio.Drive(newContext(t), conn, client) }
}

func TestPendingPassJoinsTakeNoSlot(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, func(configuration *config.Config) { configuration.Relay.Capacity = 1 })
	relay := c.GetNode("relay-1")
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	replayed := c.fetchPass(sdkShow, token)
	valid := c.fetchPass(sdkShow, token)
	for range 10 {
		sendFirstCheck(t, c.preparePassJoin(replayed))
	}
	waitForMetricRange(t, relay, `liverelay_whep_passes_total{result="no_room"}`, 6, 6)
	continueSlowJoin := sendFirstCheck(t, c.preparePassJoin(valid))
	waitForMetricRange(t, relay, `liverelay_whep_passes_total{result="accepted"}`, 5, 5)
	// The session limit counts only these sessions.
	if count, err := relay.GetMetric(t.Context(), `liverelay_sessions{kind="whep"}`); err != nil || count != 0 {
		t.Errorf("pending joins count as %v sessions, expected 0: %v", count, err)
	}

	if !receivesFrame(t, c.preparePassJoin(valid), waitTimeout) {
		t.Fatal("pending joins kept a viewer out")
	}
	if err := continueSlowJoin(); !errors.Is(err, peer.ErrClosedByRemote) {
		t.Errorf("the join that finished at a full relay got %v, expected %v", err, peer.ErrClosedByRemote)
	}
	sendFirstCheck(t, c.preparePassJoin(valid))
	waitForMetricRange(t, relay, `liverelay_whep_passes_total{result="no_room"}`, 7, 7)
	requireResponse(t, http.StatusServiceUnavailable, "POST", endpointURL, token, buildOffer(signaling.WHEP))
}
