// Package pass seals a verified viewer token into a form that fits in a viewer's first datagram. A pass lets a relay
// send media before the handshake has finished. It resumes nothing, and is not single-use: see docs/protocol.md.
package pass

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/mac"
	"github.com/liverelay/liverelay/internal/native/control"
)

// A sealed pass is the version (1), the nonce (12), the ciphertext (52) and the tag (16). The show name is the
// associated data. The nonce is the issue time and 8 random bytes, so only passes of the same second can collide:
// once in 45,000 years at 5,000 passes a second. binding.go derives 7 of those bytes. In boundVersion, which is only
// read, the token's signing key instead precedes the show name.
const (
	version      = 1
	boundVersion = 2
	headerSize   = 1 + chacha20poly1305.NonceSize

	// The offsets in the plaintext, which starts with the expiry.
	tokenIDOffset  = 4
	subjectOffset  = tokenIDOffset + 16
	issuedAtOffset = subjectOffset + 16
	networkOffset  = issuedAtOffset + 8
	plaintextSize  = networkOffset + 8

	// Size is the size of a sealed pass.
	Size = headerSize + plaintextSize + chacha20poly1305.Overhead

	// ipv4Marker precedes an IPv4 address. As the start of a /64 it is multicast, which is never a source.
	ipv4Marker = 0xFFFF_FFFF
)

// The errors of Open.
var (
	ErrInvalid = errors.New("pass is malformed, or was not sealed by this region for this show and a current token key")
	ErrExpired = errors.New("pass has expired")

	errSigningKey = fmt.Errorf("%w: its token's signing key is not accepted", ErrInvalid)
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
	// remainder is the number of seconds by which the token outlasts Expiry. Open sets it.
	remainder int64
}

// Seal encrypts p under the region's current key. sealed may travel in clear text. secret proves possession, and
// may travel only inside TLS.
func (p *Pass) Seal(keyring *auth.Keyring) (sealed []byte, secret control.Key) {
	buffer := append(make([]byte, 0, Size), version)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.IssueTime.Unix()))
	rand.Read(buffer[len(buffer):headerSize])
	buffer = binary.BigEndian.AppendUint32(buffer[:headerSize], uint32(p.Expiry.Unix()))
	buffer = append(buffer, p.Identity.TokenIDHash[:]...)
	buffer = append(buffer, p.Identity.SubjectHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, p.Identity.EncodeIssuedAt())
	buffer = appendNetwork(buffer, p.Address)
	key := keyring.DerivedKeys(auth.PurposePass)[0]
	unmasked := binding(buffer[bindingOffset:])
	unmasked[0] = 0 // An unbound pass has no marker.
	if p.SigningKey != (auth.KeyFingerprint{}) {
		unmasked = makeBinding(p.SigningKey, p.Identity.ExpiresAt-p.Expiry.Unix())
	}
	masked := unmasked.toggleMask(key, buffer, buffer[headerSize:], p.Show)
	copy(buffer[bindingOffset:], masked[:])
	sealed = newCipher(key).Seal(buffer[:headerSize], buffer[1:headerSize], buffer[headerSize:], []byte(p.Show))
	return sealed, deriveKey(key, sealed)
}

// Open reverses Seal. It checks the expiry, and that the token's signing key is among signingKeys. The caller must
// still check that the viewer has secret, and that the identity is not revoked.
func Open(
	keyring *auth.Keyring, sealed []byte, show string, wallTime time.Time, signingKeys ...auth.KeyFingerprint,
) (Pass, control.Key, error) {
	if len(sealed) != Size || sealed[0] != version && sealed[0] != boundVersion {
		return Pass{}, control.Key{}, ErrInvalid
	}
	if sealed[0] == version {
		return openWithAssociatedData(keyring, sealed, show, wallTime, []byte(show), signingKeys)
	}
	for _, signingKey := range signingKeys {
		// No show name has a zero byte, so no pass opens as one of version 1 for another show.
		associatedData := slices.Concat([]byte{0}, signingKey[:], []byte(show))
		opened, secret, err := openWithAssociatedData(keyring, sealed, show, wallTime, associatedData, signingKeys)
		if !errors.Is(err, ErrInvalid) {
			return opened, secret, err
		}
	}
	return Pass{}, control.Key{}, ErrInvalid
}

// OpenWithVerifier calls Open with the signing keys of verifier. A gateway may have fetched a new key before this
// node, so a pass that none of them opens schedules a fetch, and a repetition of the request then succeeds.
func OpenWithVerifier(
	keyring *auth.Keyring, verifier *auth.TokenVerifier, sealed []byte, show string, wallTime time.Time,
) (Pass, control.Key, error) {
	opened, secret, err := Open(keyring, sealed, show, wallTime, verifier.ListSigningKeys()...)
	if errors.Is(err, errSigningKey) || errors.Is(err, ErrInvalid) && len(sealed) == Size && sealed[0] == boundVersion {
		verifier.RequestKeyRefresh()
	}
	return opened, secret, err
}

func openWithAssociatedData(
	keyring *auth.Keyring, sealed []byte, show string, wallTime time.Time,
	associatedData []byte, signingKeys []auth.KeyFingerprint,
) (Pass, control.Key, error) {
	nonce := sealed[1:headerSize]
	for _, key := range keyring.DerivedKeys(auth.PurposePass) {
		plaintext, err := newCipher(key).Open(nil, nonce, sealed[headerSize:], associatedData)
		if err != nil {
			continue
		}
		signingKey, remainder, isAccepted := binding(sealed[bindingOffset:]).toggleMask(key, sealed, plaintext, show).
			findSigningKey(signingKeys)
		if !isAccepted {
			return Pass{}, control.Key{}, errSigningKey
		}
		issuedAt, isHidden := auth.DecodeIssuedAt(binary.BigEndian.Uint64(plaintext[issuedAtOffset:]))
		opened := Pass{
			Show: show, SigningKey: signingKey, remainder: remainder,
			Identity: auth.Identity{
				TokenIDHash: [16]byte(plaintext[tokenIDOffset:]),
				SubjectHash: [16]byte(plaintext[subjectOffset:]),
				IssuedAt:    issuedAt,
				IsHidden:    isHidden,
			},
			IssueTime: parseTime(nonce),
			Expiry:    parseTime(plaintext),
			Address:   parseNetwork(plaintext[networkOffset:]),
		}
		if !wallTime.Before(opened.Expiry) {
			return Pass{}, control.Key{}, ErrExpired
		}
		return opened, deriveKey(key, sealed), nil
	}
	return Pass{}, control.Key{}, ErrInvalid
}

// MatchToken returns the identity of token if the pass is unexpired and was issued for a token with that identity. It
// checks no signature: the issuer has, and the pass itself states the show, the role and all that grants access.
// A forged exp claim changes only whether a revocation that covers the token is extended.
func (p *Pass) MatchToken(token string, wallTime time.Time) (auth.Identity, bool) {
	identity, err := auth.ParseIdentity(token)
	expected := p.Identity
	expected.TokenHash, expected.ExpiresAt = identity.TokenHash, identity.ExpiresAt
	return identity, err == nil && identity == expected && wallTime.Before(p.Expiry)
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

func appendNetwork(output []byte, address netip.Addr) []byte {
	if address.Unmap().Is4() {
		return append(binary.BigEndian.AppendUint32(output, ipv4Marker), address.Unmap().AsSlice()...)
	}
	bytes := address.As16()
	return append(output, bytes[:8]...)
}

func parseNetwork(input []byte) netip.Addr {
	if binary.BigEndian.Uint32(input) == ipv4Marker {
		return netip.AddrFrom4([4]byte(input[4:]))
	}
	var bytes [16]byte
	copy(bytes[:], input)
	return netip.AddrFrom16(bytes)
}
