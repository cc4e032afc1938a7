package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"os"
	"slices"
	"strings"
	"testing"
)

func generateKeyDirectory(tb testing.TB) KeyDirectory {
	directory := KeyDirectory(tb.TempDir())
	must(directory.GenerateKeys([]string{"eu", "us"}))
	return directory
}

func loadRegion(directory KeyDirectory, region string) *Keyring {
	return must(LoadKeyring(directory.GetRegionPath(region)))
}

// listAcceptedCredentials returns the kinds of sender's credentials that receiver accepts.
func listAcceptedCredentials(sender, receiver *Keyring) string {
	var kinds []string
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{sender.GetCertificate().Leaf}}
	if receiver.GetServerTLSConfig().VerifyConnection(state) == nil {
		kinds = append(kinds, "certificate")
	}
	if receiver.VerifyNodeMessage([]byte("join"), sender.SignNodeMessage([]byte("join"))) {
		kinds = append(kinds, "message")
	}
	if slices.ContainsFunc(receiver.GetGossipKeys(), func(key []byte) bool { return bytes.Equal(key, sender.GetGossipKeys()[0]) }) {
		kinds = append(kinds, "gossip")
	}
	sealed, secret := sender.SealTickets(testWindow)
	if _, openedSecret, err := receiver.OpenTickets(sealed); err == nil && openedSecret == secret {
		kinds = append(kinds, "ticket")
	}
	return strings.Join(kinds, " ")
}

const allCredentials = "certificate message gossip ticket"

func checkAccepted(t *testing.T, description string, sender, receiver *Keyring, expected string) {
	t.Helper()
	if actual := listAcceptedCredentials(sender, receiver); actual != expected {
		t.Errorf("%s: accepted %q, expected %q", description, actual, expected)
	}
}

func TestCredentialScope(t *testing.T) {
	directory := generateKeyDirectory(t)
	keyring := loadRegion(directory, "eu")
	checkAccepted(t, "same region", keyring, loadRegion(directory, "eu"), allCredentials)
	checkAccepted(t, "other region", keyring, loadRegion(directory, "us"), "certificate message")
	checkAccepted(t, "other deployment", keyring, loadRegion(generateKeyDirectory(t), "eu"), "")
	if keyring.VerifyNodeMessage([]byte("b"), keyring.SignNodeMessage([]byte("a"))) {
		t.Error("the tag of another message was accepted")
	}
}

func TestAdjacentRotationPhasesInteroperate(t *testing.T) {
	for scope, acceptedAfterRetire := range map[RotationScope]string{{Region: "eu"}: "certificate message", {}: "certificate", {Root: true}: ""} {
		directory := generateKeyDirectory(t)
		original, reloaded, notificationCount := loadRegion(directory, "eu"), loadRegion(directory, "eu"), 0
		reloaded.Subscribe(func() { notificationCount++ })
		for _, phase := range []RotationPhase{PhaseStage, PhaseActivate, PhaseRetire} {
			previous, otherRegion := loadRegion(directory, "eu"), loadRegion(directory, "us")
			must(directory.RotateKeys(phase, scope))
			must(reloaded.Reload(directory.GetRegionPath("eu")))
			must(reloaded.Reload(directory.GetRegionPath("eu")))
			checkAccepted(t, "previous to "+string(phase), previous, reloaded, allCredentials)
			checkAccepted(t, string(phase)+" to previous", reloaded, previous, allCredentials)
			checkAccepted(t, string(phase)+" to other region", reloaded, otherRegion, "certificate message")
		}
		checkAccepted(t, "retired keys", original, reloaded, acceptedAfterRetire)
		if notificationCount != 3 || reloaded.GetRevision() != 4 {
			t.Errorf("%+v: %d notifications and revision %d, expected 3 and 4", scope, notificationCount, reloaded.GetRevision())
		}
	}
}

func TestOutOfOrderRotationChangesNoFile(t *testing.T) {
	directory := generateKeyDirectory(t)
	must(directory.RotateKeys(PhaseStage, RotationScope{Region: "us"}))
	root := must(os.ReadFile(directory.GetRootPath()))
	for _, phase := range []RotationPhase{PhaseStage, PhaseActivate, PhaseRetire} {
		if _, err := directory.RotateKeys(phase, RotationScope{}); err == nil {
			t.Errorf("phase %s of all regions succeeded during a rotation of one region", phase)
		}
	}
	if !bytes.Equal(root, must(os.ReadFile(directory.GetRootPath()))) || loadRegion(directory, "eu").GetRevision() != 1 {
		t.Error("a refused rotation changed a key file")
	}
}

func TestGenerateKeysReplacesNoFile(t *testing.T) {
	directory := generateKeyDirectory(t)
	if created := must(directory.GenerateKeys([]string{"eu", "asia"})); !slices.Equal(created, []string{directory.GetRegionPath("asia")}) {
		t.Errorf("created %v, expected only the new region's file", created)
	}
	os.Remove(directory.GetRootPath())
	if _, err := directory.GenerateKeys([]string{"africa"}); err == nil {
		t.Error("a second root was generated beside existing region keys")
	}
}

func TestReloadOfEditedKeyFile(t *testing.T) {
	directory := generateKeyDirectory(t)
	keyring, path := loadRegion(directory, "eu"), directory.GetRegionPath("eu")
	text := string(must(os.ReadFile(path)))
	for name, test := range map[string]struct{ text, expectedError string }{
		"BOM and CRLF":   {"\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n\r\n"), ""},
		"truncated":      {text[:100], "not a JSON key file"},
		"future version": {strings.Replace(text, `"version": 1`, `"version": 2`, 1), "version 2"},
		"root keys":      {string(must(os.ReadFile(directory.GetRootPath()))), kindRoot},
		"other region":   {string(must(os.ReadFile(directory.GetRegionPath("us")))), `region is "us"`},
		"long secret":    {strings.Replace(text, `"current": "`, `"current": "AAAA`, 1), "35 bytes"},
	} {
		must(0, os.WriteFile(path, []byte(test.text), 0o600))
		changed, err := keyring.Reload(path)
		if changed || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: changed = %t, err = %v, expected no change and error %q", name, changed, err, test.expectedError)
		}
	}
}

func TestCertificateFitsServerFlight(t *testing.T) {
	size := len(must(must(GenerateRootKeys()).IssueRegionKeys(strings.Repeat("r", 32))).Leaf.Certificate)
	if t.Logf("certificate size: %d bytes", size); size >= 450 {
		t.Error("expected fewer than 450 bytes")
	}
}
