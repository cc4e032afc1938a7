package pass

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestNodesAgreeOnARotatingCertificateSeed(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := auth.KeyDirectory(t.TempDir())
	_, err := directory.GenerateKeys([]string{"local"})
	requireNoError(err)
	loadKeyring := func() *auth.Keyring {
		keyring, err := auth.LoadKeyring(directory.GetRegionPath("local"))
		requireNoError(err)
		return keyring
	}
	agreeOnSeed := func(gateway, relay *auth.Keyring, issueDelay time.Duration) control.Key {
		t.Helper()
		content := newPass("192.0.2.7")
		content.IssueTime = issueTime.Add(issueDelay)
		sealed, secret := content.Seal(gateway)
		expected, err := DeriveCertificateSeed(gateway, sealed, secret)
		requireNoError(err)
		if seed, err := DeriveCertificateSeed(relay, sealed, secret); err != nil || seed != expected {
			t.Fatalf("the relay's seed differs from the gateway's: %v", err)
		}
		return expected
	}

	original := loadKeyring()
	seed := agreeOnSeed(original, original, 0)
	if agreeOnSeed(original, original, time.Minute) != seed ||
		agreeOnSeed(original, original, CertificatePeriod) == seed {
		t.Error("the seed does not change once a period")
	}
	previous := original
	for _, phase := range []auth.RotationPhase{auth.PhaseStage, auth.PhaseActivate, auth.PhaseRetire} {
		_, err := directory.RotateKeys(phase, auth.RotationScope{})
		requireNoError(err)
		current := loadKeyring()
		agreeOnSeed(previous, current, 0)
		agreeOnSeed(current, previous, 0)
		previous = current
	}
	if agreeOnSeed(previous, previous, 0) == seed {
		t.Error("the seed outlives a key rotation")
	}
}
