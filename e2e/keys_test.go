package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestKeyRotationDuringPlayback(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	revision := 1.0
	rotateKeys := func(phase string) {
		requireCommand(t, "keys", "rotate", phase, "--root", "--dir", string(cluster.Keys))
		revision++
		for _, node := range cluster.Nodes {
			requireNoError(t, node.WaitForMetric(newContext(t), "liverelay_key_revision", revision))
		}
	}
	// The restarted relay needs gossip, store connections and node RPC under the current keys.
	checkResume := func(viewer *runningViewer) {
		before := viewer.waitForFrames()
		cluster.findRelay(before.Relay).Kill()
		if after := viewer.waitForFrames(); after.JoinCount != 1 || after.ResumeCount == before.ResumeCount {
			t.Fatalf("revision %v: statistics = %+v, expected a resume and no second join", revision, after)
		}
		requireNoError(t, cluster.Start(newContext(t)))
	}
	firstViewer := cluster.playAsSubject("user-1")
	rotateKeys("stage")
	rotateKeys("activate")
	checkResume(firstViewer) // Its tickets are sealed under the previous key.
	rotateKeys("retire")
	checkResume(cluster.playAsSubject("user-2"))
	firstViewer.waitForFrames()
}

func TestKeyFilesAreReloaded(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	viewer := cluster.playAsSubject("user-1")
	requireNoError(t, os.Remove(cluster.Keys.GetTokenKeyPath()))
	requireNoError(t, os.Remove(cluster.Keys.GetTokenPublicKeyPath()))
	requireCommand(t, "keys", "generate", "--dir", string(cluster.Keys), "--region", localcluster.DefaultRegion)
	var err error
	cluster.Signer, err = auth.LoadTokenSigner(cluster.Keys.GetTokenKeyPath())
	requireNoError(t, err)
	// A damaged region file must not stop a node, or the reload of the other files.
	requireNoError(t, os.Truncate(cluster.Keys.GetRegionPath(localcluster.DefaultRegion), 100))
	for _, node := range cluster.Nodes {
		waitUntil(t, func() error {
			count, err := node.GetMetric(t.Context(), "liverelay_key_reload_failures_total")
			if err == nil && count < 2 {
				err = fmt.Errorf("%s counted %v reload failures, expected at least 2", node.Name, count)
			}
			return err
		})
	}
	cluster.playAsSubject("user-2")
	cluster.runViewer(viewer.token).waitForError(client.ErrUnauthorized)
	viewer.waitForFrames()
}

func TestGatewayServesItsTLSFiles(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	defer certificateSource.Close()
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	writePEM := func(blockType string, der []byte) string {
		path := filepath.Join(t.TempDir(), "tls.pem")
		requireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}), 0o600))
		return path
	}
	cluster := newCluster(t, localcluster.Options{})
	gateway := &cluster.GetNode("gateway-1").Config.Gateway
	gateway.PlainHTTP, gateway.TLSCertificateFile, gateway.TLSKeyFile = false, writePEM("CERTIFICATE", certificateSource.Certificate().Raw), writePEM("PRIVATE KEY", privateKey)
	requireNoError(t, cluster.Start(newContext(t)))
	_, err = client.FetchBootstrap(newContext(t), certificateSource.Client(), cluster.GetGatewayURL())
	requireNoError(t, err)
}
