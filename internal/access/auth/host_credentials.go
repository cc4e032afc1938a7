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

	"github.com/liverelay/liverelay/internal/shows"
)

// A host credential is its prefix, and in base64url a payload and a tag. All regions accept it.
const (
	compactTokenPrefix = "lrk1_"
	admissionPrefix    = "lra2_"
	// showAdmissionPrefix is that of an Admission with a Show.
	showAdmissionPrefix = "lra3_"
	credentialTagSize   = 16
)

// maxCompactSubjectSize keeps a stream key with the longest show name within the 512 bytes of SRT's stream ID.
const maxCompactSubjectSize = 200

// The markers identify a boundPayload, one with claims, and one whose subject is followed by the size and the name of a
// parent. The hash in a compactPayload has one at that offset once in 2^30 tokens.
var boundMarker, claimsMarker, guestMarker = [4]byte{'l', 'r', 'k', 2}, [4]byte{'l', 'r', 'k', 3}, [4]byte{'l', 'r', 'k', 4}

type compactPayload struct {
	TokenHash                [32]byte
	SubjectHash, TokenIDHash [16]byte
	IssuedAt, Expiry         int64 // Unix seconds.
}

// boundPayload is version 2 of compactPayload, and names its JWT's signing key. Its first 32 bytes are its TokenHash.
// It includes its show, which thus stays known after the key of its tag has been retired.
type boundPayload struct {
	// HashPrefix starts the JWT's TokenHash. It names the token at an origin, and keeps others from guessing the hash.
	HashPrefix [8]byte
	Marker     [4]byte
	SigningKey KeyFingerprint
	ShowHash   shortShowHash
	// Checksum detects a typing error without the show or any key.
	Checksum                 [3]byte
	SubjectHash, TokenIDHash [16]byte
	IssuedAt, Expiry         int64 // Unix seconds.
}

// claimsPayload follows a boundPayload in version 3, and precedes the subject.
type claimsPayload struct {
	PresentationDelayMillis uint16
	Record                  bool
	SubjectSize             uint8
}

type shortShowHash [9]byte

func hashShow(show string) shortShowHash {
	hash := HashClaim(show)
	return shortShowHash(hash[:])
}

func (p boundPayload) computeChecksum(claims []byte) [3]byte {
	p.Checksum = [3]byte{}
	data, _ := binary.Append(nil, binary.BigEndian, p) // Only a payload of variable size is an error.
	digest := sha256.Sum256(append(data, claims...))
	return [3]byte(digest[:])
}

// IsCompactToken distinguishes a result of SignCompactToken from a JWT.
func IsCompactToken(token string) bool { return strings.HasPrefix(token, compactTokenPrefix) }

// SignCompactToken returns 133 to 405 characters that stand for a publisher's verified JWT of any size. They have the
// lowest version that holds token. A subject of over maxCompactSubjectSize bytes is kept only as its hash.
func (k *Keyring) SignCompactToken(token VerifiedToken, show string) string {
	if token.SigningKey == (KeyFingerprint{}) {
		identity := token.Identity
		return k.signCredential(compactTokenPrefix, compactPayload{
			identity.TokenHash, identity.SubjectHash, identity.TokenIDHash, identity.IssuedAt, token.Expiry.Unix(),
		}, show)
	}
	payload := boundPayload{
		HashPrefix: [8]byte(token.Identity.TokenHash[:]),
		Marker:     boundMarker, SigningKey: token.SigningKey, ShowHash: hashShow(show),
		SubjectHash: token.Identity.SubjectHash, TokenIDHash: token.Identity.TokenIDHash,
		IssuedAt: token.Identity.IssuedAt, Expiry: token.Expiry.Unix(),
	}
	var parent []byte
	if token.Parent != "" {
		parent = append([]byte{byte(len(token.Parent))}, token.Parent...)
	}
	if len(token.Subject)+len(parent) > maxCompactSubjectSize {
		token.Subject = ""
	}
	var claims []byte
	fields := claimsPayload{uint16(token.Settings.PresentationDelayMillis), token.Settings.Record, uint8(len(token.Subject))}
	if fields != (claimsPayload{}) || parent != nil {
		claims, _ = binary.Append(nil, binary.BigEndian, fields)
		payload.Marker, claims = claimsMarker, append(claims, token.Subject...)
	}
	if parent != nil {
		payload.Marker, claims = guestMarker, append(claims, parent...)
	}
	payload.Checksum = payload.computeChecksum(claims)
	data, _ := binary.Append(nil, binary.BigEndian, payload)
	return k.signCredential(compactTokenPrefix, append(data, claims...), show)
}

// VerifyCompactToken checks that token lets its holder publish show at the time now. The caller must still pass its
// SigningKey to TokenVerifier.CheckSigningKey.
func (k *Keyring) VerifyCompactToken(token, show string, now time.Time) (VerifiedToken, error) {
	content, _, err := parseCompactToken(token)
	if err != nil || !k.verifyCredential(compactTokenPrefix, token, show, &compactPayload{}) {
		return VerifiedToken{}, fmt.Errorf("%w: this deployment has not issued the key for show %q", ErrTokenInvalid, show)
	}
	if !now.Before(content.Expiry) {
		return VerifiedToken{}, ErrTokenExpired
	}
	content.setParent(content.Parent, show)
	return content, nil
}

// parseCompactToken does not check the tag. showHash is zero for version 1.
func parseCompactToken(token string) (content VerifiedToken, showHash shortShowHash, err error) {
	var bound boundPayload
	data, _, ok := decodeCredential(compactTokenPrefix, token, &bound)
	claims := data[min(len(data), binary.Size(bound)):]
	hasClaims := bound.Marker == claimsMarker || bound.Marker == guestMarker
	isBound := bound.Marker == boundMarker || hasClaims
	if hasClaims {
		var fields claimsPayload
		size, err := binary.Decode(claims, binary.BigEndian, &fields)
		// The size keeps bytes of the show, which follows in the tag's input, out of the subject.
		subjectEnd := size + int(fields.SubjectSize)
		expectedSize := subjectEnd
		if bound.Marker == guestMarker && len(claims) > subjectEnd {
			expectedSize += 1 + int(claims[subjectEnd])
			content.Parent = string(claims[subjectEnd+1:])
		}
		ok = ok && err == nil && len(claims) == expectedSize && (bound.Marker == guestMarker) == (content.Parent != "")
		content.Subject = string(claims[size:min(subjectEnd, len(claims))])
		content.Settings = shows.Settings{PresentationDelayMillis: int(fields.PresentationDelayMillis), Record: fields.Record}
	} else {
		ok = ok && len(claims) == 0
	}
	if !ok || isBound && bound.Checksum != bound.computeChecksum(claims) {
		return VerifiedToken{}, showHash, fmt.Errorf("%w: the stream key is incomplete or mistyped", ErrTokenInvalid)
	}
	content.Identity = Identity{
		TokenHash: [32]byte(data), SubjectHash: bound.SubjectHash, TokenIDHash: bound.TokenIDHash, IssuedAt: bound.IssuedAt,
	}
	content.Expiry = time.Unix(bound.Expiry, 0)
	if isBound {
		content.SigningKey, showHash = bound.SigningKey, bound.ShowHash
	}
	return content, showHash, nil
}

// ParseAdmittedToken reads a token that a valid admission authenticates, so it needs none of the keys that signed it.
// It returns false unless the token names show.
func ParseAdmittedToken(token, show string) (VerifiedToken, bool) {
	content, showHash, err := parseHostToken(token)
	content.setParent(content.Parent, show)
	return content, err == nil && showHash == hashShow(show)
}

func parseHostToken(token string) (content VerifiedToken, showHash shortShowHash, err error) {
	if IsCompactToken(token) {
		return parseCompactToken(token)
	}
	return parseUnverifiedJWT(token)
}

// HashToken returns Identity.TokenHash of a JWT or a compact token, whatever its expiry. It checks the tag of
// version 1, because anyone who knows a JWT's hash could otherwise encode it as one. No JWT has a later version's hash.
func (k *Keyring) HashToken(token, show string) [32]byte {
	content, showHash, err := parseCompactToken(token)
	if err == nil && (showHash == hashShow(show) || k.verifyCredential(compactTokenPrefix, token, show, &compactPayload{})) {
		return content.Identity.TokenHash
	}
	return sha256.Sum256([]byte(token))
}

// Admission records when a gateway accepted a publisher's token.
type Admission struct {
	// FirstTime is that of the host's first offer, and RenewalTime that of its latest offer or renewal.
	FirstTime, RenewalTime time.Time
	// Show is set only for a token whose show is not otherwise known after a key rotation.
	Show string
}

// SignAdmission returns a proof of admission that is valid only with token.
func (k *Keyring) SignAdmission(token string, admission Admission) string {
	unixTimes := [2]int64{admission.FirstTime.Unix(), admission.RenewalTime.Unix()}
	if admission.Show != "" {
		return k.signCredential(showAdmissionPrefix, unixTimes, bindTokenToShow(token, admission.Show))
	}
	return k.signCredential(admissionPrefix, unixTimes, token)
}

// VerifyAdmission reverses SignAdmission. An admission with a Show is valid only if that is show.
func (k *Keyring) VerifyAdmission(proof, token, show string) (admission Admission, isValid bool) {
	var unixTimes [2]int64
	if isValid = k.verifyCredential(showAdmissionPrefix, proof, bindTokenToShow(token, show), &unixTimes); !isValid {
		show, isValid = "", k.verifyCredential(admissionPrefix, proof, token, &unixTimes)
	}
	return Admission{time.Unix(unixTimes[0], 0), time.Unix(unixTimes[1], 0), show}, isValid
}

func bindTokenToShow(token, show string) string { return fmt.Sprintf("%q%s", show, token) }

// HasCurrentTag reports whether the current node secret has issued a compact token for show. Otherwise a rotation has
// retired the secret of its tag, or is about to.
func (k *Keyring) HasCurrentTag(token, show string) bool {
	data, tag, ok := decodeCredential(compactTokenPrefix, token, &compactPayload{})
	return ok && hmac.Equal(tag, k.computeCredentialTags(compactTokenPrefix, data, show)[0])
}

// signCredential authenticates binding too, without including it.
func (k *Keyring) signCredential(prefix string, payload any, binding string) string {
	data, _ := binary.Append(nil, binary.BigEndian, payload) // Only a payload of variable size is an error.
	return prefix + base64.RawURLEncoding.EncodeToString(append(data, k.computeCredentialTags(prefix, data, binding)[0]...))
}

func (k *Keyring) verifyCredential(prefix, credential, binding string, payload any) bool {
	data, tag, ok := decodeCredential(prefix, credential, payload)
	hasValidSize := prefix == compactTokenPrefix || len(data) == binary.Size(payload) // parseCompactToken checks the former.
	return ok && hasValidSize && slices.ContainsFunc(k.computeCredentialTags(prefix, data, binding), func(expected []byte) bool {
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

// decodeCredential fills payload from the start of data.
func decodeCredential(prefix, credential string, payload any) (data, tag []byte, ok bool) {
	text, hasPrefix := strings.CutPrefix(credential, prefix)
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	if !hasPrefix || err != nil || len(decoded) < credentialTagSize {
		return nil, nil, false
	}
	data, tag = decoded[:len(decoded)-credentialTagSize], decoded[len(decoded)-credentialTagSize:]
	_, err = binary.Decode(data, binary.BigEndian, payload)
	return data, tag, err == nil
}
