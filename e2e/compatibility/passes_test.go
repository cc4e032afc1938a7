package compatibility

import (
	"errors"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Each file in testdata/passes is a pass document as an app stores it. The commit in its name wrote it, with the region
// key of testdata/0.1.0. cc618db is release 0.2.0, whose format 0.3.0 kept. 909628e is 0.3.1, which also opens the version 2 of 7bf61fa.
// cd46f0f writes version 3.
func TestStoredPassesOpen(t *testing.T) {
	issueTime, signingKey := time.Unix(1_800_000_000, 0), auth.KeyFingerprint([]byte("the key."))
	expiry, otherKey := issueTime.Add(10*time.Minute), auth.KeyFingerprint([]byte("another."))
	for name, test := range map[string]struct {
		signingKey  auth.KeyFingerprint
		tokenExpiry time.Time
	}{
		"cc618db":             {auth.KeyFingerprint{}, expiry},
		"7bf61fa":             {signingKey, expiry},
		"909628e-short-token": {signingKey, expiry},
		"909628e-long-token":  {signingKey, expiry.Add(24 * time.Hour)},
		"cd46f0f":             {signingKey, expiry.Add(24 * time.Hour)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				keyring := must(auth.LoadKeyring(releaseDirectory + "keys/region-eu.key"))
				document := must(control.ParsePassDocument(must(os.ReadFile("testdata/passes/" + name + ".json"))))
				requireEqual(t, document.ListAddresses(), []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:443")})

				opened, secret, err := pass.Open(keyring, document.Sealed, document.Show, issueTime, otherKey, signingKey)
				requireEqual(t, err, nil)
				requireEqual(t, secret[:], document.Secret)
				requireEqual(t, []any{opened.Show, opened.IssueTime, opened.Expiry, opened.Address},
					[]any{"demo", issueTime, expiry, netip.MustParseAddr("192.0.2.7")})
				requireEqual(t, opened.MakeSessionIdentity(opened.Identity), auth.Identity{
					SubjectHash: auth.HashClaim("user"), TokenIDHash: auth.HashClaim("id"), IssuedAt: 1_799_999_000,
					ExpiresAt: test.tokenExpiry.Unix(), SigningKey: test.signingKey,
				})

				_, _, err = pass.Open(keyring, document.Sealed, document.Show, issueTime, otherKey)
				requireEqual(t, errors.Is(err, pass.ErrInvalid), test.signingKey == signingKey)
				_, _, err = pass.Open(keyring, document.Sealed, "other", issueTime, signingKey)
				requireEqual(t, err, pass.ErrInvalid)
				_, _, err = pass.Open(keyring, document.Sealed, document.Show, expiry, signingKey)
				requireEqual(t, err, pass.ErrExpired)
				requireRefusalOfOtherVersions(t, keyring, document.Sealed, issueTime, signingKey)
			})
		})
	}
}

// The versions have different layouts, so a pass that opened under another would have another expiry and identity.
func requireRefusalOfOtherVersions(t *testing.T, keyring *auth.Keyring, sealed []byte, now time.Time, signingKey auth.KeyFingerprint) {
	t.Helper()
	for difference := 1; difference < 256; difference++ {
		changed := append([]byte{sealed[0] ^ byte(difference)}, sealed[1:]...)
		_, _, err := pass.Open(keyring, changed, "demo", now, signingKey)
		requireEqual(t, err, pass.ErrInvalid)
	}
}

func TestPassDoesNotOpenAsAnotherVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := must(auth.LoadKeyring(releaseDirectory + "keys/region-eu.key"))
		sealed, _ := (&pass.Pass{Show: "demo", IssueTime: time.Now(), Expiry: time.Now().Add(time.Hour)}).Seal(keyring)
		requireRefusalOfOtherVersions(t, keyring, sealed, time.Now(), auth.KeyFingerprint{1})
	})
}
