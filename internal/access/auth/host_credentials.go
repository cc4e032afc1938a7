package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A host credential is its prefix, and in base64url a fixed-size payload and a tag. All regions accept it.
const (
	compactTokenPrefix = "lrk1_"
	admissionPrefix    = "lra2_"
	credentialTagSize  = 16
)

type compactPayload struct {
	Identity Identity
	Expiry   int64 // Unix seconds.
}

// IsCompactToken distinguishes a result of SignCompactToken from a JWT.
func IsCompactToken(token string) bool { return strings.HasPrefix(token, compactTokenPrefix) }

// SignCompactToken returns 133 characters that stand for a publisher's verified JWT of any size.
func (k *Keyring) SignCompactToken(token VerifiedToken, show string) string {
	return k.signCredential(compactTokenPrefix, compactPayload{token.Identity, token.Expiry.Unix()}, show)
}

// VerifyCompactToken checks that token lets its holder publish show at the time now.
func (k *Keyring) VerifyCompactToken(token, show string, now time.Time) (VerifiedToken, error) {
	var payload compactPayload
	if !k.verifyCredential(compactTokenPrefix, token, show, &payload) {
		return VerifiedToken{}, fmt.Errorf("%w: this deployment has not issued the key for show %q", ErrTokenInvalid, show)
	}
	if now.Unix() >= payload.Expiry {
		return VerifiedToken{}, ErrTokenExpired
	}
	return VerifiedToken{Identity: payload.Identity, Expiry: time.Unix(payload.Expiry, 0)}, nil
}

// parseCompactToken does not check the tag.
func parseCompactToken(token string) (identity Identity, expiry time.Time, err error) {
	var payload compactPayload
	if _, tag, ok := decodeCredential(compactTokenPrefix, token, &payload); !ok || len(tag) != credentialTagSize {
		return identity, expiry, fmt.Errorf("%w: the stream key is incomplete or malformed", ErrTokenInvalid)
	}
	return payload.Identity, time.Unix(payload.Expiry, 0), nil
}

// HashToken returns Identity.TokenHash of a JWT or a compact token, whatever its expiry. It checks a compact token's
// tag, because anyone who knows a hash could otherwise encode it as one.
func (k *Keyring) HashToken(token, show string) [32]byte {
	var payload compactPayload
	if k.verifyCredential(compactTokenPrefix, token, show, &payload) {
		return payload.Identity.TokenHash
	}
	return sha256.Sum256([]byte(token))
}

// Admission records when a gateway accepted a publisher's token.
type Admission struct {
	// FirstTime is that of the host's first offer, and RenewalTime that of its latest offer or renewal.
	FirstTime, RenewalTime time.Time
}

// SignAdmission returns a proof of admission that is valid only with token.
func (k *Keyring) SignAdmission(token string, admission Admission) string {
	return k.signCredential(admissionPrefix, [2]int64{admission.FirstTime.Unix(), admission.RenewalTime.Unix()}, token)
}

// VerifyAdmission reverses SignAdmission.
func (k *Keyring) VerifyAdmission(proof, token string) (admission Admission, isValid bool) {
	var unixTimes [2]int64
	isValid = k.verifyCredential(admissionPrefix, proof, token, &unixTimes)
	return Admission{time.Unix(unixTimes[0], 0), time.Unix(unixTimes[1], 0)}, isValid
}

// signCredential authenticates binding too, without including it.
func (k *Keyring) signCredential(prefix string, payload any, binding string) string {
	data, _ := binary.Append(nil, binary.BigEndian, payload) // Only a payload of variable size is an error.
	return prefix + base64.RawURLEncoding.EncodeToString(append(data, k.computeCredentialTags(prefix, data, binding)[0]...))
}

func (k *Keyring) verifyCredential(prefix, credential, binding string, payload any) bool {
	data, tag, ok := decodeCredential(prefix, credential, payload)
	return ok && slices.ContainsFunc(k.computeCredentialTags(prefix, data, binding), func(expected []byte) bool {
		return hmac.Equal(tag, expected)
	})
}

// computeCredentialTags returns a tag for each accepted key, the current one first.
func (k *Keyring) computeCredentialTags(prefix string, data []byte, binding string) (tags [][]byte) {
	for _, key := range k.DeriveNodeKeys("liverelay host credential " + prefix) {
		tags = append(tags, computeHMAC(key, slices.Concat(data, []byte(binding)))[:credentialTagSize])
	}
	return tags
}

func decodeCredential(prefix, credential string, payload any) (data, tag []byte, ok bool) {
	text, hasPrefix := strings.CutPrefix(credential, prefix)
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	if !hasPrefix || err != nil {
		return nil, nil, false
	}
	size, err := binary.Decode(decoded, binary.BigEndian, payload)
	return decoded[:size], decoded[size:], err == nil
}
