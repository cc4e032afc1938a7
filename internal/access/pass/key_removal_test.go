package pass

import (
	"crypto"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestKeyRemovalEndsAPassSessionShortlyBeforeItsTokenExpires(t *testing.T) {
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
		isEnded := func(remainingLifetime time.Duration) bool {
			getWallTime := func() time.Time { return tokenExpiry.Add(-remainingLifetime) }
			return deployment.Verifier.HasRemovedKey(opened.MakeSessionIdentity(opened.Identity), getWallTime)
		}
		if !isEnded(3*time.Hour) || isEnded(0) {
			t.Fatalf("isEnded = %t 3 hours before the expiry and %t at it, expected true and false", isEnded(3*time.Hour), isEnded(0))
		}
		var violation error
		if !isEnded(time.Minute) {
			violation = errors.New("the session continues, although its token expires only in a minute")
		}
		testtool.ExpectFailure(t, "a pass session outlasts a key's removal in the last 9% of its token's lifetime", violation)
	})
}
