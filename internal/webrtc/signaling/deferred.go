package signaling

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

// A deferred answer is a WHEP answer that a gateway writes without calling the relay. Its ufrag is a
// session key followed by the encrypted request, and its ICE password is a MAC over that ufrag and the
// relay's fingerprint. So the STUN integrity of a browser's first check authenticates the request, at
// one relay process only. The long ufrag deviates from RFC 8839 5.4. See journal/browser-recovery.md.

const (
	// DeferredLifetime is how long a deferred answer can start a session.
	DeferredLifetime = 5 * time.Minute
	// SessionKeySize is the length of a session's key: 80 random bits in base32. Each ufrag of the
	// relay starts with it.
	SessionKeySize = 16

	maxUfragSize  = 256
	deferredLabel = "liverelay deferred answer 1 "
)

// GenerateSessionKey returns a random session key.
func GenerateSessionKey() string { return rand.Text()[:SessionKeySize] }

// deferredState is what a ufrag carries, apart from two strings: the client's password and the show.
type deferredState struct {
	CreateSessionRequest
	expiry, issuedAt uint32
	fingerprint      [32]byte
	flags            uint8
}

func (d *deferredState) listFields() []any {
	identity, p := &d.Identity, &d.Parameters
	return []any{
		&d.expiry, &d.issuedAt, d.fingerprint[:], identity.TokenHash[:], identity.SubjectHash[:], identity.TokenIDHash[:], &d.flags,
		&p.Audio.SSRC, &p.Audio.PayloadType, &p.Video.PayloadType, &p.Video.RTXPayloadType,
		&p.Extensions.TransportCC, &p.Extensions.AbsSendTime, &p.Extensions.PlayoutDelay,
	}
}

func (d *deferredState) listFlags() [8]*bool {
	audio, video := &d.Parameters.Audio, &d.Parameters.Video
	return [8]*bool{&audio.Enabled, &audio.NACK, &audio.TransportCC, &video.Enabled, &video.NACK, &video.PLI, &video.REMB, &video.TransportCC}
}

// applyKeystream encrypts or decrypts data under a key that is unique to sessionKey.
func applyKeystream(keyring *auth.Keyring, sessionKey string, data []byte) {
	key := keyring.SignNodeMessage([]byte(deferredLabel + "key " + sessionKey))
	block, _ := aes.NewCipher(key[:]) // The key has a valid size.
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

func deriveDeferredCredentials(keyring *auth.Keyring, relay peer.Fingerprint, ufrag string) peer.Credentials {
	tag := keyring.SignNodeMessage([]byte(deferredLabel + "password " + string(relay) + " " + ufrag))
	return peer.Credentials{Ufrag: ufrag, Password: base64.RawStdEncoding.EncodeToString(tag[:])}
}

// SealDeferredRequest returns the credentials of a deferred answer from the relay with the given fingerprint.
func SealDeferredRequest(keyring *auth.Keyring, relay peer.Fingerprint, request CreateSessionRequest, expiry time.Time) (peer.Credentials, error) {
	hash, digest, _ := request.Remote.Fingerprint.Parse()
	if request.Protocol != WHEP || hash != crypto.SHA256 || !request.DTLSClient {
		return peer.Credentials{}, UnsupportedError("a deferred answer requires WHEP, setup:actpass and a sha-256 fingerprint")
	}
	state := deferredState{CreateSessionRequest: request, expiry: uint32(expiry.Unix()), issuedAt: uint32(max(0, request.Identity.IssuedAt)), fingerprint: [32]byte(digest)}
	for index, flag := range state.listFlags() {
		if *flag {
			state.flags |= 1 << index
		}
	}
	var data []byte
	for _, field := range state.listFields() {
		data, _ = binary.Append(data, binary.BigEndian, field) // Every field has a fixed size.
	}
	data = append(data, request.Remote.Credentials.Password+":"+request.Show...)
	sessionKey := GenerateSessionKey()
	applyKeystream(keyring, sessionKey, data)
	if excess := len(data) - base64.RawStdEncoding.DecodedLen(maxUfragSize-SessionKeySize); excess > 0 {
		return peer.Credentials{}, UnsupportedError(fmt.Sprintf("the show name and ice-pwd are %d bytes too long for a deferred answer", excess))
	}
	return deriveDeferredCredentials(keyring, relay, sessionKey+base64.RawStdEncoding.EncodeToString(data)), nil
}

// DeferredRequest is the session that a deferred answer describes.
type DeferredRequest struct {
	CreateSessionRequest
	Local  peer.Credentials
	Expiry time.Time
}

// OpenDeferredRequest returns nil unless check is authenticated by a deferred answer from the relay
// with the given fingerprint. The caller enforces Expiry and single use.
func OpenDeferredRequest(keyring *auth.Keyring, relay peer.Fingerprint, check *peer.Check) *DeferredRequest {
	const minUfragSize = maxUfragSize / 2
	if size := len(check.LocalUfrag); size < minUfragSize || size > maxUfragSize || len(check.RemoteUfrag) > maxUfragSize {
		return nil
	}
	local := deriveDeferredCredentials(keyring, relay, check.LocalUfrag)
	data, err := base64.RawStdEncoding.DecodeString(local.Ufrag[SessionKeySize:])
	if err != nil || !check.VerifyIntegrity(local.Password) {
		return nil
	}
	applyKeystream(keyring, local.Ufrag[:SessionKeySize], data)
	var state deferredState
	for _, field := range state.listFields() {
		size, err := binary.Decode(data, binary.BigEndian, field)
		if err != nil {
			return nil
		}
		data = data[size:]
	}
	for index, flag := range state.listFlags() {
		*flag = state.flags>>index&1 == 1
	}
	assignSSRCs(&state.Parameters, state.Parameters.Audio.SSRC)
	state.Protocol, state.DTLSClient, state.Identity.IssuedAt = WHEP, true, int64(state.issuedAt)
	state.Remote.Fingerprint, state.Remote.Credentials.Ufrag = peer.FormatFingerprint(state.fingerprint), check.RemoteUfrag
	state.Remote.Credentials.Password, state.Show, _ = strings.Cut(string(data), ":")
	return &DeferredRequest{state.CreateSessionRequest, local, time.Unix(int64(state.expiry), 0)}
}
