package pass

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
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
		if _, otherSecret := expected.Seal(keyring); otherSecret == secret {
			t.Error("two passes share a secret")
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
