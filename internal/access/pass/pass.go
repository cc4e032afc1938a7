// Package pass seals a verified viewer token into a form that fits in a viewer's first datagram. A pass lets a relay
// send media before the handshake has finished. It resumes nothing, and is not single-use: see docs/protocol.md.
package pass

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/mac"
	"github.com/liverelay/liverelay/internal/native/control"
)

// A sealed pass is the version (1), the nonce (12), the ciphertext (52) and the tag (16). The version and the show
// name are the associated data. The nonce is the issue time (4), a random byte, and the start of the content under a mask,
// which is a MAC of all the rest. So only passes of the same second can collide, and no more often than with 8 random bytes:
// once in 45,000 years at 5,000 passes a second. content.go has the fields.
const (
	version      = 3
	headerSize   = 1 + chacha20poly1305.NonceSize
	maskedSize   = 7
	maskedOffset = headerSize - maskedSize

	// Size is the size of a sealed pass.
	Size = maskedOffset + contentSize + chacha20poly1305.Overhead
)

// The errors of Open.
var (
	ErrInvalid = errors.New("pass is malformed, or was not sealed by this region for this show and a current token key")
	ErrExpired = errors.New("pass has expired")

	errSigningKey = fmt.Errorf("%w: its token's signing key is not accepted", ErrInvalid)
	// errNotAuthentic concerns one region key, so Open tries the next.
	errNotAuthentic = errors.New("pass is not authentic under this region key")
)

// Pass is the content of a sealed pass.
type Pass struct {
	Show string
	// Identity holds what revocation needs. Open returns neither its TokenHash nor its ExpiresAt.
	Identity auth.Identity
	// IssueTime and Expiry are wall times, truncated to whole seconds.
	IssueTime, Expiry time.Time
	// Address is where the viewer receives. Only its addressproof.NetworkOf is sealed.
	Address netip.Addr
	// SigningKey is that of the token. If it is zero, the pass is bound to no key.
	SigningKey auth.KeyFingerprint
	// Open sets these. remainder is the number of seconds by which the token outlasts Expiry.
	remainder        int64
	tokenFingerprint tokenFingerprint
	// lacksTokenFingerprint marks an earlier version, which vouches for no token's text.
	lacksTokenFingerprint bool
}

// Seal encrypts p under the region's current key. sealed may travel in clear text. secret proves possession, and
// may travel only inside TLS.
func (p *Pass) Seal(keyring *auth.Keyring) (sealed []byte, secret control.Key) {
	buffer := binary.BigEndian.AppendUint32(append(make([]byte, 0, Size), version), uint32(p.IssueTime.Unix()))
	rand.Read(buffer[len(buffer):maskedOffset])
	buffer = p.appendContent(buffer[:maskedOffset])
	key := keyring.DerivedKeys(auth.PurposePass)[0]
	toggleMask(key, buffer, p.Show)
	sealed = newCipher(key).Seal(buffer[:headerSize], buffer[1:headerSize], buffer[headerSize:], formatAssociatedData(p.Show))
	return sealed, deriveKey(key, sealed)
}

// Open reverses Seal. It checks the expiry, and that the token's signing key is among signingKeys. The caller must
// still check that the viewer has secret, and that the identity is not revoked.
func Open(
	keyring *auth.Keyring, sealed []byte, show string, wallTime time.Time, signingKeys ...auth.KeyFingerprint,
) (Pass, control.Key, error) {
	if len(sealed) != Size {
		return Pass{}, control.Key{}, ErrInvalid
	}
	for _, key := range keyring.DerivedKeys(auth.PurposePass) {
		switch opened, err := openWithKey(key, sealed, show, signingKeys); {
		case errors.Is(err, errNotAuthentic):
		case err != nil:
			return Pass{}, control.Key{}, err
		case !wallTime.Before(opened.Expiry):
			return Pass{}, control.Key{}, ErrExpired
		default:
			opened.Show, opened.IssueTime = show, parseTime(sealed[1:])
			return opened, deriveKey(key, sealed), nil
		}
	}
	return Pass{}, control.Key{}, ErrInvalid
}

func openWithKey(regionKey, sealed []byte, show string, signingKeys []auth.KeyFingerprint) (Pass, error) {
	switch sealed[0] {
	case version:
		return openCurrentVersion(regionKey, sealed, show, signingKeys)
	case version1:
		return openVersion1(regionKey, sealed, show, signingKeys)
	case version2:
		return openVersion2(regionKey, sealed, show, signingKeys)
	default:
		return Pass{}, ErrInvalid
	}
}

func openCurrentVersion(regionKey, sealed []byte, show string, signingKeys []auth.KeyFingerprint) (Pass, error) {
	buffer, err := decrypt(append(make([]byte, 0, Size), sealed[:headerSize]...), regionKey, sealed, formatAssociatedData(show))
	if err != nil {
		return Pass{}, errNotAuthentic
	}
	toggleMask(regionKey, buffer, show)
	opened := Pass{IssueTime: parseTime(sealed[1:])}
	if !opened.parseContent(buffer[maskedOffset:], signingKeys) {
		return Pass{}, errSigningKey
	}
	return opened, nil
}

// formatAssociatedData starts with the version, which no show name does. Otherwise a holder could change the first
// byte of a pass, and have its content read in the layout of version 1.
func formatAssociatedData(show string) []byte {
	return append(append(make([]byte, 0, 1+len(show)), version), show...)
}

// decrypt appends the plaintext of sealed to output.
func decrypt(output, regionKey, sealed, associatedData []byte) ([]byte, error) {
	return newCipher(regionKey).Open(output, sealed[1:headerSize], sealed[headerSize:], associatedData)
}

// OpenWithVerifier calls Open with the signing keys of verifier. A gateway may have fetched a new key before this
// node, so a pass that none of them opens schedules a fetch, and a repetition of the request then succeeds.
func OpenWithVerifier(
	keyring *auth.Keyring, verifier *auth.TokenVerifier, sealed []byte, show string, wallTime time.Time,
) (Pass, control.Key, error) {
	opened, secret, err := Open(keyring, sealed, show, wallTime, verifier.ListSigningKeys()...)
	if errors.Is(err, errSigningKey) || errors.Is(err, ErrInvalid) && len(sealed) == Size && sealed[0] == version2 {
		verifier.RequestKeyRefresh()
	}
	return opened, secret, err
}

// toggleMask masks or unmasks the start of the content, in a pass that is not encrypted.
func toggleMask(regionKey, buffer []byte, show string) {
	// No sealed pass starts with this label, so the mask is not the secret of any.
	input := append(append(make([]byte, 0, 2*Size), "mask"...), buffer[:maskedOffset]...)
	mask := deriveKey(regionKey, append(append(input, buffer[headerSize:]...), show...))
	subtle.XORBytes(buffer[maskedOffset:], buffer[maskedOffset:headerSize], mask[:])
}

// MatchToken returns the identity of token if the pass is unexpired and was issued for that text. The issuer has
// verified the token, and the pass states all that grants access. A pass with its secret opens a session without any
// token in a browser, so the short fingerprint only has to tell an app's other tokens from this one.
func (p *Pass) MatchToken(token string, wallTime time.Time) (auth.Identity, bool) {
	identity := p.Identity
	identity.TokenHash = sha256.Sum256([]byte(token))
	isMatch := !p.lacksTokenFingerprint && tokenFingerprint(identity.TokenHash[:]) == p.tokenFingerprint
	return identity, isMatch && wallTime.Before(p.Expiry)
}

// MakeSessionIdentity returns identity with the token's signing key and expiry.
func (p *Pass) MakeSessionIdentity(identity auth.Identity) auth.Identity {
	identity.SigningKey = p.SigningKey
	identity.ExpiresAt = max(identity.ExpiresAt, p.Expiry.Unix()+p.remainder)
	return identity
}

// VerifyAddress treats the pass as an address proof for source.
func (p *Pass) VerifyAddress(source netip.Addr, wallTime time.Time) addressproof.Result {
	switch {
	case !addressproof.IsRecent(p.IssueTime, wallTime):
		return addressproof.ResultExpired
	case addressproof.NetworkOf(source) != addressproof.NetworkOf(p.Address):
		return addressproof.ResultMismatch
	default:
		return addressproof.ResultMatch
	}
}

// deriveKey returns the encryption key if sealed is empty, and otherwise the secret of that pass.
func deriveKey(regionKey, sealed []byte) control.Key {
	return mac.SumSHA256([mac.KeySize]byte(regionKey), sealed)
}

func newCipher(regionKey []byte) cipher.AEAD {
	key := deriveKey(regionKey, nil)
	aead, _ := chacha20poly1305.New(key[:]) // It fails only for a key of another size.
	return aead
}

func parseTime(input []byte) time.Time { return time.Unix(int64(binary.BigEndian.Uint32(input)), 0) }
