// Package authtest provides in-memory keys and tokens for tests.
package authtest

import (
	"crypto"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// DefaultRegion is the region of Deployment.Keyring.
const DefaultRegion = "local"

// Deployment holds the keys of one deployment.
type Deployment struct {
	Keyring  *auth.Keyring
	Signer   *auth.TokenSigner
	Verifier *auth.TokenVerifier

	tb       testing.TB
	root     *auth.RootKeys
	mutex    sync.Mutex
	keyrings map[string]*auth.Keyring
}

// New generates a deployment that shares no key with any other.
func New(tb testing.TB) *Deployment {
	tb.Helper()
	deployment := &Deployment{tb: tb, keyrings: map[string]*auth.Keyring{}}
	var err error
	deployment.root, err = auth.GenerateRootKeys()
	deployment.requireNoError(err)
	deployment.Signer, err = auth.GenerateTokenSigner()
	deployment.requireNoError(err)
	deployment.Verifier, err = auth.NewTokenVerifier(auth.VerifierOptions{PublicKeys: []crypto.PublicKey{deployment.Signer.GetPublicKey()}})
	deployment.requireNoError(err)
	deployment.Keyring = deployment.GetKeyring(DefaultRegion)
	return deployment
}

// GetKeyring returns the keyring of region, and issues it on first use.
func (d *Deployment) GetKeyring(region string) *auth.Keyring {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.keyrings[region] == nil {
		keys, err := d.root.IssueRegionKeys(region)
		d.requireNoError(err)
		d.keyrings[region], err = auth.NewKeyring(keys)
		d.requireNoError(err)
	}
	return d.keyrings[region]
}

// SignToken returns a unique token that is valid until the year 2100, in virtual time too.
func (d *Deployment) SignToken(show string, role auth.Role) string {
	token, err := d.Signer.SignToken(auth.Claims{Show: show, Role: role, ExpiresAt: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)})
	d.requireNoError(err)
	return token
}

func (d *Deployment) requireNoError(err error) {
	d.tb.Helper()
	if err != nil {
		d.tb.Fatal(err)
	}
}
