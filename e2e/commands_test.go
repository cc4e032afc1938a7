package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// requireCommand runs liverelay, requires exit status 0, and returns its standard output.
func requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := runCommand(t, arguments...)
	if err != nil {
		t.Fatalf("liverelay %s: %v\n%s%s", arguments[0], err, stdout, stderr)
	}
	return strings.TrimSpace(stdout)
}

// requireCommandFailure runs liverelay, requires a nonzero exit status, and returns all its output.
func requireCommandFailure(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := runCommand(t, arguments...)
	if err == nil {
		t.Fatalf("liverelay %v succeeded:\n%s%s", arguments, stdout, stderr)
	}
	return stdout + stderr
}

func TestKeysAndTokenCommands(t *testing.T) {
	keys := auth.KeyDirectory(t.TempDir())
	requireContains(t, requireCommand(t, "keys", "generate", "--dir", string(keys), "--region", "eu"), "root.key", "region-eu.key")
	for _, path := range []string{keys.GetRootPath(), keys.GetRegionPath("eu"), keys.GetTokenKeyPath(), keys.GetAdminTokenPath()} {
		info, err := os.Stat(path)
		requireNoError(t, err)
		requireContains(t, info.Mode(), "-rw-------")
	}
	requireContains(t, requireCommandFailure(t, "keys", "rotate", "retire", "--dir", string(keys)), "activate phase precedes retire")

	arguments := []string{"token", "--key", keys.GetTokenKeyPath(), "--show", "sale", "--role", "publisher", "--ttl", "3h"}
	token := requireCommand(t, arguments...)
	publicKeys, err := auth.LoadTokenPublicKeys(keys.GetTokenPublicKeyPath())
	requireNoError(t, err)
	verifier, err := auth.NewTokenVerifier(auth.VerifierOptions{PublicKeys: publicKeys})
	requireNoError(t, err)
	_, err = verifier.VerifyToken(token, "sale", auth.RolePublisher, time.Now().Add(2*time.Hour))
	requireNoError(t, err)
	_, err = verifier.VerifyToken(token, "sale", auth.RolePublisher, time.Now().Add(3*time.Hour))
	requireContains(t, err, auth.ErrTokenExpired.Error())
	for flag, expected := range map[string]string{
		"--role=admin": "must be one of", "--show=a/b": "show name", "--ttl=0s": "--ttl", "--key=" + keys.GetTokenPublicKeyPath(): `expected "PRIVATE KEY"`,
	} {
		requireContains(t, requireCommandFailure(t, append(arguments, flag)...), expected)
	}
}

func TestNodesRefuseToStartWithoutKeys(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	cluster.Close()
	for _, name := range []string{"gateway-1", "relay-1", "store-1"} {
		t.Run(name, func(t *testing.T) {
			role, path := string(cluster.GetNode(name).Role), cluster.GetNode(name).GetConfigPath()
			requireContains(t, requireCommand(t, "validate", "--role", role, "--config", path), "valid "+role)
			t.Setenv("LIVERELAY_NODE_KEY_FILE", "")
			requireContains(t, requireCommandFailure(t, role, "--config", path), "node.key_file is required")
			t.Setenv("LIVERELAY_NODE_KEY_FILE", cluster.Keys.GetRootPath())
			requireContains(t, requireCommandFailure(t, role, "--config", path), "node.key_file", "liverelay-region-keys")
			requireContains(t, requireCommandFailure(t, "validate", "--role", role, "--config", path), "node.key_file")
		})
	}
}

func TestSignals(t *testing.T) {
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.DrainTimeout = time.Hour })
	for _, name := range []string{"relay-2", "relay-3"} {
		requireNoError(t, cluster.GetNode(name).Stop(newContext(t)))
	}
	// The viewer has no other relay, so this drain cannot complete.
	viewer, relay := cluster.playAsSubject("user"), cluster.GetNode("relay-1")
	requireNoError(t, relay.Signal(syscall.SIGTERM))
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_ready", 0))
	viewer.waitForFrames()
	requireContains(t, relay.Stop(newContext(t)), "exit status 1")
	requireContains(t, relay.ReadLogTail(5), "second signal")
	for _, name := range []string{"gateway-1", "store-1"} {
		requireNoError(t, cluster.GetNode(name).Stop(newContext(t)))
	}
}
