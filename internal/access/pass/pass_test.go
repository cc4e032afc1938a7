package pass

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/native/control"
)

var issueTime = time.Unix(1_800_000_000, 0)

func newPass(address string) Pass {
	return Pass{
		Show:      "demo",
		Identity:  auth.Identity{SubjectHash: auth.HashClaim("user"), TokenIDHash: auth.HashClaim("id"), IssuedAt: 7},
		IssueTime: issueTime,
		Expiry:    issueTime.Add(time.Hour),
		Address:   netip.MustParseAddr(address),
	}
}

func TestOpenReversesSeal(t *testing.T) {
	keyring := authtest.New(t).Keyring
	for _, address := range []string{"192.0.2.7", "2001:db8:1:2::"} {
		expected := newPass(address)
		sealed, expectedSecret := expected.Seal(keyring)
		opened, secret, err := Open(keyring, sealed, "demo", issueTime)
		if err != nil || opened != expected || secret != expectedSecret {
			t.Errorf("Open = %+v, %v, expected %+v with the same secret", opened, err, expected)
		}
		secrets := map[control.Key]bool{}
		for range 64 {
			_, otherSecret := expected.Seal(keyring)
			secrets[otherSecret] = true
		}
		if len(secrets) < 16 { // They differ by a random byte, which gives 57 on average.
			t.Errorf("64 passes of one content have %d secrets, expected at least 16", len(secrets))
		}
	}
}

func TestOpenRefusesDamagedForeignAndExpiredPasses(t *testing.T) {
	deployment := authtest.New(t)
	content := newPass("192.0.2.7")
	sealed, _ := content.Seal(deployment.Keyring)
	for index := range sealed {
		damaged := bytes.Clone(sealed)
		damaged[index] ^= 1
		for _, input := range [][]byte{damaged, sealed[:index]} {
			if _, _, err := Open(deployment.Keyring, input, "demo", issueTime); !errors.Is(err, ErrInvalid) {
				t.Errorf("damaged or truncated at index %d: error %v", index, err)
			}
		}
	}
	if _, _, err := Open(deployment.Keyring, sealed, "other", issueTime); !errors.Is(err, ErrInvalid) {
		t.Errorf("another show: error %v", err)
	}
	if _, _, err := Open(deployment.GetKeyring("far"), sealed, "demo", issueTime); !errors.Is(err, ErrInvalid) {
		t.Errorf("another region: error %v", err)
	}
	if _, _, err := Open(deployment.Keyring, sealed, "demo", content.Expiry); !errors.Is(err, ErrExpired) {
		t.Errorf("at the expiry: error %v", err)
	}
}

func TestVerifyAddress(t *testing.T) {
	for _, test := range []struct {
		address, source string
		age             time.Duration
		expected        addressproof.Result
	}{
		{"192.0.2.7", "::ffff:192.0.2.7", 0, addressproof.ResultMatch},
		{"192.0.2.7", "192.0.2.8", 0, addressproof.ResultMismatch},
		{"192.0.2.7", "192.0.2.7", addressproof.Lifetime + time.Second, addressproof.ResultExpired},
		{"2001:db8:1:2::1", "2001:db8:1:2::2", 0, addressproof.ResultMatch},
		{"2001:db8:1:2::1", "2001:db8:1:3::1", 0, addressproof.ResultMismatch},
	} {
		content := newPass(test.address)
		result := content.VerifyAddress(netip.MustParseAddr(test.source), issueTime.Add(test.age))
		if result != test.expected {
			t.Errorf("%+v: result %s", test, result)
		}
	}
}

func TestBoundPassNeedsItsSigningKey(t *testing.T) {
	keyring, expected, otherKey := authtest.New(t).Keyring, newPass("192.0.2.7"), auth.KeyFingerprint{1, 3}
	expected.SigningKey = auth.KeyFingerprint{1, 2, 3}
	sealed, _ := expected.Seal(keyring)
	opened, _, err := Open(keyring, sealed, "demo", issueTime, otherKey, expected.SigningKey)
	if err != nil || opened != expected {
		t.Errorf("Open = %+v, %v, expected %+v", opened, err, expected)
	}
	if _, _, err := Open(keyring, sealed, "demo", issueTime, otherKey); !errors.Is(err, ErrInvalid) {
		t.Errorf("without its signing key: error %v", err)
	}
}

// With only the random byte, most of these passes would collide.
func TestBoundPassesOfOneSecondHaveDistinctNonces(t *testing.T) {
	keyring, nonces := authtest.New(t).Keyring, map[string]bool{}
	for index := range 10_000 {
		content := newPass("192.0.2.7")
		if content.SigningKey = (auth.KeyFingerprint{1}); index%2 == 0 {
			content.Identity.IssuedAt = int64(index)
		} else {
			content.Show = fmt.Sprint(index)
		}
		sealed, _ := content.Seal(keyring)
		if nonces[string(sealed[:headerSize])] {
			t.Fatalf("pass %d repeats a nonce", index)
		}
		nonces[string(sealed[:headerSize])] = true
	}
}

func TestPassGivesALowerBoundOfItsTokensExpiry(t *testing.T) {
	keyring, content := authtest.New(t).Keyring, newPass("192.0.2.7")
	content.SigningKey = auth.KeyFingerprint{1, 2, 3}
	for remainder := int64(0); remainder < 1<<32; remainder += 1 + remainder/20 {
		content.Identity.ExpiresAt = content.Expiry.Unix() + remainder
		sealed, _ := content.Seal(keyring)
		opened, _, err := Open(keyring, sealed, "demo", issueTime, auth.KeyFingerprint{1, 3}, content.SigningKey)
		identity := opened.MakeSessionIdentity(opened.Identity)
		if difference := content.Identity.ExpiresAt - identity.ExpiresAt; err != nil ||
			identity.SigningKey != content.SigningKey || difference < 0 || difference > 1+remainder*9/100 {
			t.Fatalf("remainder %d s: identity = %+v, err = %v, expected %+v", remainder, identity, err, content.Identity)
		}
		if _, _, err := Open(keyring, sealed, "demo", issueTime, auth.KeyFingerprint{1, 3}); !errors.Is(err, ErrInvalid) {
			t.Fatalf("remainder %d s: without its signing key, err = %v", remainder, err)
		}
	}
}
