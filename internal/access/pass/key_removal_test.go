package pass

import (
	"crypto"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
)

func TestKeyRemovalEndsAPassSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deployment, content, tokenExpiry := authtest.New(t), newPass("192.0.2.7"), issueTime.Add(24*time.Hour)
		content.SigningKey, content.Identity.ExpiresAt = deployment.Verifier.ListSigningKeys()[0], tokenExpiry.Unix()
		sealed, _ := content.Seal(deployment.Keyring)
		opened, _, err := Open(deployment.Keyring, sealed, content.Show, issueTime, content.SigningKey)
		for range 2 {
			err = errors.Join(err, deployment.Verifier.SetPublicKeys([]crypto.PublicKey{authtest.New(t).Signer.GetPublicKey()}))
			time.Sleep(time.Minute)
		}
		if err != nil {
			t.Fatal(err)
		}
		if !deployment.Verifier.HasRemovedKey(opened.MakeSessionIdentity(opened.Identity)) {
			t.Error("the session continues after the removal of its signing key")
		}
	})
}

func TestPassGivesTheExactExpiryOfATokenForUpTo48Days(t *testing.T) {
	keyring, content := authtest.New(t).Keyring, newPass("192.0.2.7")
	content.SigningKey = auth.KeyFingerprint{1, 2, 3}
	for remainder := int64(48 * 24 * 3600); remainder >= 0; remainder -= 1 + remainder/20 {
		content.Identity.ExpiresAt = content.Expiry.Unix() + remainder
		sealed, _ := content.Seal(keyring)
		opened, _, err := Open(keyring, sealed, content.Show, issueTime, content.SigningKey)
		if actual := opened.MakeSessionIdentity(opened.Identity).ExpiresAt; err != nil || actual != content.Identity.ExpiresAt {
			t.Fatalf("remainder %d s: ExpiresAt = %d, err = %v, expected %d", remainder, actual, err, content.Identity.ExpiresAt)
		}
	}
}
