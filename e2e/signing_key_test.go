package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// sendPost returns the status and body of a POST with token to path of sdkShow at gateway.
func sendPost(t *testing.T, gateway *localcluster.Node, path, token string) (status int, body string) {
	request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, gateway.GetGatewayURL()+sdkShowPath+path, nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

func waitForPostStatus(t *testing.T, gateway *localcluster.Node, path, token string, expected int) (body string) {
	t.Helper()
	waitUntil(t, func() (err error) {
		var status int
		if status, body = sendPost(t, gateway, path, token); status != expected {
			err = fmt.Errorf("%s at %s has status %d, expected %d: %s", path, gateway.Name, status, expected, body)
		}
		return err
	})
	return body
}

// fetchCompactToken exchanges a publisher's token for that of a stream key.
func fetchCompactToken(t *testing.T, gateway *localcluster.Node, token string) string {
	t.Helper()
	var answer map[string]string
	requireNoError(t, json.Unmarshal([]byte(waitForPostStatus(t, gateway, "/stream-keys", token, http.StatusOK)), &answer))
	return strings.TrimPrefix(answer["stream_key"], sdkShow+"?token=")
}

// startJWKSCluster starts a cluster whose JWKS has only the key of signer.
func startJWKSCluster(t *testing.T) (cluster sdkCluster, signer *atomic.Pointer[auth.TokenSigner], replaceSigner func()) {
	signer = new(atomic.Pointer[auth.TokenSigner])
	replaceSigner = func() {
		generated, err := auth.GenerateTokenSigner()
		requireNoError(t, err)
		signer.Store(generated)
	}
	replaceSigner()
	issuer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		key, _ := jwkset.NewJWKFromKey(signer.Load().GetPublicKey(), jwkset.JWKOptions{})
		entry := key.Marshal()
		entry.KID = readKeyID(signer.Load())
		_ = json.NewEncoder(writer).Encode(jwkset.JWKSMarshal{Keys: []jwkset.JWKMarshal{entry}})
	}))
	t.Cleanup(issuer.Close)
	cluster = sdkCluster{newMinimalCluster(t), t}
	for _, node := range cluster.Nodes {
		node.Config.Tokens.JWKSURL = issuer.URL
	}
	requireNoError(t, cluster.Start(newContext(t)))
	return cluster, signer, replaceSigner
}

func TestRelayAcceptsAPassAfterAJWKSRotation(t *testing.T) {
	t.Parallel()
	cluster, signer, replaceSigner := startJWKSCluster(t)
	cluster.startClient("publish", auth.RolePublisher)
	cluster.playAsSubject("user")
	replaceSigner()
	token, err := signer.Load().SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer})
	requireNoError(t, err)
	waitForPostStatus(t, cluster.GetNode("gateway-1"), "/passes", token, http.StatusOK)
	if !receivesFrame(t, cluster.preparePassJoin(cluster.fetchPass(sdkShow, token)), waitTimeout) {
		t.Error("the pass started no session")
	}
}

func readKeyID(signer *auth.TokenSigner) string {
	token, _ := signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer})
	parsed, _, _ := jwt.NewParser().ParseUnverified(token, jwt.MapClaims{})
	keyID, _ := parsed.Header["kid"].(string)
	return keyID
}

// previousKey comes from the release whose stream keys name no signing key.
func TestCredentialsBetweenReleases(t *testing.T) {
	t.Parallel()
	release, cluster := buildRelease(t, showLogReleaseCommit), sdkCluster{newMinimalCluster(t), t}
	upgrade, current := cluster.startRelease(release), cluster.GetNode("gateway-1")
	token := signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	previousKey := fetchCompactToken(t, current, token)
	upgrade()
	currentKey := fetchCompactToken(t, current, token)
	fetchCompactToken(t, current, previousKey)
	startProcess(t, release, "publish", "--gateway", current.GetGatewayURL(), "--show", sdkShow, "--token", currentKey)
	cluster.playAsSubject("user")

	document := cluster.fetchPass(sdkShow, signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer))
	if !receivesFrame(t, cluster.preparePassJoin(document), 3*time.Second) {
		t.Error("the pass started no session")
	}

	cluster.removeSigningKey()
	waitForPostStatus(t, current, "/stream-keys", currentKey, http.StatusUnauthorized)
	var violation error
	if status, _ := sendPost(t, current, "/stream-keys", previousKey); status != http.StatusUnauthorized {
		violation = fmt.Errorf("the key has status %d, expected 401", status)
	}
	testtool.ExpectFailure(t, "a stream key of the previous release outlasts its signing key", violation)
}

func TestRemovalOfASigningKeyEndsItsOpenSessions(t *testing.T) {
	t.Parallel()
	cluster, _ := startSingleRelay(t, nil)
	viewer, token := cluster.playAsSubject("user"), signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	cluster.removeSigningKey()
	waitForPostStatus(t, cluster.GetNode("gateway-1"), "/passes", token, http.StatusUnauthorized)
	select {
	case err := <-viewer.result:
		t.Logf("the viewer ended with %v", err)
	case <-time.After(8 * time.Second):
		t.Error("the viewer still plays 8 s after the removal")
	}
}

// generateSigningKey returns the path of an unrelated public key.
func generateSigningKey(t *testing.T) string {
	otherKeys := auth.KeyDirectory(t.TempDir())
	_, err := otherKeys.GenerateKeys([]string{localcluster.DefaultRegion})
	requireNoError(t, err)
	return otherKeys.GetTokenPublicKeyPath()
}

// addSigningKey appends an unrelated token key to that of all nodes, and returns the file's previous content.
func (c sdkCluster) addSigningKey() []byte {
	oldKey, oldErr := os.ReadFile(c.Keys.GetTokenPublicKeyPath())
	newKey, newErr := os.ReadFile(generateSigningKey(c.t))
	requireNoError(c.t, errors.Join(oldErr, newErr, os.WriteFile(c.Keys.GetTokenPublicKeyPath(), slices.Concat(oldKey, newKey), 0o600)))
	return oldKey
}

// removeSigningKey replaces the token keys of all nodes with an unrelated one.
func (c sdkCluster) removeSigningKey() {
	requireNoError(c.t, os.Rename(generateSigningKey(c.t), c.Keys.GetTokenPublicKeyPath()))
}

// The gateway admits the host with its cached key set.
func TestRelayThatStartedAfterAJWKSRemovalEndsTheKeysHost(t *testing.T) {
	t.Parallel()
	cluster, signer, replaceSigner := startJWKSCluster(t)
	token, err := signer.Load().SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher})
	requireNoError(t, err)
	fetchCompactToken(t, cluster.GetNode("gateway-1"), token)
	replaceSigner()
	relay := cluster.GetNode("relay-1")
	requireNoError(t, relay.Stop(newContext(t)))
	requireNoError(t, relay.Start())
	requireNoError(t, cluster.WaitUntilReady(newContext(t)))
	startProcess(t, getBinaryPath("liverelay"), "publish", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", token)
	waitUntil(t, func() error { return cluster.checkSessionCount(1) })
	time.Sleep(40 * time.Second) // A relay confirms a key's absence after 30 s.
	requireNoError(t, cluster.checkSessionCount(0))
}

func TestHostWithAnExpiredTokenOutlastsAKeyReplacementAndNotTheRemoval(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{newMinimalCluster(t), t}
	requireNoError(t, cluster.Start(newContext(t)))
	token := requireCommand(t, "token", "--key", cluster.Keys.GetTokenKeyPath(), "--show", sdkShow, "--role", "publisher", "--ttl", "4s")
	startProcess(t, getBinaryPath("liverelay"), "publish", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", strings.TrimSpace(token))
	waitUntil(t, func() error { return cluster.checkSessionCount(1) })
	sessionID := cluster.callAdmin(http.MethodGet, "/v1/sessions", nil).Sessions[0].ID

	oldKey := cluster.addSigningKey()
	time.Sleep(6 * time.Second) // The token expires, and a removal would take effect.
	if sessions := cluster.callAdmin(http.MethodGet, "/v1/sessions", nil).Sessions; len(sessions) != 1 || sessions[0].ID != sessionID {
		t.Fatalf("sessions = %v, expected only %s", sessions, sessionID)
	}
	block, _ := pem.Decode(oldKey)
	digest := sha256.Sum256(block.Bytes)
	useTime, err := cluster.GetNode("relay-1").GetMetric(newContext(t),
		fmt.Sprintf(`liverelay_token_key_last_use_timestamp_seconds{key="%x"}`, digest[:8]))
	if age := time.Since(time.Unix(int64(useTime), 0)); err != nil || age > 5*time.Second {
		t.Errorf("the old key was last used %v ago, err = %v, expected at most 5 s", age, err)
	}

	cluster.removeSigningKey()
	waitUntil(t, func() error { return cluster.checkSessionCount(0) })
	time.Sleep(2 * time.Second) // The host tries to reconnect.
	requireNoError(t, cluster.checkSessionCount(0))
}

func (c sdkCluster) checkSessionCount(expectedCount int) error {
	if sessions := c.callAdmin(http.MethodGet, "/v1/sessions", nil).Sessions; len(sessions) != expectedCount {
		return fmt.Errorf("%d sessions, expected %d", len(sessions), expectedCount)
	}
	return nil
}
